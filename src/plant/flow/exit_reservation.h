#pragma once

// By default an oven reserves its exit if its successor can take a full load.
// After a change of either capacity, CurrentObject decides that from the oven's
// ExitCapacityRecord.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Follows a possible change of the capacity of any object.
void update_exit_reservation(Step& step);

// Handles kExitCapacity, whose `number` is ExitCapacityRecord::capacity.
void set_exit_capacity(Step& step, std::uint32_t capacity);

}  // namespace twinwarp::plant
