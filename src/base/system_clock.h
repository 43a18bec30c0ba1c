#pragma once

#include <chrono>

#include "base/clock.h"

namespace twinwarp {

// The operating system's clocks. Thread-safe.
class SystemClock : public Clock {
 public:
  Time get_wall_time() const override {
    return read_clock<std::chrono::system_clock>();
  }
  Time get_monotonic_time() const override {
    return read_clock<std::chrono::steady_clock>();
  }

 private:
  template <typename StandardClock>
  static Time read_clock() {
    return std::chrono::nanoseconds(StandardClock::now().time_since_epoch())
        .count();
  }
};

}  // namespace twinwarp
