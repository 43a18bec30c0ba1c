#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "cluster/control.pb.h"
#include "cluster/timeouts.h"

namespace twinwarp {

// Lengthens the failure timeout while nodes are too busy to meet it. Each false
// suspicion costs a recovery, whose work would otherwise cause the next one.
class TimeoutBackoff {
 public:
  // `minimum` is settings.failure_timeout.
  Duration get_timeout(Duration minimum) const {
    const int exponent = std::clamp(attempt_count_ - kFreeAttemptCount,
                                    is_recovering_ ? 1 : 0, kMaxExponent);
    // The last is short enough for the default settings to keep the lag near 2
    // s through a failure.
    return std::max(
        {minimum << exponent,
         std::min(healthy_delay_ * 5 / 2, minimum << (kMaxExponent - 1)),
         peak_delay_ >= minimum ? minimum * 5 / 3 : 0});
  }

  // Recovery keeps nodes busier than the delays before it suggest.
  void set_recovering(bool is_recovering) { is_recovering_ = is_recovering; }
  bool is_recovering() const { return is_recovering_; }

  // A commit batch that starts at `commit_time` is written in a new epoch. One
  // instant can change so many objects that this looks like a failure.
  void record_attempt(Time commit_time) {
    record_commit(commit_time);
    ++attempt_count_;
  }

  void record_commit(Time commit_time) {
    if (commit_time <= commit_time_) return;
    commit_time_ = commit_time;
    attempt_count_ = 0;
  }

  // On the coordinator: a node that had not failed took `delay` to respond.
  void record_delay(Duration delay, Time now) {
    decay_delays(now);
    if (delay > std::max(healthy_delay_, peak_delay_) &&
        now - start_time_ > kStartupDuration) {
      peak_delay_ = delay;
      peak_time_ = now;
    }
    healthy_delay_ = std::max(healthy_delay_, delay);
  }

  // On the coordinator: an epoch ended because of suspects that all respond.
  // Repeated calls double `timeout`, the current failure timeout.
  void record_false_positive(Duration timeout, Time now) {
    false_positive_count_ = now - false_positive_time_ < kFalsePositiveWindow
                                ? false_positive_count_ + 1
                                : 1;
    false_positive_time_ = now;
    if (false_positive_count_ > kFreeAttemptCount) {
      record_delay(timeout * 4 / 5, now);
    }
  }

  // On the coordinator.
  void write_delays(Time now, pb::Directive& directive) {
    decay_delays(now);
    directive.set_healthy_delay(healthy_delay_);
    directive.set_peak_delay(peak_delay_);
  }
  // Replaces this node's own observations, which may be of its own failure.
  void adopt_delays(const pb::Directive& directive, Time now) {
    decay_delays(now);
    if (directive.peak_delay() != peak_delay_) peak_time_ = now;
    healthy_delay_ = directive.healthy_delay();
    peak_delay_ = directive.peak_delay();
  }

 private:
  void decay_delays(Time now) {
    start_time_ = std::min(start_time_, now);
    if (now - peak_time_ > kPeakLifetime) peak_delay_ = 0;
    healthy_delay_ = static_cast<Duration>(
        static_cast<double>(healthy_delay_) *
        std::exp2(static_cast<double>(update_time_ - now) / kDelayHalfLife));
    update_time_ = now;
  }

  // Two real failures may interrupt two attempts.
  static constexpr int kFreeAttemptCount = 2;
  static constexpr int kMaxExponent = 4;
  static constexpr Duration kFalsePositiveWindow = 5 * kSecond;
  static constexpr Duration kDelayHalfLife = 20 * kSecond;
  // A long delay tends to recur after minutes, unless it belongs to the start.
  static constexpr Duration kPeakLifetime = kHour;
  static constexpr Duration kStartupDuration = 10 * kSecond;

  bool is_recovering_ = false;
  Time commit_time_ = kMinTime;
  int attempt_count_ = 0;
  Time false_positive_time_ = kInfinitePast;
  int false_positive_count_ = 0;
  Duration healthy_delay_ = 0;
  Duration peak_delay_ = 0;
  Time peak_time_ = kInfinitePast;
  Time start_time_ = kMaxTime;
  Time update_time_ = kInfinitePast;
};

}  // namespace twinwarp
