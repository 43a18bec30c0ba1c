#pragma once

// The travel time of a transfer is the delay of its input link. After a change,
// both ends of that link have a TransferTimeRecord. As with an edit, the parts
// and credits in transit keep their arrival times.

#include "plant/definition/parameters.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// From a transfer to its predecessor, without delay.
struct TransferTimeMessage {
  MessageKind kind = MessageKind::kTransferTime;
  std::array<std::uint8_t, 7> reserved{};
  Duration travel_time = 0;
};

// Requires: the object of `step` is a transfer.
void apply_change(Step& step, const TransferTimeChange& change);

// The object of `step` is `transfer` or its predecessor.
void set_transfer_time(Step& step, ObjectIndex transfer, Duration travel_time);

// Follows an edit of `former_plant`. A change stays in effect unless the edit
// changes the same travel time.
void revise_transfer_times(Step& step, const PlantDefinition& former_plant);

}  // namespace twinwarp::plant
