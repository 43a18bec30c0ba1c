#pragma once

#include <algorithm>

namespace twinwarp {

// Detects a machine that its host keeps suspending, which sets the commit lag
// of the whole cluster. See journal/slow-nodes.md.
class StallMeter {
 public:
  // Takes the shares of a window of about 250 ms by which the protocol thread's
  // ticks were late, and in which it ran.
  void record_window(double delay_share, double cpu_share) {
    // A busy node delays its own ticks, and one long pause is no pattern.
    const double sample =
        cpu_share > kMaxCpuShare
            ? 0
            : std::min(delay_share / kSlowDelayShare, kMaxSample);
    slowness_ += (sample - slowness_) / kWindowCount;
    is_slow_ = slowness_ >= (is_slow_ ? kRecoveredSlowness : 1);
    quiet_window_count_ = sample >= kRecoveredSlowness
                              ? 0
                              : std::min(quiet_window_count_ + 1, kWindowCount);
  }

  bool is_slow() const { return is_slow_; }
  // See NodeLoad::slowness. After a stall of all machines it falls below 1
  // while the others are still nearly slow, so that none is slow alone.
  double get_slowness() const {
    return is_slow_ && quiet_window_count_ < kWindowCount / 2
               ? 1
               : std::min(slowness_, kRecoveredSlowness);
  }

 private:
  static constexpr double kSlowDelayShare = 0.04;
  static constexpr double kRecoveredSlowness = 0.5;
  static constexpr double kMaxSample = 3;
  static constexpr double kMaxCpuShare = 0.1;
  static constexpr int kWindowCount = 16;

  double slowness_ = 0;
  bool is_slow_ = false;
  // The latest consecutive windows without a stall.
  int quiet_window_count_ = 0;
};

// Detects a protocol thread that keeps getting almost no CPU time. Its round
// trips do not show that, because running time omits suspensions.
class StarvationMeter {
 public:
  // See StallMeter::record_window.
  void record_window(double delay_share, double cpu_share) {
    window_count_ = delay_share >= kMinDelayShare && cpu_share <= kMaxCpuShare
                        ? std::min(window_count_ + 1, kMinWindowCount)
                        : 0;
  }

  bool is_starved() const { return window_count_ == kMinWindowCount; }

 private:
  static constexpr double kMinDelayShare = 0.75;
  static constexpr double kMaxCpuShare = 0.1;
  static constexpr int kMinWindowCount = 8;

  // The latest consecutive windows with starvation.
  int window_count_ = 0;
};

}  // namespace twinwarp
