#pragma once

#include <set>

#include "cluster/cluster.pb.h"
#include "transport/network.h"

namespace twinwarp {

// Reorders the replicas of each LP in `next`, whose first is the preferred
// primary. No LP gets another replica, so no data moves.
// - A silent node is no primary, unless all replicas are silent.
// - A demoted node does not take an LP back from its primary in `previous`.
// - No node has over twice its share, as far as the replicas allow.
void select_primaries(const pb::Configuration& previous,
                      pb::Configuration& next);

// Whether an LP has its primary in `silent_nodes`, and a replica that is not.
bool has_replaceable_primary(const pb::Configuration& configuration,
                             const std::set<NodeIndex>& silent_nodes);

}  // namespace twinwarp
