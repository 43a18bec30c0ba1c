#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace twinwarp {

// Detects a protocol thread that waits for a CPU for most of the time. Its
// pauses may all be too short to count as silence.
class StarvationMeter {
 public:
  explicit StarvationMeter(const Clock& clock) : clock_(clock) {}

  // `gap` is the monotonic time since the previous tick.
  void record_tick(Duration gap) {
    delay_ += std::max<Duration>(gap - kMaxTimelyGap, 0);
    window_ += gap;
    if (window_ < kSecond) return;
    // A busy thread delays its own ticks, and would do so on any machine.
    const Duration cpu_time = clock_.get_cpu_time();
    const Duration wait = std::exchange(delay_, 0) - cpu_time +
                          std::exchange(start_cpu_time_, cpu_time);
    const bool is_starved = wait > std::exchange(window_, 0) * 2 / 3;
    is_starved_ = std::exchange(was_starved_, is_starved) && is_starved;
  }

  // True after two such windows in succession, which one pause cannot cause.
  bool is_starved() const { return is_starved_; }

 private:
  static constexpr Duration kMaxTimelyGap = 15 * kMillisecond;

  const Clock& clock_;
  Duration start_cpu_time_ = clock_.get_cpu_time();
  Duration window_ = 0;
  // The sum of the delays of this window's ticks.
  Duration delay_ = 0;
  bool was_starved_ = false;
  bool is_starved_ = false;
};

}  // namespace twinwarp
