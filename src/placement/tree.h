#pragma once

#include <vector>

#include "cluster/cluster.pb.h"
#include "transport/network.h"

// Two trees connect the coordinator, their common root, with the participants
// of an epoch. A relay, which is an inner node of one tree, is a leaf of the
// other, so no relay is on both paths between a node and the root.
namespace twinwarp {

// A node's neighbors in both trees.
struct TreePosition {
  // Empty for the root, and only the root for its children. The first is the
  // parent in the tree in which a relay has its children.
  std::vector<NodeIndex> parents;
  std::vector<NodeIndex> children;
};

// Requires: `node` is a participant.
TreePosition find_tree_position(const pb::Configuration& configuration,
                                NodeIndex node);

// Returns the nodes that have children.
std::vector<NodeIndex> list_inner_tree_nodes(
    const pb::Configuration& configuration);

}  // namespace twinwarp
