#pragma once

#include "base/lifetime.h"
#include "membership/peer_monitor.h"

namespace twinwarp {

// Probes the bulk lanes on which a call has failed, during an activated epoch.
// Reports a peer that answers pings while no large message crosses its lane.
class BulkLaneMonitor {
 public:
  // The arguments must outlive the monitor.
  BulkLaneMonitor(const NodeContext& context,
                  const pb::Configuration& configuration, PeerMonitor& peers)
      : context_(context), configuration_(configuration), peers_(peers) {}

  // `is_overloaded`: flow control limits ingest, which explains any delay.
  void tick(bool is_overloaded);

 private:
  // Requires: `peer` has just answered on Lane::kLive.
  void probe_lane(NodeIndex peer);

  const NodeContext& context_;
  const pb::Configuration& configuration_;
  PeerMonitor& peers_;
  // The running time of the first tick.
  Time start_time_ = kMaxTime;
  Time next_probe_time_ = kInfinitePast;
  Lifetime lifetime_;
};

}  // namespace twinwarp
