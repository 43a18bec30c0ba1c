#pragma once

#include <optional>

#include "base/time.h"

namespace twinwarp {

// No request is delayed by this much, and no backlog of this age can reach its
// hold's watermark in time unless its delay shrinks at once.
inline constexpr Duration kLargeClockStep = kMinute;

// Tells a source's clock that has stepped back from delayed requests. After a
// delayed request, the source's delay returns to its former value or shrinks.
// After a step it stays. See journal/hold-lease.md.
class ClockStepDetector {
 public:
  // `timestamp` is behind `watermark` in a way that disorder cannot explain.
  void suspect_step(Time timestamp, Time watermark, Time running_time);
  // Records the newest timestamp of a request. Returns whether it confirms a
  // suspected step, which it cannot if the request `may_be_copy`.
  bool record_timestamp(Time timestamp, bool may_be_copy, Time running_time);
  // Of the suspected step.
  Duration get_step_size() const { return step_size_; }

 private:
  struct Sample {
    // Includes the unknown offset between the two clocks.
    Duration get_delay() const;

    Time timestamp = 0;
    Time running_time = 0;
  };

  // While a step is suspected: halfway between the delays before and after it.
  std::optional<Duration> min_stepped_delay_;
  Duration step_size_ = 0;
  // The first request with the present delay, since the suspected step.
  std::optional<Sample> reference_;
};

}  // namespace twinwarp
