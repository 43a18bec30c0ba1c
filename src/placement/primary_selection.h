#pragma once

#include <set>

#include "cluster/cluster.pb.h"
#include "transport/network.h"

namespace twinwarp {

// Reorders the replicas of each LP in `next`, whose first is the preferred
// primary, so that no recovery has to copy a tail.
// - A silent node is no primary, unless all replicas are silent.
// - A demoted node does not take an LP back from its primary in `previous`,
//   and is the last choice for that of a silent one.
// - Nor does a node that may lack the tail. If all replicas lack it, one of the
//   previous replicas stays. So do other members, until a quorum has it.
// - No node has over twice its share, as far as the replicas allow.
// `is_previous_complete`: all members of `previous` have made their copies.
// Returns whether another epoch should follow once those of `next` have.
bool select_primaries(const pb::Configuration& previous,
                      bool is_previous_complete, pb::Configuration& next);

// Whether an LP has its primary in `silent_nodes`, and a replica that is not.
bool has_replaceable_primary(const pb::Configuration& configuration,
                             const std::set<NodeIndex>& silent_nodes);

// Whether `silent_nodes` leave the log of some LP without a quorum.
bool has_blocked_log(const pb::Configuration& configuration,
                     const std::set<NodeIndex>& silent_nodes);

}  // namespace twinwarp
