#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/time.h"
#include "cluster/timeouts.h"

namespace twinwarp {

// Lengthens the failure timeout while nodes are too busy to meet it. Each false
// suspicion costs an epoch, whose work would otherwise cause the next one. A
// stall of a machine lengthens nothing. See journal/failure-detector.md.
class TimeoutBackoff {
 public:
  // `setting` is settings.failure_timeout.
  Duration get_timeout(Duration setting) const {
    const Duration minimum = std::max(
        setting,
        std::min(setting / kMaxUnscaledMemberCount, kMaxTimeoutPerMember) *
            member_count_);
    return std::max({std::min(get_busy_timeout(minimum), kMaxFactor * minimum),
                     get_engine_start_timeout(), get_saturation_timeout()});
  }

  // The silence after which a takeover costs less than waiting. It is shortest
  // while a member is demoted: before that, a node that answers late is more
  // likely busy than stalled. It causes no reports, so the number of members
  // affects it only through the recoveries. See journal/takeover.md.
  Duration get_takeover_timeout(Duration setting) const {
    const Duration minimum = has_demoted_member_ ? setting / 3 : setting;
    return std::max({get_busy_timeout(minimum) / 2,
                     get_engine_start_timeout() / 2,
                     get_saturation_timeout() / 2,
                     kTakeoverFactor * median_recovery_duration_});
  }
  // See Member.is_demoted.
  void set_demoted_member(bool has_member) { has_demoted_member_ = has_member; }

  // Replacing an engine and writing its first commit batch are single tasks
  // over all of a node's objects, during which it answers no ping.
  void set_cluster_size(std::size_t object_count, std::uint32_t member_count) {
    member_count_ = member_count;
    engine_start_timeout_ = static_cast<Duration>(object_count / member_count) *
                            kEngineStartTimeoutPerObject;
  }

  // `backlog` is how far `commit_time` is from the time that could be
  // committed.
  void start_epoch(Time commit_time, Duration backlog) {
    const bool has_failed = commit_count_ == 0 && commit_time == commit_time_;
    failed_epoch_count_ =
        has_failed ? std::min(failed_epoch_count_ + 1, kMaxFactor) : 0;
    commit_count_ = 0;
    commit_time_ = commit_time;
    backlog_ = backlog;
    epoch_start_time_ = now_;
  }
  void record_activation() {
    previous_recovery_duration_ =
        now_ < recovery_expiry_time_ ? recovery_duration_ : 0;
    recovery_duration_ = now_ - epoch_start_time_;
    recovery_expiry_time_ = now_ + kRecoveryWindow;
    std::shift_right(last_recovery_durations_.begin(),
                     last_recovery_durations_.end(), 1);
    last_recovery_durations_.front() = recovery_duration_;
    auto sorted = last_recovery_durations_;
    std::ranges::sort(sorted);
    median_recovery_duration_ = sorted[sorted.size() / 2];
  }
  // The shorter of the last two, if both are recent. One alone may have been
  // slow because of its fault.
  Duration get_recovery_duration() const {
    return now_ < recovery_expiry_time_
               ? std::min(recovery_duration_, previous_recovery_duration_)
               : 0;
  }
  void record_wave(Time commit_time, Duration backlog,
                   Duration cluster_task_duration) {
    cluster_task_duration_ = cluster_task_duration;
    if (commit_time > std::exchange(commit_time_, commit_time)) {
      commit_count_ = std::min(commit_count_ + 1, kStartingCommitCount);
      backlog_ = backlog;
      failed_epoch_count_ = 0;
    }
    // The backlog does not grow while commit stalls, which a failure causes.
    backlog_ = std::min(backlog_, backlog);
  }

  // A wave says that most primaries are saturated.
  void record_saturation() { saturation_end_time_ = now_ + kSaturationWindow; }
  // Whether a takeover, or a copy of a request, may overload the cluster.
  bool is_saturated() const { return now_ < saturation_end_time_; }

  // The CPU time between two ticks is about that of the longest task.
  void record_tick(Time now, Duration cpu_time) {
    // No reading is admitted during a recovery, so that time does not count.
    if (is_saturated() && is_engine_starting())
      saturation_end_time_ += now - now_;
    now_ = now;
    const Duration duration = cpu_time - std::exchange(cpu_time_, cpu_time);
    if (now >= window_end_time_) {
      window_end_time_ = now + kTaskWindow;
      previous_task_duration_ = std::exchange(task_duration_, 0);
    }
    if (!is_engine_starting())
      task_duration_ = std::max(task_duration_, duration);
  }
  // The longest of this node in one to two kTaskWindow.
  Duration get_task_duration() const {
    return std::max(task_duration_, previous_task_duration_);
  }

 private:
  static constexpr int kMaxFactor = 4;
  // With more nodes, stalls are more frequent and each epoch takes longer, so
  // the timeout grows in proportion. See journal/scale.md.
  static constexpr int kMaxUnscaledMemberCount = 100;
  // A voter handles all nodes' reports of one fault in about this time for
  // each. A longer setting has already allowed for that. See
  // journal/voter-load.md.
  static constexpr Duration kMaxTimeoutPerMember = 3 * kMillisecond;
  // The silence timeout is half of the result, and so three such tasks.
  static constexpr int kTaskFactor = 6;
  static constexpr Duration kTaskWindow = 10 * kSecond;
  // The silence timeout is then two recoveries. To wait for a silent node costs
  // less than an epoch until about then; see
  // journal/tail-tolerance-machines.md.
  static constexpr int kRecoveryFactor = 4;
  static constexpr Duration kRecoveryWindow = 30 * kSecond;
  // With the election and the new grants, an epoch takes about twice as long as
  // its recovery.
  static constexpr int kTakeoverFactor = 2;
  // About twice the longest such task; see journal/failover.md.
  static constexpr Duration kEngineStartTimeoutPerObject = 10 * kMicrosecond;
  static constexpr int kStartingCommitCount = 2;
  // A takeover then costs more than a second. See journal/saturation.md.
  static constexpr Duration kSaturatedTimeout = 2 * kSecond;

  // At least `minimum`, and without an upper limit.
  Duration get_busy_timeout(Duration minimum) const {
    return std::max(
        {backlog_ / 2, minimum * (1 + failed_epoch_count_),
         kRecoveryFactor * get_recovery_duration(),
         kTaskFactor * std::max(get_task_duration(), cluster_task_duration_)});
  }
  Duration get_saturation_timeout() const {
    return is_saturated() ? kSaturatedTimeout : 0;
  }
  Duration get_engine_start_timeout() const {
    return is_engine_starting() ? engine_start_timeout_ : 0;
  }
  bool is_engine_starting() const {
    return commit_count_ < kStartingCommitCount;
  }

  std::uint32_t member_count_ = 0;
  // Of the last tick.
  Time now_ = 0;
  Time epoch_start_time_ = 0;
  // From the start of an epoch to its activation.
  Duration recovery_duration_ = 0;
  Duration previous_recovery_duration_ = 0;
  Time recovery_expiry_time_ = kMinTime;
  // The newest first. Without two measurements, the median is too long for a
  // takeover.
  std::array<Duration, 5> last_recovery_durations_ = {0, kHour, kHour, kHour,
                                                      kHour};
  Duration median_recovery_duration_ = kHour;
  bool has_demoted_member_ = false;
  Time saturation_end_time_ = kMinTime;
  Duration engine_start_timeout_ = 0;
  // Since the start of the epoch.
  int commit_count_ = 0;
  // The consecutive epochs before this one that have committed nothing.
  int failed_epoch_count_ = 0;
  Time commit_time_ = kMinTime;
  Duration backlog_ = 0;
  Duration cpu_time_ = 0;
  Time window_end_time_ = kMinTime;
  Duration task_duration_ = 0;
  Duration previous_task_duration_ = 0;
  Duration cluster_task_duration_ = 0;
};

}  // namespace twinwarp
