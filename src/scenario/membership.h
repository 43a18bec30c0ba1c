#pragma once

#include <cstdint>
#include <vector>

#include "cluster/cluster.pb.h"
#include "transport/network.h"

// The roles of nodes in scenarios, which every node derives from the
// configuration.
namespace twinwarp {

// Returns 0 unless `node` is an active member.
std::uint64_t get_active_incarnation(const pb::Configuration& configuration,
                                     NodeIndex node);

// Returns the control node that has been active longest, so that one that
// returns aborts no runs; of several, the last. That is the coordinator only if
// there is no other, because results would delay commit rounds.
NodeIndex find_scheduler(const pb::Configuration& configuration);

// Returns the active members, in a large cluster without the coordinator.
std::vector<NodeIndex> list_worker_nodes(
    const pb::Configuration& configuration);

// Returns the worker nodes that only a request for more workers than the others
// provide may use.
std::vector<NodeIndex> list_spared_nodes(
    const pb::Configuration& configuration);

}  // namespace twinwarp
