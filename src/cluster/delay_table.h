#pragma once

#include <map>

#include "base/time.h"
#include "cluster/control.pb.h"
#include "cluster/timeouts.h"
#include "transport/network.h"

namespace twinwarp {

// With `peer` equal to `observer`, `duration` is a gap between two of its
// ticks.
pb::Delay create_delay(Duration duration, NodeIndex observer, NodeIndex peer);

// The longest recent delays of nodes that had not failed. Up to two nodes whose
// own ticks were late are *outliers*: their delays lengthen only the timeouts
// that involve them. All other delays may have a common cause. Performs no I/O.
// See journal/failover.md.
class DelayTable {
 public:
  // `minimum` is settings.failure_timeout.
  Duration get_timeout(Duration minimum, NodeIndex observer,
                       NodeIndex peer) const;

  // These three run on the coordinator.
  void record_delay(const pb::Delay& delay, Time now);
  void record_common_delay(Duration duration, Time now);
  void write_delays(Time now, pb::Directive& directive);
  // Replaces this node's own observations, which may be of its own failure.
  void adopt_delays(const pb::Directive& directive, Time now);

 private:
  struct Estimate {
    Duration get_timeout(Duration minimum) const;

    Duration decaying_maximum = 0;
    // The maximum, which is kept for an hour after `peak_time`.
    Duration peak = 0;
    Time peak_time = kInfinitePast;
  };

  Estimate& find_estimate(const pb::Delay& delay);
  void raise_estimate(Estimate& estimate, Duration duration) const;
  void decay_estimates(Time now);

  Estimate common_;
  std::map<NodeIndex, Estimate> outliers_;
  Time start_time_ = kMaxTime;
  Time update_time_ = kInfinitePast;
};

}  // namespace twinwarp
