#pragma once

// Keeps the stations ahead of a gate at the pace of its sensor. A line that is
// modeled faster than it runs would queue its parts at the gate, while the real
// ones wait in the buffer before the line.

#include "plant/state/step.h"

namespace twinwarp::plant {

struct PacingMessage {
  MessageKind kind = MessageKind::kPacing;
  // Whether the receiver is the gate's predecessor, which measures
  // `waiting_time`.
  bool is_first = false;
  // The objects that it may still pass.
  std::uint16_t remaining_count = 0;
  std::uint32_t reserved = 0;
  // How long the next part had been waiting for the gate.
  Duration waiting_time = 0;
  // The process time of the gate's object.
  Duration gate_time = 0;
};

// Called when a gate's sensor reports one part.
void start_pacing(Step& step);
void handle_pacing_message(Step& step, PacingMessage message);

}  // namespace twinwarp::plant
