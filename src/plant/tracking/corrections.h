#pragma once

// How the readings of declared sensors correct the model.

#include "plant/model/step.h"

namespace twinwarp::plant {

// Returns false if the reading is invalid, is from a removed sensor, or only
// confirms a level. Such a reading must not modify the state.
bool has_effect(const PlantModel& model, const Reading& reading,
                const EventContext& context);

// Requires: has_effect. Returns whether the object should act on the reading
// now; if not, it has sent itself an event.
bool apply_reading(Step& step, const Reading& reading);

// Called when an inspection ends. If its verdict sensor has not reported for
// this job, the part waits for the sensor's last delay plus the clock
// tolerance.
void await_verdict(Step& step);
bool is_awaiting_verdict(const Step& step);

// Returns the outcome of the inspection that is ending, or Verdict::kNone if no
// sensor reports verdicts.
Verdict take_reported_verdict(Step& step);

}  // namespace twinwarp::plant
