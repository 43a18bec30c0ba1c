#pragma once

#include <cstdint>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Returns a digest of the parameters that changes have set to other values than
// those of `plant`. Estimates do not count as changes. The results for disjoint
// snapshots add up.
std::uint64_t compute_parameter_digest(const PlantDefinition& plant,
                                       const Snapshot& snapshot);

}  // namespace twinwarp::plant
