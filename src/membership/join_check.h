#pragma once

#include "cluster/node_context.h"

namespace twinwarp {

// Decides whether a node with an empty disk may copy this node's genesis. Fails
// with kFailedPrecondition for a one-node cluster, and unless a quorum of this
// cluster's control nodes responds: this disk may be left from an earlier one.
void check_cluster_joinable(const NodeContext& context, StatusCallback done);

}  // namespace twinwarp
