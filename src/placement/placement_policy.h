#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <vector>

#include "cluster/cluster.pb.h"
#include "transport/network.h"

namespace twinwarp {

// The nodes that hold one LP.
struct ReplicaGroup {
  // The search for further nodes starts here.
  NodeIndex home = 0;
  // In the order of preference.
  std::vector<NodeIndex> nodes;
  // This many of the first nodes are not replaced for the sake of balance.
  std::size_t pinned_count = 0;
};

// Spreads replica groups over the zones of a set of nodes, with equal numbers
// of replicas on the nodes as far as the zones allow. See journal/zones.md.
class PlacementPolicy {
 public:
  // `nodes` are the members of `configuration` that may hold replicas.
  PlacementPolicy(const pb::Configuration& configuration,
                  std::span<const NodeIndex> nodes, std::size_t replica_count);

  // Returns the lowest limit for a group's replicas in one zone that overloads
  // no node.
  std::size_t find_zone_limit() const;

  // Gives each group `replica_count` nodes, or all if there are fewer. Keeps
  // its present nodes where possible. Exceeds `zone_limit` only if no other
  // zone has a node.
  void select_replicas(std::size_t zone_limit, std::span<ReplicaGroup> groups);

  // Adds one witness fewer than there are replicas, as far as that leaves at
  // most kMaxFaultCount members of the log in their zones.
  void select_witnesses(pb::LpPlacement& placement) const;

 private:
  struct Node {
    // The first member of its zone.
    NodeIndex zone = 0;
    // From 0 to 1. Each zone's members are evenly spaced.
    double ring_position = 0;
    bool is_eligible = false;
    std::size_t replica_count = 0;
  };

  // Equal groups, which the balancing moves together.
  using Block = std::vector<ReplicaGroup*>;

  std::vector<Block> list_blocks(std::span<ReplicaGroup> groups) const;
  // Whether `node` may be nodes[index], or be appended if `index` is the size.
  bool can_place_node(std::span<const NodeIndex> nodes, std::size_t index,
                      NodeIndex node, std::size_t zone_limit) const;
  std::size_t find_ring_index(NodeIndex node) const;
  void complete_group(ReplicaGroup& group, std::size_t zone_limit);
  // A lower bound for the replica_count of each replacement of nodes[index].
  std::size_t find_lowest_load(std::span<const NodeIndex> nodes,
                               std::size_t index, std::size_t zone_limit) const;
  void set_load(NodeIndex node, std::size_t replica_count);
  // Returns whether it has moved a replica to a node with fewer. `group`
  // stands for `lp_count` LPs.
  bool balance_group(ReplicaGroup& group, std::size_t lp_count,
                     std::size_t zone_limit);

  const std::size_t replica_count_;
  // Of the eligible nodes.
  std::size_t zone_count_ = 0;
  // By node index.
  std::vector<Node> nodes_;
  // The eligible nodes by ring position, so that the zones alternate.
  std::vector<NodeIndex> ring_;
  // By zone and replica_count: the number of eligible nodes.
  std::map<NodeIndex, std::map<std::size_t, std::size_t>> zone_loads_;
};

}  // namespace twinwarp
