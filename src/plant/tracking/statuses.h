#pragma once

// The activity of a station that evidence drives. Silence at its counter says
// that nothing passed, not why.

#include "plant/resources/availability.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {

// Follows the main flow from a silent gate to an object that is stopped, or to
// a gate that fell silent earlier, and then returns to `origin`.
struct SilenceProbe {
  MessageKind kind = MessageKind::kSilenceProbe;
  // kStarved on the way upstream, and kBlocked on the way downstream.
  Activity cause = Activity::kStarved;
  // The objects that it may still pass.
  std::uint16_t remaining_count = 512;
  ObjectIndex origin = 0;
  // GateRecord::increase_time of `origin`.
  Time increase_time = 0;
};

void handle_silence_probe(Step& step, SilenceProbe probe);

// Called before this station's own gate ends the job at position 0. Activity
// times only rise, so the work that the job skips is counted after its end.
void count_skipped_work(Step& step);

}  // namespace twinwarp::plant
