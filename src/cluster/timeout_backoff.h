#pragma once

#include <algorithm>

#include "base/time.h"
#include "cluster/delay_table.h"
#include "cluster/timeouts.h"

namespace twinwarp {

// Lengthens the failure timeout while nodes are too busy to meet it. Each false
// suspicion costs a recovery, whose work would otherwise cause the next one.
class TimeoutBackoff {
 public:
  // `minimum` is settings.failure_timeout.
  Duration get_timeout(Duration minimum, NodeIndex observer,
                       NodeIndex peer) const {
    const int exponent = std::clamp(attempt_count_ - kFreeAttemptCount,
                                    is_recovering_ ? 1 : 0, kMaxExponent);
    const bool is_engine_starting = commit_count_ < kStartingCommitCount;
    return std::max({minimum << exponent,
                     is_engine_starting ? engine_start_timeout_ : 0,
                     delays_.get_timeout(minimum, observer, peer)});
  }

  DelayTable& get_delays() { return delays_; }

  // Recovery keeps nodes busier than the delays before it suggest.
  void set_recovering(bool is_recovering) {
    is_recovering_ = is_recovering;
    if (is_recovering) commit_count_ = 0;
  }
  bool is_recovering() const { return is_recovering_; }

  // Replacing an engine and writing its first commit batch are single tasks
  // over all of a node's objects, during which it answers no ping.
  void set_objects_per_node(std::size_t count) {
    engine_start_timeout_ =
        static_cast<Duration>(count) * kEngineStartTimeoutPerObject;
  }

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
    commit_count_ = std::min(commit_count_ + 1, kStartingCommitCount);
  }

  // On the coordinator: an epoch ended because of suspects that all respond.
  // Repeated calls double `timeout`, the current failure timeout.
  void record_false_positive(Duration timeout, Time now) {
    false_positive_count_ = now - false_positive_time_ < kFalsePositiveWindow
                                ? false_positive_count_ + 1
                                : 1;
    false_positive_time_ = now;
    if (false_positive_count_ > kFreeAttemptCount) {
      delays_.record_common_delay(timeout * 4 / 5, now);
    }
  }

 private:
  // Two real failures may interrupt two attempts.
  static constexpr int kFreeAttemptCount = 2;
  static constexpr int kMaxExponent = 4;
  static constexpr Duration kFalsePositiveWindow = 5 * kSecond;
  // About twice the longest such task; see journal/failover.md.
  static constexpr Duration kEngineStartTimeoutPerObject = 10 * kMicrosecond;
  // The first commit point that an epoch announces may be its predecessor's.
  static constexpr int kStartingCommitCount = 3;

  Duration engine_start_timeout_ = 0;
  // Since the last recovery.
  int commit_count_ = 0;
  bool is_recovering_ = false;
  Time commit_time_ = kMinTime;
  int attempt_count_ = 0;
  Time false_positive_time_ = kInfinitePast;
  int false_positive_count_ = 0;
  DelayTable delays_;
};

}  // namespace twinwarp
