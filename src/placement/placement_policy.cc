#include "placement/placement_policy.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "placement/placement.h"
#include "placement/zones.h"

namespace twinwarp {

PlacementPolicy::PlacementPolicy(const pb::Configuration& configuration,
                                 std::span<const NodeIndex> nodes,
                                 std::size_t replica_count)
    : replica_count_(replica_count),
      nodes_(configuration.members().rbegin()->index() + 1),
      ring_(nodes.begin(), nodes.end()) {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    nodes_[node] = {node, node / static_cast<double>(nodes_.size())};
  }
  for (const auto& [name, members] : create_zone_map(configuration)) {
    double rank = 0;
    for (const NodeIndex node : members) {
      nodes_[node] = {*members.begin(),
                      rank++ / static_cast<double>(members.size())};
    }
  }
  std::set<NodeIndex> zones;
  for (const NodeIndex node : nodes) {
    nodes_[node].is_eligible = true;
    zones.insert(nodes_[node].zone);
  }
  zone_count_ = zones.size();
  std::ranges::sort(ring_, {}, [this](NodeIndex node) {
    return std::pair(nodes_[node].ring_position, node);
  });
}

std::size_t PlacementPolicy::find_zone_limit() const {
  std::map<NodeIndex, std::size_t> zone_sizes;
  for (const NodeIndex node : ring_) ++zone_sizes[nodes_[node].zone];
  // With one group for each node, a node is sized for this many replicas.
  const std::size_t node_capacity = replica_count_ + kMaxFaultCount;
  for (std::size_t limit = 1; limit < replica_count_; ++limit) {
    std::size_t capacity = 0;
    for (const auto& [zone, size] : zone_sizes)
      capacity += std::min(limit * ring_.size(), node_capacity * size);
    if (capacity >= replica_count_ * ring_.size()) return limit;
  }
  return replica_count_;
}

void PlacementPolicy::select_replicas(std::size_t zone_limit,
                                      std::span<ReplicaGroup> groups) {
  for (Node& node : nodes_) node.replica_count = 0;
  for (ReplicaGroup& group : groups) complete_group(group, zone_limit);
  zone_loads_.clear();
  for (const NodeIndex node : ring_)
    ++zone_loads_[nodes_[node].zone][nodes_[node].replica_count];
  const std::vector<Block> blocks = list_blocks(groups);
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (const Block& block : blocks)
      has_moved |= balance_group(*block.front(), block.size(), zone_limit);
  }
  for (const Block& block : blocks) {
    for (ReplicaGroup* const group : block) group->nodes = block.front()->nodes;
  }
}

std::vector<PlacementPolicy::Block> PlacementPolicy::list_blocks(
    std::span<ReplicaGroup> groups) const {
  // Each distinct group is a log with its own packets. With few nodes, and few
  // LPs for each, an even split is worth more. See
  // journal/bugs/scattered_logs.md.
  constexpr std::size_t kMinLpsPerNode = 16;
  constexpr std::size_t kMaxEvenlySplitNodeCount = 128;
  const bool merges_groups = nodes_.size() > kMaxEvenlySplitNodeCount ||
                             (nodes_.size() >= kLargeClusterNodeCount &&
                              groups.size() >= kMinLpsPerNode * nodes_.size());
  const auto is_less = [](const ReplicaGroup* left, const ReplicaGroup* right) {
    return std::tie(left->home, left->pinned_count, left->nodes) <
           std::tie(right->home, right->pinned_count, right->nodes);
  };
  std::map<const ReplicaGroup*, std::size_t, decltype(is_less)> indexes;
  std::vector<Block> blocks;
  for (ReplicaGroup& group : groups) {
    const std::size_t index =
        merges_groups ? indexes.try_emplace(&group, blocks.size()).first->second
                      : blocks.size();
    if (index == blocks.size()) blocks.emplace_back();
    blocks[index].push_back(&group);
  }
  return blocks;
}

void PlacementPolicy::select_witnesses(pb::LpPlacement& placement) const {
  std::vector<NodeIndex> members(placement.replicas().begin(),
                                 placement.replicas().end());
  // Two zones have room for four, unless one has all replicas. The search for a
  // fifth would visit the whole ring for each LP.
  const bool has_several_zones =
      std::ranges::any_of(members, [&](NodeIndex node) {
        return nodes_[node].zone != nodes_[members.front()].zone;
      });
  const std::size_t max_count =
      std::min(2 * replica_count_ - 1,
               has_several_zones ? kMaxFaultCount * zone_count_ : ring_.size());
  const std::size_t first = find_ring_index(placement.home());
  for (std::size_t offset = 0;
       offset < ring_.size() && members.size() < max_count; ++offset) {
    const NodeIndex node = ring_[(first + offset) % ring_.size()];
    if (!can_place_node(members, members.size(), node, kMaxFaultCount))
      continue;
    members.push_back(node);
    placement.add_witnesses(node);
  }
}

bool PlacementPolicy::can_place_node(std::span<const NodeIndex> nodes,
                                     std::size_t index, NodeIndex node,
                                     std::size_t zone_limit) const {
  std::size_t zone_count = 0;
  for (std::size_t other = 0; other < nodes.size(); ++other) {
    if (nodes[other] == node) return false;
    if (other != index && nodes_[nodes[other]].zone == nodes_[node].zone)
      ++zone_count;
  }
  return nodes_[node].is_eligible && zone_count < zone_limit;
}

std::size_t PlacementPolicy::find_ring_index(NodeIndex node) const {
  return std::ranges::partition_point(
             ring_,
             [&](NodeIndex other) {
               return std::pair(nodes_[other].ring_position, other) <
                      std::pair(nodes_[node].ring_position, node);
             }) -
         ring_.begin();
}

// The groups of one home get the same nodes, so a node has few partners.
void PlacementPolicy::complete_group(ReplicaGroup& group,
                                     std::size_t zone_limit) {
  std::vector<NodeIndex> selected;
  const auto add_node = [&](NodeIndex node, std::size_t limit) {
    if (selected.size() < replica_count_ &&
        can_place_node(selected, selected.size(), node, limit)) {
      selected.push_back(node);
      ++nodes_[node].replica_count;
    }
  };
  std::size_t pinned_count = 0;
  for (std::size_t index = 0; index < group.nodes.size(); ++index) {
    add_node(group.nodes[index], zone_limit);
    if (index < group.pinned_count) pinned_count = selected.size();
  }
  const std::size_t first = find_ring_index(group.home);
  for (const std::size_t limit : {zone_limit, replica_count_}) {
    for (std::size_t offset = 0;
         offset < ring_.size() && selected.size() < replica_count_; ++offset) {
      add_node(ring_[(first + offset) % ring_.size()], limit);
    }
  }
  group.nodes = std::move(selected);
  group.pinned_count = pinned_count;
}

std::size_t PlacementPolicy::find_lowest_load(std::span<const NodeIndex> nodes,
                                              std::size_t index,
                                              std::size_t zone_limit) const {
  std::size_t lowest = nodes_[nodes[index]].replica_count;
  for (const auto& [zone, loads] : zone_loads_) {
    std::size_t peer_count = 0;
    for (std::size_t other = 0; other < nodes.size(); ++other)
      peer_count += other != index && nodes_[nodes[other]].zone == zone ? 1 : 0;
    if (peer_count < zone_limit)
      lowest = std::min(lowest, loads.begin()->first);
  }
  return lowest;
}

void PlacementPolicy::set_load(NodeIndex node, std::size_t replica_count) {
  auto& loads = zone_loads_.at(nodes_[node].zone);
  const auto previous = loads.find(nodes_[node].replica_count);
  if (--previous->second == 0) loads.erase(previous);
  ++loads[nodes_[node].replica_count = replica_count];
}

bool PlacementPolicy::balance_group(ReplicaGroup& group, std::size_t lp_count,
                                    std::size_t zone_limit) {
  bool has_moved = false;
  for (std::size_t index = group.pinned_count; index < group.nodes.size();
       ++index) {
    const NodeIndex source = group.nodes[index];
    // Of group.nodes[index], without these replicas.
    std::size_t load = nodes_[source].replica_count - lp_count;
    const std::size_t lowest_load =
        find_lowest_load(group.nodes, index, zone_limit);
    if (load <= lowest_load) continue;
    const std::size_t first = find_ring_index(group.home);
    for (const auto part :
         {std::span(ring_).subspan(first), std::span(ring_).first(first)}) {
      for (auto node = part.begin(); node != part.end() && load > lowest_load;
           ++node) {
        if (nodes_[*node].replica_count < load &&
            can_place_node(group.nodes, index, *node, zone_limit)) {
          group.nodes[index] = *node;
          load = nodes_[*node].replica_count;
        }
      }
    }
    if (group.nodes[index] == source) continue;
    set_load(source, nodes_[source].replica_count - lp_count);
    set_load(group.nodes[index], load + lp_count);
    has_moved = true;
  }
  return has_moved;
}

}  // namespace twinwarp
