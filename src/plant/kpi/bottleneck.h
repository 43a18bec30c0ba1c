#pragma once

// Which stations' speed-up may gain most. See journal/bottleneck.md.

#include <span>
#include <vector>

#include "plant/kpi/kpi.h"

namespace twinwarp::plant {

// These bound the size of an answer for a large plant.
inline constexpr std::size_t kMaxPlantCandidateCount = 200;
inline constexpr std::size_t kMaxAreaCandidateCount = 20;

struct BottleneckCandidates {
  // The active stations whose load is within the tolerance of every other. The
  // plant's are by their estimated gain, and an area's by their load.
  std::vector<ObjectIndex> objects;
  // Whether the first gains most in at least nine of ten such answers.
  bool is_decided = false;
};

// Returns the candidates of the plant, and then those of each area. The order
// of the arguments' entries has no effect.
// `plant_loads` has each station once, and `area_loads` once for each of its
// areas.
std::vector<BottleneckCandidates> list_bottleneck_candidates(
    const PlantDefinition& plant, std::span<const StationLoad> plant_loads,
    std::span<const StationLoad> area_loads);

}  // namespace twinwarp::plant
