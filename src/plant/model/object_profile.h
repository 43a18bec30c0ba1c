#pragma once

#include "plant/model/definition.h"

namespace twinwarp::plant {

// Sets PlantDefinition::summaries, which depend on all of `plant.objects`.
void summarize_objects(PlantDefinition& plant);

}  // namespace twinwarp::plant
