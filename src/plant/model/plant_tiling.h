#pragma once

#include "kernel/tiling.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Returns tiles of about one line each, for runs in Mode::kForecast.
Tiling create_plant_tiling(const PlantDefinition& plant);

// Its groups are the objects between transfers, joined by the fleets and
// carrier pools that they share.
Tiling create_pool_tiling(const PlantDefinition& plant);

}  // namespace twinwarp::plant
