#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "base/clock.h"
#include "cluster/cluster.pb.h"
#include "cluster/timeouts.h"

namespace twinwarp {

// Measures how long the protocol thread waits for a CPU, as it does when a
// hypervisor or another process has it. See journal/quiet-primaries.md.
class StallMeter {
 public:
  explicit StallMeter(const Clock& clock) : clock_(clock) {}

  void record_tick() {
    const Time now = clock_.get_monotonic_time();
    const Duration cpu_time = clock_.get_cpu_time();
    const Duration gap = now - std::exchange(tick_time_, now);
    const Duration busy_time = cpu_time - std::exchange(cpu_time_, cpu_time);
    // A busy thread delays its own ticks, and would do so on any machine.
    const Duration stall =
        std::max<Duration>(gap - kMaxTimelyGap - busy_time, 0);
    if (stall > 0) {
      stalls_.emplace_back(now, std::min(stall, kMaxCountedStall));
      recent_stall_time_ += stalls_.back().second;
    }
    for (; !stalls_.empty() && now - stalls_.front().first > kStallLifetime;
         stalls_.pop_front()) {
      recent_stall_time_ -= stalls_.front().second;
    }
    task_duration_ += (busy_time - task_duration_) / 4;
    window_.duration += gap;
    window_.busy_time += busy_time;
    window_.stall_time += stall;
    if (window_.duration < kSecond) return;
    previous_window_ = std::exchange(last_window_, std::exchange(window_, {}));
  }

  // Whether the thread has waited for most of the last two windows, which one
  // pause cannot cause. Each wait may be too short to count as silence.
  bool is_starved() const {
    return last_window_.is_starved() && previous_window_.is_starved();
  }

  pb::MachineLoad get_load() const {
    pb::MachineLoad load;
    load.set_stall_milliseconds(recent_stall_time_ / kMillisecond);
    load.set_cpu_percent(100 * last_window_.busy_time /
                         std::max(last_window_.duration, kSecond));
    load.set_task_microseconds(task_duration_ / kMicrosecond);
    load.set_is_nearly_starved(last_window_.is_nearly_starved() ||
                               previous_window_.is_nearly_starved());
    return load;
  }

 private:
  struct Window {
    bool is_starved() const { return stall_time > duration * 2 / 3; }
    bool is_nearly_starved() const { return stall_time > duration / 3; }

    Duration duration = 0;
    Duration busy_time = 0;
    Duration stall_time = 0;
  };

  static constexpr Duration kMaxTimelyGap = 15 * kMillisecond;
  // A failover ends the effect of a longer stall.
  static constexpr Duration kMaxCountedStall = 200 * kMillisecond;
  // A node that was demoted for one stall has no other record of it when it
  // regains its LPs.
  static constexpr Duration kStallLifetime = kDemotionDuration * 3 / 4;

  const Clock& clock_;
  Time tick_time_ = clock_.get_monotonic_time();
  Duration cpu_time_ = clock_.get_cpu_time();
  // The end time and the counted duration of each, and the sum of the latter.
  std::deque<std::pair<Time, Duration>> stalls_;
  Duration recent_stall_time_ = 0;
  Duration task_duration_ = 0;
  Window window_;
  Window last_window_;
  Window previous_window_;
};

}  // namespace twinwarp
