#pragma once

#include <cstdint>

#include "kernel/snapshot.h"

namespace twinwarp::plant {

// Returns a digest of the planned stops and reported faults that are in
// progress in a forecast, and of its crews' repairs, except those of failures
// that it has sampled. The results for disjoint snapshots add up.
std::uint64_t compute_stoppage_digest(const Snapshot& snapshot);

}  // namespace twinwarp::plant
