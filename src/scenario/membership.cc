#include "scenario/membership.h"

#include <algorithm>

#include "cluster/voter_set.h"
#include "placement/placement.h"
#include "placement/tree.h"

namespace twinwarp {
namespace {

// From these sizes a cluster can spare the nodes through which all commit
// rounds pass: first the coordinator, then also the other control nodes and the
// inner nodes of the tree. See journal/what-if-duty.md.
constexpr std::size_t kMinCountToSpareCoordinator = 16;
constexpr std::size_t kMinCountToSpareInnerNodes = 32;

}  // namespace

std::uint64_t get_active_incarnation(const pb::Configuration& configuration,
                                     NodeIndex node) {
  const auto& members = configuration.members();
  const auto member = std::partition_point(
      members.begin(), members.end(),
      [node](const pb::Member& entry) { return entry.index() < node; });
  const bool is_active = member != members.end() && member->index() == node &&
                         member->state() == pb::Member::ACTIVE;
  return is_active ? member->incarnation() : 0;
}

NodeIndex find_scheduler(const pb::Configuration& configuration) {
  const VoterSet voters(configuration);
  const pb::Member* scheduler = nullptr;
  for (std::uint32_t rank = voters.size(); rank-- > 0;) {
    const NodeIndex node = voters.get_node(rank);
    if (node == configuration.coordinator() ||
        get_active_incarnation(configuration, node) == 0)
      continue;
    const pb::Member* const member = find_member(configuration, node);
    if (scheduler == nullptr ||
        member->active_since_epoch() < scheduler->active_since_epoch())
      scheduler = member;
  }
  return scheduler != nullptr ? scheduler->index()
                              : configuration.coordinator();
}

std::vector<NodeIndex> list_worker_nodes(
    const pb::Configuration& configuration) {
  std::vector<NodeIndex> nodes;
  for (const pb::Member& member : configuration.members()) {
    if (member.state() == pb::Member::ACTIVE) nodes.push_back(member.index());
  }
  if (nodes.size() >= kMinCountToSpareCoordinator) {
    std::erase(nodes, configuration.coordinator());
  }
  return nodes;
}

std::vector<NodeIndex> list_spared_nodes(
    const pb::Configuration& configuration) {
  std::vector<NodeIndex> nodes = list_worker_nodes(configuration);
  if (nodes.size() + 1 < kMinCountToSpareInnerNodes) return {};
  const std::vector<NodeIndex> inner_nodes =
      list_inner_tree_nodes(configuration);
  std::erase_if(nodes, [&](NodeIndex node) {
    return !VoterSet(configuration).contains_node(node) &&
           std::ranges::count(inner_nodes, node) == 0;
  });
  return nodes;
}

}  // namespace twinwarp
