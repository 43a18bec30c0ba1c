#pragma once

// How the readings of declared sensors correct the model.

#include "plant/state/step.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {

// Returns false if the reading is invalid, is from a removed sensor, or only
// confirms a level. Such a reading must not modify the state.
bool has_effect(const PlantModel& model, const Reading& reading,
                const EventContext& context);

// Requires: has_effect. Returns whether the object should act on the reading
// now; if not, it has sent itself an event.
bool apply_reading(Step& step, const Reading& reading);

}  // namespace twinwarp::plant
