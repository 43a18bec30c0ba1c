#include "query/query_service.h"

#include <fmt/format.h>

#include <utility>

#include "flow/overload_error.h"

namespace twinwarp {
namespace {

// A refused query has cost packets on all nodes, so the next one waits. The
// first delay is shorter than the backlog that caused the refusal.
constexpr RetryPolicy kRefusalBackoff{500 * kMillisecond, 4 * kSecond};
// Whole-plant queries leave the CPU to a failover for at most this long, since
// history must stay readable while the cluster is stopped.
constexpr Duration kMaxFailoverPause = kSecond;
constexpr Duration kDeadlineCheckInterval = 50 * kMillisecond;

std::size_t get_max_result_bytes(const MemoryAccount& memory) {
  return memory.get_budget_bytes() / 4;
}

}  // namespace

QueryService::QueryService(const NodeContext& node, const ClusterView& view,
                           MemoryAccount& memory, SegmentStore& segments,
                           ReplicaStore& replicas, SegmentLoader& loader)
    : context_{node, view, segments, replicas, loader},
      memory_(memory),
      result_bytes_(get_max_result_bytes(memory)),
      point_result_bytes_(memory.get_budget_bytes() / 8),
      refusal_backoff_(kRefusalBackoff) {}

void QueryService::run_query(HistoryQuery query, Callback<HistoryResult> done) {
  const std::uint64_t id = ++last_run_id_;
  auto run = std::make_unique<QueryRun>(
      context_, std::move(query),
      [this, id, done](absl::StatusOr<HistoryResult> result) {
        erase_run(id, result.status());
        done(std::move(result));
      });
  if (!run->is_sheddable()) return (runs_[id] = std::move(run))->start_query();
  if (waiting_ids_.size() == kMaxWaitingQueryCount) {
    return done(create_overload_error(
        fmt::format("node {} has {} waiting queries", context_.node.get_index(),
                    kMaxWaitingQueryCount)));
  }
  runs_[id] = std::move(run);
  waiting_ids_.insert(id);
  start_waiting_query();
}

void QueryService::post_point_step(StatusCallback step) {
  if (context_.point_scheduler.is_full()) {
    return step(create_overload_error(
        fmt::format("node {} has a backlog of {} queries",
                    context_.node.get_index(), kMaxQueryJobCount)));
  }
  context_.point_scheduler.post_step(
      std::bind_front(std::move(step), absl::OkStatus()));
}

absl::StatusOr<Quota::Reservation> QueryService::reserve_memory(
    std::size_t bytes) {
  const std::size_t used_bytes = result_bytes_.get_used_amount();
  if (bytes == 0 || used_bytes == 0 || memory_.has_room(bytes)) {
    if (auto reservation = result_bytes_.reserve_amount(bytes)) {
      return reservation;
    }
  }
  context_.plant_scheduler.record_flood();
  return create_overload_error(fmt::format(
      "node {} has no memory for this query: it needs {} bytes, and those in "
      "progress have {} of at most {}, a quarter of memory_budget",
      context_.node.get_index(), bytes, used_bytes,
      get_max_result_bytes(memory_)));
}

absl::StatusOr<Quota::Reservation> QueryService::reserve_point_memory(
    std::size_t bytes) {
  const std::size_t used_bytes = point_result_bytes_.get_used_amount();
  if (used_bytes == 0 || memory_.has_room(bytes)) {
    if (auto reservation = point_result_bytes_.reserve_amount(bytes))
      return reservation;
  }
  return create_overload_error(fmt::format(
      "node {} has no memory for a read of {} bytes beside the {} bytes of "
      "those in progress",
      context_.node.get_index(), bytes, used_bytes));
}

void QueryService::tick(Duration tick_interval) {
  const Time now = context_.node.get_running_time();
  const Duration delay = now - std::exchange(tick_time_, now) - tick_interval;
  for (QueryShareController* share :
       {&context_.point_share, &context_.plant_share, &context_.flood_share,
        &context_.follower_share}) {
    share->record_tick_delay(delay);
  }
  // Readings that wait leave no idle time.
  if (context_.view.flow || waiting_ids_.size() > kMaxRunningQueryCount)
    context_.plant_scheduler.record_flood();
  memory_.set_usage(MemoryConsumer::kQueries,
                    result_bytes_.get_used_amount() +
                        point_result_bytes_.get_used_amount() +
                        context_.buffered_bytes);
  if (context_.view.is_connected) {
    connected_time_ = now;
  } else if (now - connected_time_ < kMaxFailoverPause) {
    context_.plant_scheduler.pause_for(4 * tick_interval);
  }
  cursors_.tick();
  if (now >= next_check_time_) {
    next_check_time_ = now + kDeadlineCheckInterval;
    // A run's callback may add and erase runs.
    for (auto run = runs_.begin(); run != runs_.end();) {
      const std::uint64_t id = run->first;
      run->second->check_deadline_and_client();
      run = runs_.upper_bound(id);
    }
  }
  start_waiting_query();
}

void QueryService::erase_run(std::uint64_t id, const absl::Status& status) {
  const auto entry = runs_.extract(id);
  if (waiting_ids_.erase(id) > 0 || !entry.mapped()->is_sheddable()) return;
  --running_count_;
  const Time now = context_.node.get_running_time();
  if (status.ok()) refusal_backoff_.reset_delay();
  if (is_overload_error(status) && now >= next_start_time_) {
    next_start_time_ = now + refusal_backoff_.take_next_delay(now).value_or(0);
  }
}

// Starts one query at most, because planning takes time for each LP.
void QueryService::start_waiting_query() {
  if (waiting_ids_.empty() || running_count_ == kMaxRunningQueryCount ||
      context_.node.get_running_time() < next_start_time_ ||
      context_.plant_scheduler.has_backlog()) {
    return;
  }
  ++running_count_;
  runs_.at(waiting_ids_.extract(waiting_ids_.begin()).value())->start_query();
}

}  // namespace twinwarp
