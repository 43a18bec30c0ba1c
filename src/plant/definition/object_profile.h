#pragma once

#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Sets PlantDefinition::summaries, which depend on all of `plant.objects`.
void summarize_objects(PlantDefinition& plant);

}  // namespace twinwarp::plant
