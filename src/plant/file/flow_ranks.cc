#include <algorithm>
#include <numeric>
#include <vector>

#include "plant/definition/flow_graph.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

// Returns the objects that may send a correction in this direction to `object`.
// Those of the main flow are last.
std::vector<ObjectIndex> list_correction_senders(
    const ObjectDefinitions& objects, const ObjectDefinition& object,
    bool is_upstream) {
  std::vector<ObjectIndex> senders;
  for (const bool is_side : {true, false}) {
    for (const Link& link : is_upstream ? object.outputs : object.inputs) {
      const ObjectDefinition& peer = objects[link.peer];
      if (peer.is_in_side_branch != is_side) continue;
      if (is_upstream ? link.credit_mode != CreditMode::kComponent &&
                            (is_side || !object.is_in_side_branch)
                      : link.peer_link < peer.count_regular_outputs()) {
        senders.push_back(link.peer);
      }
    }
  }
  return senders;
}

// Numbers the objects in the postorder of a depth-first search from `roots`,
// against the direction of the corrections. Only a link that closes a cycle
// then leads to a lower rank.
void assign_ranks(ObjectDefinitions& objects,
                  const std::vector<ObjectIndex>& roots, bool is_upstream) {
  std::vector<bool> is_visited(objects.size());
  // Each object with whether its senders have been ranked.
  std::vector<std::pair<ObjectIndex, bool>> stack;
  std::uint32_t rank = 0;
  for (const ObjectIndex root : roots) {
    stack.emplace_back(root, false);
    while (!stack.empty()) {
      const auto [index, is_complete] = stack.back();
      stack.pop_back();
      if (is_complete) objects[index].flow_ranks[is_upstream] = rank++;
      if (is_visited[index]) continue;
      is_visited[index] = true;
      stack.emplace_back(index, true);
      for (const ObjectIndex sender :
           list_correction_senders(objects, objects[index], is_upstream)) {
        stack.emplace_back(sender, false);
      }
    }
  }
}

}  // namespace

void assign_flow_ranks(ObjectDefinitions& objects) {
  for (const bool is_upstream : {false, true}) {
    // The sources or sinks are first. A closed loop has neither.
    std::vector<ObjectIndex> roots(objects.size());
    std::iota(roots.begin(), roots.end(), 0);
    std::stable_partition(roots.begin(), roots.end(), [&](ObjectIndex index) {
      return !objects[index].is_in_side_branch;
    });
    std::stable_partition(roots.begin(), roots.end(), [&](ObjectIndex index) {
      return objects[index].type ==
             (is_upstream ? ObjectType::kSource : ObjectType::kSink);
    });
    assign_ranks(objects, roots, is_upstream);
  }
}

void assign_reachable_sinks(ObjectDefinitions& objects) {
  constexpr std::size_t kMaxSinkCount = 4;
  for (ObjectDefinition& object : objects) object.reachable_sinks.clear();
  for (ObjectIndex sink = 0; sink < objects.size(); ++sink) {
    if (objects[sink].type != ObjectType::kSink) continue;
    for (const ObjectIndex index : collect_reachable_objects(
             objects, {sink}, &ObjectDefinition::inputs,
             [&](const ObjectDefinition&object, const Link&link) {
               return is_body_link(object, link) &&
                      objects[link.peer].reachable_sinks.size() < kMaxSinkCount;
             }))
      objects[index].reachable_sinks.push_back(sink);
  }
}

}  // namespace twinwarp::plant
