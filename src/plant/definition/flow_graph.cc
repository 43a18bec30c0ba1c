#include "plant/definition/flow_graph.h"

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>

namespace twinwarp::plant {

bool is_regular_body_link(const ObjectDefinition& object, const Link& output) {
  return is_body_link(object, output) &&
         !(object.has_rework_output && &output == &object.outputs.back());
}

ObjectIndexSet collect_reachable_objects(
    const ObjectDefinitions& objects, std::vector<ObjectIndex> queue,
    Links ObjectDefinition::*links,
    absl::FunctionRef<bool(const ObjectDefinition&, const Link&)> is_followed) {
  ObjectIndexSet reached(queue.begin(), queue.end());
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const ObjectDefinition& object = objects[queue[next]];
    for (const Link& link : object.*links) {
      if (is_followed(object, link) && reached.insert(link.peer).second)
        queue.push_back(link.peer);
    }
  }
  return reached;
}

std::vector<ObjectIndex> filter_object_indexes(
    const ObjectDefinitions& objects,
    absl::FunctionRef<bool(ObjectIndex)> is_match) {
  std::vector<ObjectIndex> indexes;
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    if (is_match(index)) indexes.push_back(index);
  }
  return indexes;
}

bool is_body_link(const ObjectDefinition&, const Link& link) {
  return link.credit_mode != CreditMode::kComponent;
}

bool is_lane_of(const ObjectDefinitions& objects, ObjectIndex last,
                ObjectIndex member) {
  constexpr std::size_t kMaxLaneLength = 64;
  for (std::size_t length = 0; length < kMaxLaneLength && last != kNoObject;
       ++length) {
    if (last == member) return true;
    last = find_main_neighbor(objects, objects[last], true);
  }
  return false;
}

bool is_main_input(const ObjectDefinitions& objects, const Link& input) {
  const ObjectDefinition& sender = objects[input.peer];
  return input.peer_link < sender.count_regular_outputs() &&
         (sender.routing != Routing::kPercentage ||
          sender.output_weights[input.peer_link] ==
              std::ranges::max(sender.output_weights));
}

std::vector<ObjectIndex> number_loops(const ObjectDefinitions& objects,
                                      bool includes_rework) {
  std::vector<std::pair<std::size_t, std::size_t>> edges;
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    const ObjectDefinition& object = objects[index];
    const std::size_t output_count = includes_rework
                                         ? object.outputs.size()
                                         : object.count_regular_outputs();
    for (std::size_t output = 0; output < output_count; ++output)
      edges.emplace_back(index, object.outputs[output].peer);
  }
  const boost::adjacency_list<> graph(edges.begin(), edges.end(),
                                      objects.size());
  std::vector<ObjectIndex> loop_numbers(objects.size());
  boost::strong_components(graph, loop_numbers.data());
  return loop_numbers;
}

std::vector<ObjectIndex> list_rework_senders(const ObjectDefinitions& objects) {
  return filter_object_indexes(objects, [&](ObjectIndex index) {
    return objects[index].has_rework_output;
  });
}

ObjectIndexSet collect_main_flow(const ObjectDefinitions& objects) {
  const auto is_origin = [&](ObjectIndex index) {
    return objects[index].inputs.empty();
  };
  return collect_reachable_objects(
      objects, filter_object_indexes(objects, is_origin),
      &ObjectDefinition::outputs, is_regular_body_link);
}

RepairBranch collect_repair_branch(const ObjectDefinitions& objects,
                                   ObjectIndex inspection,
                                   const ObjectIndexSet& main_flow) {
  RepairBranch branch;
  branch.objects = collect_reachable_objects(
      objects, {inspection}, &ObjectDefinition::outputs,
      [&](const ObjectDefinition& object, const Link& link) {
        if (&object == &objects[inspection] && &link != &object.outputs.back())
          return false;
        if (link.crosses_areas &&
            objects[link.peer].area == objects[inspection].area)
          branch.reentries.push_back(link.peer);
        return !main_flow.contains(link.peer);
      });
  return branch;
}

}  // namespace twinwarp::plant
