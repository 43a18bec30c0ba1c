#pragma once

#include <map>
#include <string>

#include "clock/cluster_clock.h"
#include "cluster/cluster_view.h"
#include "commit/tree_relay.h"
#include "flow/memory_account.h"
#include "flow/saturation_meter.h"
#include "history/compactor.h"
#include "history/scrubber.h"
#include "history/segment_store.h"
#include "ingest/gate_sources.h"
#include "ingest/write_order.h"
#include "membership/peer_connector.h"
#include "membership/quorum_monitor.h"
#include "membership/stall_meter.h"
#include "membership/zone_risk_monitor.h"
#include "query/query_service.h"
#include "replication/replica_store.h"
#include "replication/segment_loader.h"
#include "twin/catch_up_window.h"

namespace twinwarp {

// The data of a node that outlives its epochs.
struct NodeState {
  explicit NodeState(const NodeContext& context)
      : clock(context.clock, context.tasks),
        memory(context.memory_budget_bytes),
        segments(context.storage),
        scrubber(context.storage, segments, context.tasks,
                 {.min_pass_interval =
                      2 * context.get_settings().segment_duration()}),
        compactor(context.storage, segments, context.block_source_bytes),
        replicas(context, segments),
        loader(context, view, segments),
        queries(context, view, memory, segments, replicas, loader),
        gate_sources(context, view),
        tree(context),
        connector(context),
        quorum(context),
        zone_risks(context),
        stalls(context.clock),
        saturation(context.core_count) {}

  ClusterView view;
  ClusterClock clock;
  MemoryAccount memory;
  SegmentStore segments;
  Scrubber scrubber;
  Compactor compactor;
  ReplicaStore replicas;
  SegmentLoader loader;
  QueryService queries;
  GateSources gate_sources;
  WriteOrder write_order;
  TreeRelay tree;
  // Those that the last epoch's primary received. The next one grants them
  // without waiting for another request.
  std::map<std::string, Time> source_watermarks;
  CatchUpWindow window;
  // See TwinService::set_missing_record_count.
  std::uint64_t missing_record_count = 0;
  PeerConnector connector;
  QuorumMonitor quorum;
  ZoneRiskMonitor zone_risks;
  StallMeter stalls;
  SaturationMeter saturation;
};

}  // namespace twinwarp
