#pragma once

#include "plant/state/step.h"

namespace twinwarp::plant {

// Applies the reading of an implicit sensor. Ignores an invalid value. A change
// that does not suit the current structure is recorded as a discrepancy.
void apply_parameter_reading(Step& step, const Reading& reading);

}  // namespace twinwarp::plant
