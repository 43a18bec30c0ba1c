#pragma once

// Carriers and vehicles, which pools lend to the objects that need them.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Handles kBorrow, kLend, kReturn, kPosition and kCharged.
void handle_loan_message(Step& step, const Event& event);

// On a pool: lends to the queued borrowers, oldest first.
void serve_borrowers(Step& step);

// On a fleet: passes a position reading to the route that has the vehicle.
void forward_position(Step& step, std::uint16_t vehicle, double position);

// Returns whether the part at position 0 is on a carrier of this object's pool;
// if not, requests one.
bool acquire_carrier(Step& step);
// Does nothing if `part` has no carrier.
void return_carrier(Step& step, Part& part);

// On an AGV route: requests a vehicle for each part that has none.
void request_vehicles(Step& step);
void return_vehicle(Step& step, Slot& slot);

}  // namespace twinwarp::plant
