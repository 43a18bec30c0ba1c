#include "control/catch_up_meter.h"

#include <algorithm>

namespace twinwarp {
namespace {

// A catch-up begins and ends at these backlogs.
constexpr Duration kBeginBacklog = 10 * kSecond;
constexpr Duration kEndBacklog = 2 * kSecond;
constexpr Duration kSpeedWindow = 20 * kSecond;

double compute_ratio(Duration dividend, Duration divisor) {
  return static_cast<double>(std::max<Duration>(dividend, 0)) /
         static_cast<double>(std::max<Duration>(divisor, 1));
}

}  // namespace

void CatchUpMeter::record_progress(Time final_time, Time current_time,
                                   Time running_time) {
  if (current_time - final_time <
      (samples_.empty() ? kBeginBacklog : kEndBacklog)) {
    return samples_.clear();
  }
  if (samples_.empty()) begin_time_ = final_time;
  current_time_ = current_time;
  samples_.emplace_back(running_time, final_time);
  while (samples_.front().first < running_time - kSpeedWindow) {
    samples_.pop_front();
  }
}

std::optional<pb::CatchUp> CatchUpMeter::get_catch_up() const {
  if (samples_.empty()) return std::nullopt;
  const auto [running_time, final_time] = samples_.back();
  pb::CatchUp result;
  result.set_progress(
      compute_ratio(final_time - begin_time_, current_time_ - begin_time_));
  result.set_speed(compute_ratio(final_time - samples_.front().second,
                                 running_time - samples_.front().first));
  if (result.speed() > 1) {
    result.set_remaining_seconds(
        compute_ratio(current_time_ - final_time, kSecond) /
        (result.speed() - 1));
  }
  return result;
}

}  // namespace twinwarp
