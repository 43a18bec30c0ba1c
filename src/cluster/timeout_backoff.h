#pragma once

#include <algorithm>

#include "base/time.h"

namespace twinwarp {

// Lengthens the failure timeout while epoch after epoch fails to commit the
// same interval. One instant can change so many objects that writing its commit
// batch looks like a failure, and would do so in every epoch.
class TimeoutBackoff {
 public:
  // A commit batch that starts at `commit_time` is written in a new epoch.
  void record_attempt(Time commit_time) {
    record_commit(commit_time);
    ++attempt_count_;
  }

  void record_commit(Time commit_time) {
    if (commit_time <= commit_time_) return;
    commit_time_ = commit_time;
    attempt_count_ = 0;
  }

  int get_factor() const {
    return 1 << std::clamp(attempt_count_ - kFreeAttemptCount, 0, kMaxExponent);
  }

 private:
  // Two real failures may interrupt two attempts.
  static constexpr int kFreeAttemptCount = 2;
  static constexpr int kMaxExponent = 4;

  Time commit_time_ = kMinTime;
  int attempt_count_ = 0;
};

}  // namespace twinwarp
