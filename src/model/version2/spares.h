#pragma once

#include "plant/model/definition.h"

namespace twinwarp::version2 {

// Model versions 1 and 2 gave each plant spare objects, which a change could
// insert into a link, and each object the sensor slots OBJECT:sensor1 to
// OBJECT:sensor4. A cluster that began with them keeps them until its revision
// 1: those in use continue to work, and no change uses another.
void append_spares(plant::PlantDefinition& plant);

}  // namespace twinwarp::version2
