#pragma once

#include "plant/step.h"

namespace twinwarp::plant {

// Applies the reading of an implicit sensor. Ignores an invalid one.
void apply_parameter_reading(Step& step, const Reading& reading);

}  // namespace twinwarp::plant
