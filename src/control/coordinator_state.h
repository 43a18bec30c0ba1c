#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "clock/cluster_clock.h"
#include "cluster/cluster_view.h"
#include "cluster/node_context.h"
#include "commit/lateness_pacer.h"
#include "control/catch_up_meter.h"
#include "control/commit_delay_meter.h"
#include "control/coordinator_machine.h"
#include "membership/membership.h"
#include "placement/load_balancer.h"
#include "placement/primary_balancer.h"
#include "sources/source_table.h"

namespace twinwarp {

// Why no epoch can start.
struct BlockingCause {
  // Empty if no cause is known.
  std::string description;
  std::vector<NodeIndex> awaited_nodes;
};

// What a control node keeps from one of its coordinators to the next.
struct CoordinatorState {
  CoordinatorState(const NodeContext& context, const ClusterView& cluster_view,
                   ClusterClock& cluster_clock)
      : view(cluster_view),
        clock(cluster_clock),
        membership(context),
        sources(context.get_settings()) {}

  // Takes a range of pb::DurableWatermark.
  void record_watermarks(const auto& watermarks) {
    for (const pb::DurableWatermark& watermark : watermarks) {
      sources.record_watermark_part(watermark);
    }
  }

  const ClusterView& view;
  ClusterClock& clock;
  Membership membership;
  SourceTable sources;
  BlockingCause blocking_cause;
  CatchUpMeter catch_up;
  LoadBalancer load_balancer;
  PrimaryBalancer balancer;
  // The commit time of its last plan_primaries.
  Time balanced_time = kMinTime;
  RecoveryAttempts recovery_attempts;
  // The last epoch in which every replica was seen to have all its history.
  std::uint64_t complete_epoch = 0;
  // The last epoch whose logs have had the same members since a complete one.
  std::uint64_t copied_epoch = 0;
  // See CommitDriver.
  Time reopen_end_time = kInfinitePast;
  LatenessPacer pacer;
  CommitDelayMeter commit_delay;
  // The running time of the last change of the settings or the plant.
  Time change_time = kInfinitePast;
  // The running time of the last activation that may have followed an eviction.
  std::optional<Time> eviction_time;
  // By node: the last running time at which an accepted declaration of a loss
  // had it in its command_nodes.
  std::map<NodeIndex, Time> announced_loss_times;
};

}  // namespace twinwarp
