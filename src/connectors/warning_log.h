#pragma once

#include <fmt/format.h>

#include <string>

#include "base/system_clock.h"

namespace twinwarp {

// Prints at most one warning of an MQTT bridge in each interval.
class WarningLog {
 public:
  static constexpr Duration kInterval = 5 * kSecond;

  void log_warning(const std::string& text) {
    const Time now = SystemClock().get_monotonic_time();
    if (now < next_time_) return;
    next_time_ = now + kInterval;
    fmt::print(stderr, "mqtt-bridge: {}\n", text);
  }

 private:
  Time next_time_ = kMinTime;
};

}  // namespace twinwarp
