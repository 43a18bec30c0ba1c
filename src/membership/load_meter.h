#pragma once

#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "membership/peer_monitor.h"
#include "membership/stall_meter.h"

namespace twinwarp {

// Measures, for SlowNodeDetector, how slow this node is and how much of its
// protocol thread is in use.
class LoadMeter {
 public:
  LoadMeter(const NodeContext& context, StallMeter& stalls)
      : context_(context), stalls_(stalls) {}

  void tick();
  // The engine has no event left that it may run.
  void record_idle_engine() { idle_time_ = context_.get_running_time(); }

  pb::LoadReport create_report(const PeerMonitor& monitor) const;

 private:
  const NodeContext& context_;
  StallMeter& stalls_;
  StarvationMeter starvation_;
  Time idle_time_ = context_.get_running_time();
  // These are monotonic times.
  Time tick_time_ = context_.clock.get_monotonic_time();
  Time window_start_time_ = tick_time_;
  Duration window_start_cpu_time_ = context_.clock.get_cpu_time();
  // The sum of the delays of this window's ticks.
  Duration tick_delay_ = 0;
  // Shares of the last window. No capacity is assumed before the first.
  double cpu_share_ = 1;
  double utilization_ = 1;
};

}  // namespace twinwarp
