#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/time.h"

namespace twinwarp {

// The recent share of the time in which this process was not stalled.
class AvailabilityMeter {
 public:
  // `observed_time` is that of TaskQueue.
  void record_times(Time monotonic_time, Time observed_time) {
    if (last_monotonic_time_ && monotonic_time > *last_monotonic_time_) {
      const auto length =
          static_cast<double>(monotonic_time - *last_monotonic_time_);
      const double share =
          static_cast<double>(observed_time - last_observed_time_) / length;
      availability_ =
          std::lerp(share, availability_, std::exp2(-length / kHalfLife));
    }
    last_monotonic_time_ = monotonic_time;
    last_observed_time_ = observed_time;
  }

  double get_availability() const {
    return std::clamp(availability_, kMinAvailability, 1.0);
  }

 private:
  static constexpr Duration kHalfLife = 15 * kSecond;
  // Keeps the product for all nodes of a run above 0.
  static constexpr double kMinAvailability = 0.1;

  std::optional<Time> last_monotonic_time_;
  Time last_observed_time_ = 0;
  double availability_ = 1;
};

}  // namespace twinwarp
