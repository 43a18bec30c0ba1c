#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "flow/memory_account.h"
#include "flow/quota.h"
#include "query/cursor_server.h"
#include "query/query_run.h"

namespace twinwarp {

// For the sheddable queries that have one node as their root.
inline constexpr std::size_t kMaxRunningQueryCount = 8;
inline constexpr std::size_t kMaxWaitingQueryCount = 256;

// The history queries of one node: those that it admits as their root, and its
// part of all others. See journal/query-flow-control.md.
class QueryService {
 public:
  QueryService(const NodeContext& node, const ClusterView& view,
               MemoryAccount& memory, SegmentStore& segments,
               ReplicaStore& replicas, SegmentLoader& loader);

  // Every node must register the same functions before it handles messages.
  void register_function(std::string name, HistoryFunction function) {
    context_.functions[std::move(name)] = {std::move(function)};
  }

  // Unless query.nodes is set, requires that query.to is committed and that
  // this node knows a placement.
  void run_query(HistoryQuery query, Callback<HistoryResult> done);

  // Calls `step` within the share of point queries, or at once with an overload
  // error.
  void post_point_step(StatusCallback step);

  // Reserves memory for the results of queries. Fails with an overload error.
  absl::StatusOr<Quota::Reservation> reserve_memory(std::size_t bytes);
  // Likewise for a read of one object or of stored what-ifs, from a quota that
  // no other query uses.
  absl::StatusOr<Quota::Reservation> reserve_point_memory(std::size_t bytes);

  const ReplicaStore& get_replicas() const { return context_.replicas; }
  QueryScheduler& get_point_scheduler() { return context_.point_scheduler; }
  QueryScheduler& get_plant_scheduler() { return context_.plant_scheduler; }
  const QueryShareController& get_follower_share() const {
    return context_.follower_share;
  }

  // Is due `tick_interval` after its last call.
  void tick(Duration tick_interval);

 private:
  void erase_run(std::uint64_t id, const absl::Status& status);
  void start_waiting_query();

  QueryContext context_;
  MemoryAccount& memory_;
  Quota result_bytes_;
  Quota point_result_bytes_;
  CursorServer cursors_{context_};
  std::uint64_t last_run_id_ = 0;
  std::map<std::uint64_t, std::unique_ptr<QueryRun>> runs_;
  // Of the sheddable runs.
  std::set<std::uint64_t> waiting_ids_;
  std::size_t running_count_ = 0;
  RetrySchedule refusal_backoff_;
  Time next_start_time_ = 0;
  // The last tick at which ClusterView::is_connected was set.
  Time connected_time_ = kInfinitePast;
  Time next_check_time_ = 0;
  Time tick_time_ = context_.node.get_running_time();
};

}  // namespace twinwarp
