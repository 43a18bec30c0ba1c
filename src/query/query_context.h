#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>

#include "query/history_query.h"
#include "query/query.pb.h"
#include "query/query_scheduler.h"
#include "replication/replica_store.h"
#include "replication/segment_loader.h"

namespace twinwarp {

struct RegisteredFunction {
  // The argument and the clipped interval.
  using CacheKey = std::tuple<std::string, Time, Time>;

  HistoryFunction definition;
  std::map<LpIndex, std::pair<CacheKey, std::string>> cached_results;
};

// What the queries on one node share.
struct QueryContext {
  QueryScheduler& get_scheduler(const pb::QueryHeader& header) {
    return header.is_point_query() ? point_scheduler : plant_scheduler;
  }

  const NodeContext& node;
  const ClusterView& view;
  SegmentStore& segments;
  ReplicaStore& replicas;
  SegmentLoader& loader;
  QueryShareController point_share;
  QueryShareController plant_share{kPlantQueryPolicy};
  QueryShareController flood_share{kQueryFloodPolicy};
  QueryShareController follower_share{kFollowerPolicy};
  QueryScheduler point_scheduler{node.tasks, WorkClass::kPointQuery,
                                 point_share};
  QueryScheduler plant_scheduler{node.tasks, WorkClass::kPlantQuery,
                                 plant_share, &flood_share};
  std::map<std::string, RegisteredFunction> functions;
  std::uint64_t last_cursor = 0;
  // Of the unsent pages and the cached results.
  std::size_t buffered_bytes = 0;
};

}  // namespace twinwarp
