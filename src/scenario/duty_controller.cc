#include "scenario/duty_controller.h"

#include <algorithm>

namespace twinwarp {
namespace {

// A lower duty slows what-ifs and gains no lag.
constexpr double kMinDuty = 0.75;
// The node's other threads cause delays up to this length.
constexpr Duration kOrdinaryDelay = 3 * kMillisecond;
// The duty is steady if longer delays take this share of the time.
constexpr double kTargetDelayShare = 0.003;
constexpr double kDutyChangePerDelaySecond = 5;
// The most idle time that counts toward later pauses.
constexpr Duration kMaxIdleCredit = 30 * kMillisecond;
// Applies after a task that was starved, and so did not use its time.
constexpr Duration kMaxPause = 40 * kMillisecond;

}  // namespace

void DutyController::record_interval(Duration length,
                                     Duration scheduling_delay) {
  const auto excess_delay = static_cast<double>(
      std::max<Duration>(scheduling_delay - kOrdinaryDelay, 0));
  const double headroom =
      kTargetDelayShare * static_cast<double>(length) - excess_delay;
  duty_ = std::clamp(duty_ + kDutyChangePerDelaySecond * headroom / kSecond,
                     kMinDuty, 1.0);
}

void PauseSchedule::record_task(Time start_time, Time end_time, double duty) {
  const auto period =
      static_cast<Duration>(static_cast<double>(end_time - start_time) / duty);
  resume_time_ =
      std::min(std::max(resume_time_, start_time - kMaxIdleCredit) + period,
               end_time + kMaxPause);
}

}  // namespace twinwarp
