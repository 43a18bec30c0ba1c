#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "kernel/tiling.h"
#include "kernel/time_warp_engine.h"
#include "plant/definition/definition.h"

namespace twinwarp {

// How a Time Warp run divides the plant. Both vectors are indexed by object.
struct ObjectPlacement {
  std::vector<WorkerIndex> owners;
  // See TimeWarpOptions::object_blocks.
  std::vector<TileIndex> blocks;
  // Otherwise each object is on the worker of its LP.
  bool is_regrouped = false;
};

// Objects with short delays between them, such as the lines that share a fleet,
// would roll each other back. So each such group that spans several LPs gets
// one worker, if it has at most `max_group_size` objects. The other objects
// keep their LPs together, and each worker gets about as many objects as its
// entries of the non-decreasing `lp_workers` have. See
// journal/shared-fleets.md.
ObjectPlacement place_objects(const plant::PlantDefinition& definition,
                              std::span<const WorkerIndex> lp_workers,
                              std::size_t max_group_size);

}  // namespace twinwarp
