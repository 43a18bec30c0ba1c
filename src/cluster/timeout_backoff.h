#pragma once

#include <algorithm>

#include "base/time.h"

namespace twinwarp {

// Lengthens the failure timeout while nodes are too busy to meet it. Each false
// suspicion costs a recovery, whose work would otherwise cause the next one.
class TimeoutBackoff {
 public:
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

  // On the coordinator: an epoch ended because of suspects that all respond.
  void record_false_alarm(Time now) {
    alarm_count_ = now - alarm_time_ < kAlarmWindow ? alarm_count_ + 1 : 1;
    alarm_time_ = now;
    if (alarm_count_ > kFreeAttemptCount) {
      alarm_exponent_ = std::min(alarm_exponent_ + 1, kMaxExponent - 1);
    }
  }

  // On the coordinator: returns the exponent that its directives distribute.
  int update_alarm_exponent(Time now) {
    if (alarm_exponent_ > 0 && now - alarm_time_ > kAlarmLifetime) {
      --alarm_exponent_;
      alarm_time_ = now;
      alarm_count_ = 0;
    }
    return alarm_exponent_;
  }
  void set_alarm_exponent(int exponent) { alarm_exponent_ = exponent; }

  int get_factor() const {
    return 1 << std::clamp(attempt_count_ - kFreeAttemptCount, alarm_exponent_,
                           kMaxExponent);
  }

 private:
  // Two real failures may interrupt two attempts.
  static constexpr int kFreeAttemptCount = 2;
  static constexpr int kMaxExponent = 4;
  static constexpr Duration kAlarmWindow = 5 * kSecond;
  static constexpr Duration kAlarmLifetime = 20 * kSecond;

  Time commit_time_ = kMinTime;
  int attempt_count_ = 0;
  Time alarm_time_ = kMinTime / 2;
  int alarm_count_ = 0;
  int alarm_exponent_ = 0;
};

}  // namespace twinwarp
