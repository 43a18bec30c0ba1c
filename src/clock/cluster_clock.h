#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/task_queue.h"
#include "transport/network.h"

namespace twinwarp {

// Wall-clock as the cluster agrees on it: the median of the control nodes'
// clocks, kept as an offset from this node's monotonic clock. It moves only as
// far as a quorum of clocks shows at one instant, of which one must be right.
class ClusterClock {
 public:
  ClusterClock(const Clock& clock, TaskQueue& tasks)
      : clock_(clock), tasks_(tasks) {}

  // Whether get_time() is known to be close to the cluster's time. No decision
  // may depend on that before.
  bool is_synchronized() const { return is_synchronized_; }
  // Like is_synchronized(), but false after a long suspension until another
  // node confirms its length. It may be a jump of the monotonic clock.
  bool is_confirmed() const;
  // How much of get_time() rests only on such suspensions.
  Duration get_unconfirmed_lead() const;
  // Advances by the monotonic clock once this node has received any time; until
  // then its own wall-clock.
  Time get_time() const;
  // This node's wall-clock without the steps since it last agreed with the
  // cluster's time. Empty until that time is known.
  std::optional<Time> get_steady_time() const;

  // On any node: adopts the time that the coordinator sent. The cluster's
  // time is at most `max_age` later, which is given only if it is short.
  void set_time(Time time, std::optional<Duration> max_age);

  // On any node: records a get_bounded_time() of the coordinator from between
  // two waves.
  void record_update(Time time);
  // Like get_bounded_time(), but never ahead of a time that a quorum of clocks
  // has shown.
  Time get_earliest_time() const;

  // On the coordinator: records a control node's clock, which was requested at
  // the monotonic time `request_time`.
  void record_sample(NodeIndex voter, Time wall_time, Time request_time,
                     std::optional<Time> steady_time = std::nullopt);
  // Like get_time(), but at most slightly ahead of a time that a quorum of
  // clocks has shown, so it is right even if this node's monotonic clock is
  // wrong. Requires: is_synchronized().
  Time get_bounded_time() const;
  // Whether get_bounded_time() is too old to count as the current time.
  bool is_bound_behind() const;
  // Follows the median of the control nodes' clocks as far as the recent
  // samples determine it, unless it has stepped. Until is_synchronized(), that
  // needs `quorum_size` clocks that agree.
  void follow_median(std::size_t quorum_size);
  // The other nodes have the cluster's time. Until then, no step is refused if
  // a quorum of clocks agrees on it, since only one monotonic clock
  // contradicts.
  void end_cold_start() { is_cold_start_ = false; }
  // The median while it is not followed because it stepped.
  std::optional<Time> get_stepped_time() const;
  // Follows the median after independent evidence that the step is real.
  void accept_step();
  // Returns a control node whose clock would not agree with the cluster's time
  // in a cold start.
  std::optional<NodeIndex> find_wrong_clock() const;

 private:
  // Bounds a clock minus this node's monotonic clock.
  struct OffsetRange {
    Duration lower = 0;
    Duration upper = 0;
  };
  struct Sample {
    Time request_time = 0;
    Time reply_time = 0;
    OffsetRange offset;
    // Its clock has not stepped since it agreed with the cluster's time.
    bool is_steady = false;
    // The observed time of the reply, and the shown time minus that.
    Time observed_time = 0;
    Duration shown_offset = 0;
  };
  // Of one clock: its last sample before an instant, and its first one after.
  struct SamplePair {
    const Sample& before;
    const Sample& after;
  };

  std::vector<SamplePair> list_samples_around(Time instant) const;
  // Returns the offsets of the clocks that have a sample before and a matching
  // sample after the monotonic time `instant`.
  std::vector<OffsetRange> list_offsets_at(Time instant) const;
  void update_steady_offset();
  void raise_bound();
  void raise_bound(Time time);
  // Updates bound_ and confirmed_offset_ from the samples around the monotonic
  // times `instants`.
  void confirm_shown_times(const std::vector<Time>& instants);

  const Clock& clock_;
  TaskQueue& tasks_;
  // The recent samples of each control node, oldest first.
  std::map<NodeIndex, std::deque<Sample>> samples_;
  // The last time that each control node has shown, within confirmed_offset_.
  std::map<NodeIndex, Time> shown_times_;
  // A time that a quorum has shown at one instant, minus the observed time,
  // which a jump of the monotonic clock hardly advances. It limits each single
  // sample, since clocks that are wrong in turn would otherwise be a quorum.
  std::optional<Duration> confirmed_offset_;
  std::size_t quorum_size_ = 0;
  // The latest time that a quorum has shown, to this node or to a coordinator.
  Time bound_ = kMinTime;
  // The running time at which bound_ last rose.
  Time bound_update_time_ = 0;
  Time updated_time_ = kMinTime;
  std::optional<Duration> offset_;
  std::optional<Duration> steady_offset_;
  bool is_synchronized_ = false;
  bool is_cold_start_ = true;
  std::optional<Duration> stepped_offset_;
};

}  // namespace twinwarp
