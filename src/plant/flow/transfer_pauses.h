#pragma once

// The parts in a transfer are delayed events, which a stop cannot postpone.
// Each waits on arrival for as long as the transfer has paused during its trip.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Called after an event that may have stopped or restarted a transfer.
void record_transfer_pause(Step& step);

// Returns how long the object has paused from `begin` until `now`.
Duration sum_transfer_pauses(const StateView& state, Time begin, Time now);

}  // namespace twinwarp::plant
