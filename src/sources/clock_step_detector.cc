#include "sources/clock_step_detector.h"

#include <algorithm>
#include <numeric>

#include "sources/hold_lease.h"

namespace twinwarp {
namespace {

constexpr Duration kConfirmationDuration = 500 * kMillisecond;
constexpr Duration kLargeStepConfirmationDuration = 100 * kMillisecond;

}  // namespace

Duration ClockStepDetector::Sample::get_delay() const {
  return running_time - std::clamp(timestamp, kMinTime / 4, kMaxTime / 2);
}

void ClockStepDetector::suspect_step(Time timestamp, Time watermark,
                                     Time running_time) {
  if (min_stepped_delay_) return;
  const Duration former_delay = Sample{watermark, running_time}.get_delay();
  const Duration delay = Sample{timestamp, running_time}.get_delay();
  min_stepped_delay_ = std::midpoint(former_delay, delay);
  step_size_ = delay - former_delay;
}

bool ClockStepDetector::record_timestamp(Time timestamp, bool may_be_copy,

                                         Time running_time) {
  const Sample sample{timestamp, running_time};
  if (!min_stepped_delay_ || sample.get_delay() < *min_stepped_delay_) {
    *this = {};
    return false;
  }
  if (may_be_copy) return false;
  // A much larger delay is the start of a backlog, which may yet shrink.
  if (!reference_ || timestamp < reference_->timestamp ||
      sample.get_delay() <= reference_->get_delay() - kMinLagDecrease ||
      sample.get_delay() > reference_->get_delay() + kConfirmationDuration) {
    reference_ = sample;
  }
  return timestamp > reference_->timestamp &&
         running_time - reference_->running_time >=
             (step_size_ > kLargeClockStep ? kLargeStepConfirmationDuration
                                           : kConfirmationDuration);
}

}  // namespace twinwarp
