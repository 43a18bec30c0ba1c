#include "control/input_sequencer.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

// One write to the register reserves the times of this interval. The next epoch
// skips the rest of it.
constexpr Duration kReservedInputInterval = 200 * kMillisecond;
// A correction of the plant takes effect in the microsecond before its time,
// which must follow all effects of the previous request.
constexpr Duration kMinInputInterval = 2 * kMicrosecond;

}  // namespace

void InputSequencer::issue_time(Callback<pb::InputTimeReply> reply) {
  const Time now = clock_.get_bounded_time();
  const Time limit = proposer_.get_state().input_time_limit();
  Time time = std::max(now, last_time_.value_or(limit) + kMinInputInterval);
  // Only a wrong clock issues such a time, and the primaries would refuse it.
  const bool is_too_far_ahead =
      time > now + context_.get_settings().max_ahead();
  if (is_too_far_ahead) time = now;
  last_time_ = time;
  pb::InputTimeReply result;
  result.set_time(time);
  auto done = [reply = std::move(reply), result] { reply(result); };
  if (time <= limit && !is_too_far_ahead)
    return proposer_.confirm_leadership(std::move(done));
  proposer_.write_state(
      [time](pb::ControlState& state) {
        state.set_input_time_limit(time + kReservedInputInterval);
      },
      std::move(done));
}

}  // namespace twinwarp
