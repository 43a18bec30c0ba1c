#pragma once

// What model version 4 derived from the repair loops of a plant.

#include <cstdint>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "plant/definition/definition.h"

namespace twinwarp::version4 {

// Pairs of an object and one of its outputs.
using OutputSet = absl::flat_hash_set<std::pair<ObjectIndex, std::size_t>>;

// Returns the outputs by which bodies left an area for a repair and then
// returned. These exits were no jobs.
OutputSet find_repair_trips(const plant::PlantDefinition& definition);

// Returns the loop depth of each object. For an inspection whose repaired
// bodies repeat an area's exit, that is 1 plus the greatest depth of such a
// loop that contains it, and otherwise 0. A part had the depth of the outermost
// loop that it was repeating in the bits of Slot::high_exit_marks.
std::vector<std::uint8_t> compute_loop_depths(
    const plant::PlantDefinition& definition);

}  // namespace twinwarp::version4
