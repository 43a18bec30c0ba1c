#include "plant/tracking/pacing.h"

#include <algorithm>

#include "plant/tracking/gates.h"

namespace twinwarp::plant {
namespace {

// A job is extended by the waiting time, at most one cycle, divided by this.
// See journal/tracking.md.
constexpr Duration kDampingDivisor = 3;

void send_upstream(Step& step, PacingMessage message) {
  const Link* const input = find_only_input(step.get_object());
  if (input == nullptr || message.remaining_count-- == 0) return;
  step.send_message(input->peer, 0, message);
}

bool has_stage(Step& step, Stage stage) {
  return step.get_core().part_count > 0 && step.get_slot(0).stage == stage;
}

}  // namespace

void start_pacing(Step& step) {
  send_upstream(step, {.is_first = true,
                       .remaining_count = kMaxLineLength,
                       .gate_time = step.get_parameters().process_time.mean});
}

void handle_pacing_message(Step& step, PacingMessage message) {
  if (!is_in_line(step.get_object(), step.get_parameters()) ||
      find_closed_gate(step.get_view(), kCompletionGate) != nullptr) {
    return;
  }
  const Duration cycle_time = step.get_parameters().process_time.mean;
  if (std::exchange(message.is_first, false)) {
    if (!has_stage(step, Stage::kFinished)) return;
    message.waiting_time =
        step.get_core().work_clock - step.get_slot(0).ready_clock;
    if (message.waiting_time <= 0) return;
  } else if (is_station(step.get_object().type) &&
             has_stage(step, Stage::kInProgress) &&
             can_set_pace(cycle_time, message.gate_time)) {
    step.modify_slot(0).ready_clock +=
        std::min(message.waiting_time, cycle_time) / kDampingDivisor;
  }
  if (find_closed_gate(step.get_view(), kReaderGate) == nullptr)
    send_upstream(step, message);
}

}  // namespace twinwarp::plant
