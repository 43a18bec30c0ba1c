#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace twinwarp {

// Measures how far the commit point trails beyond its usual lag, which depends
// on `lateness` and on the sources. See journal/lag-tail.md.
class CommitDelayMeter {
 public:
  // Records a sample at the running time `now`, and returns its delay.
  Duration measure_delay(Time commit_time, Time now) {
    const Duration lag = now - commit_time;
    const Duration elapsed = now - std::exchange(sample_time_, now);
    base_lag_ = std::min(lag, base_lag_ + elapsed / kDecayDivisor);
    return lag - base_lag_;
  }

 private:
  // A lag that stays higher becomes the usual one in this many times its rise.
  static constexpr int kDecayDivisor = 20;

  // The decaying minimum. It includes the offset between the two clocks.
  Duration base_lag_ = kMaxTime / 2;
  Time sample_time_ = 0;
};

}  // namespace twinwarp
