#include "scenario/membership.h"

#include <algorithm>

namespace twinwarp {
namespace {

// From this size a run gains less from one more node than it loses by waiting
// for the coordinator's node, which has the least idle time.
constexpr std::size_t kLargeClusterNodeCount = 16;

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

NodeIndex find_scheduler(const pb::Configuration& configuration,
                         NodeIndex control_node_count) {
  for (NodeIndex node = control_node_count; node-- > 0;) {
    if (node != configuration.coordinator() &&
        get_active_incarnation(configuration, node) != 0) {
      return node;
    }
  }
  return configuration.coordinator();
}

std::vector<NodeIndex> list_worker_nodes(
    const pb::Configuration& configuration) {
  std::vector<NodeIndex> nodes;
  for (const pb::Member& member : configuration.members()) {
    if (member.state() == pb::Member::ACTIVE) nodes.push_back(member.index());
  }
  if (nodes.size() >= kLargeClusterNodeCount) {
    std::erase(nodes, configuration.coordinator());
  }
  return nodes;
}

}  // namespace twinwarp
