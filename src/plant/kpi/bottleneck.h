#pragma once

// Which stations' speed-up may gain most. See journal/bottleneck.md.

#include <span>
#include <vector>

#include "plant/kpi/kpi.h"

namespace twinwarp::plant {

// These bound the size of an answer for a large plant.
inline constexpr std::size_t kMaxPlantCandidateCount = 200;
inline constexpr std::size_t kMaxAreaCandidateCount = 20;

// Returns the candidates of the plant, and then those of each area. They are
// the active stations whose load is within the tolerance of every other, and
// the first is the bottleneck. The plant's are by their estimated gain, and an
// area's by their load. The order of the arguments' entries has no effect.
// `plant_loads` has each station once, and `area_loads` once for each of its
// areas.
std::vector<std::vector<ObjectIndex>> list_bottleneck_candidates(
    const PlantDefinition& plant, std::span<const StationLoad> plant_loads,
    std::span<const StationLoad> area_loads);

}  // namespace twinwarp::plant
