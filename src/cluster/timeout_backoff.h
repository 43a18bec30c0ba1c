#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace twinwarp {

// Lengthens the failure timeout while nodes are too busy to meet it. Each false
// suspicion costs an epoch, whose work would otherwise cause the next one. See
// journal/failure-detector.md.
class TimeoutBackoff {
 public:
  // `minimum` is settings.failure_timeout.
  Duration get_timeout(Duration minimum) const {
    const bool is_engine_starting = commit_count_ < kStartingCommitCount;
    return std::max({minimum, std::min(backlog_ / 2, kMaxFactor * minimum),
                     is_engine_starting ? engine_start_timeout_ : 0});
  }

  // Replacing an engine and writing its first commit batch are single tasks
  // over all of a node's objects, during which it answers no ping.
  void set_objects_per_node(std::size_t count) {
    engine_start_timeout_ =
        static_cast<Duration>(count) * kEngineStartTimeoutPerObject;
  }

  // `due_time` would be committed by now, if the cluster kept up.
  void start_epoch(Time commit_time, Time due_time) {
    commit_count_ = 0;
    commit_time_ = commit_time;
    backlog_ = due_time - commit_time;
  }
  // The backlog does not grow while commit stalls, which a failure causes.
  void record_commit(Time commit_time, Time due_time) {
    if (commit_time <= commit_time_) return;
    commit_count_ = std::min(commit_count_ + 1, kStartingCommitCount);
    commit_time_ = commit_time;
    backlog_ = due_time - commit_time;
  }

 private:
  static constexpr int kMaxFactor = 4;
  // About twice the longest such task; see journal/failover.md.
  static constexpr Duration kEngineStartTimeoutPerObject = 10 * kMicrosecond;
  static constexpr int kStartingCommitCount = 2;

  Duration engine_start_timeout_ = 0;
  // Since the start of the epoch.
  int commit_count_ = 0;
  Time commit_time_ = kMinTime;
  Duration backlog_ = 0;
};

}  // namespace twinwarp
