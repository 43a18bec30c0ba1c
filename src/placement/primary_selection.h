#pragma once

#include <cstddef>
#include <limits>
#include <set>

#include "cluster/cluster.pb.h"
#include "transport/network.h"

namespace twinwarp {

// The number of nodes that may take part in the moves of primaries that no
// failure requires. Each such node begins a new term.
struct MoveLimits {
  // To their preferred replicas.
  std::size_t return_node_count = std::numeric_limits<std::size_t>::max();
  // To quieter replicas. The last move may exceed it.
  std::size_t relief_node_count = std::numeric_limits<std::size_t>::max();
};

// Reorders the replicas of each LP in `next`, whose first is the preferred
// primary, so that no recovery has to copy a tail.
// - A silent node is no primary, unless all replicas are silent.
// - A demoted node does not take an LP back from its primary in `previous`,
//   and is the last choice for that of a silent one.
// - Nor does a node that may lack the tail. If all replicas lack it, one of the
//   previous replicas stays. So do other members, until a quorum has it.
// - No node has over twice its share, as far as the replicas allow.
// `is_previous_complete`: all members of `previous` have made their copies.
// Returns whether another epoch should follow once those of `next` have. The
// moves that `limits` prevent do not count for that.
bool select_primaries(const pb::Configuration& previous,
                      bool is_previous_complete, pb::Configuration& next,
                      const MoveLimits& limits = {});

// Whether an LP has its primary in `silent_nodes`, and a replica that is not.
bool has_replaceable_primary(const pb::Configuration& configuration,
                             const std::set<NodeIndex>& silent_nodes);

// Whether `silent_nodes` leave the log of some LP without a quorum.
bool has_blocked_log(const pb::Configuration& configuration,
                     const std::set<NodeIndex>& silent_nodes);

}  // namespace twinwarp
