#pragma once

// A transfer learns of a part at its arrival, so its Activity is kStarved while
// all of its parts are in transit. Totals only rise, so in the KPIs as much of
// its later starved time counts as working.

#include "plant/model/step.h"

namespace twinwarp::plant {

// To a transfer of a live plant, without delay: a part has entered it. This
// only sets the status that queries show.
struct TransitMessage {
  MessageKind kind = MessageKind::kTransit;
  std::array<std::uint8_t, 7> reserved{};
  Time arrival_time = 0;
};

void record_expected_arrival(Step& step, Time arrival_time);

// Called when a part that has entered a transfer at `send_time` arrives.
void record_transit_time(Step& step, Time send_time);

// Returns how much of `starved_time`, the object's total, counts as working.
Duration compute_transit_working_time(const StateView& state,
                                      Duration starved_time);

}  // namespace twinwarp::plant
