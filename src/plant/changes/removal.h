#pragma once

// The change "remove", which takes an object or a sensor out of service without
// another revision of the plant. Its result is records in object states, from
// which CurrentObject derives the definition.

#include "plant/definition/parameters.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

void apply_change(Step& step, const RemovalChange& change);
void apply_change(Step& step, const SensorRemovalChange& change);

// Tells the predecessors whether they must avoid this object.
void send_output_status(Step& step, bool is_closed);
// Handles kOutputStatus.
void update_output_status(Step& step, const Message& message);

// Ends the effects of the sensors that step.find_sensor does not find.
void clear_removed_sensors(Step& step);

}  // namespace twinwarp::plant
