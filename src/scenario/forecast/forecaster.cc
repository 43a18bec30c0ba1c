#include "scenario/forecast/forecaster.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/message_codec.h"
#include "scenario/arithmetic.h"
#include "scenario/request.h"

namespace twinwarp {
namespace {

// A forecast is due this long after its predecessor started, less twice the
// time that the predecessor took. The remainder of 60 s covers the commit lag.
constexpr Duration kRefreshPeriod = 50 * kSecond;
// Few workers waste the least CPU time; these take about 10 s for a shift.
constexpr std::size_t kObjectsPerWorker = 6000;
constexpr std::size_t kCheckpointBytesPerObject = 100;
constexpr std::size_t kMaxRunningForecastReadCount = 2;
constexpr std::size_t kMaxQueryCount = 64;
constexpr Duration kPendingAnswerInterval = kForecastQueryTimeout / 4;
// The maximal time between two queries of one request.
constexpr Duration kForecastLeaseDuration = 5 * kSecond;
constexpr std::size_t kMaxRetainedForecastCount = 16;
// Lasts for many dispatches.
constexpr Duration kMinYieldDuration = 2 * kSecond;

// A forecast can leave no memory for other runs. Returns how long they get the
// nodes after one that took `run_duration`: equally long, unless only that
// would make the forecast older than kRefreshPeriod.
Duration compute_yield_duration(Duration run_duration) {
  const Duration slack = kRefreshPeriod - 2 * run_duration;
  if (slack < 0) return run_duration;
  return std::min(run_duration, std::max(slack, kMinYieldDuration));
}

std::size_t estimate_checkpoint_bytes(const ScenarioContext& context,
                                      std::size_t worker_count) {
  return divide_rounding_up(
      context.definition->objects.size() * kCheckpointBytesPerObject,
      worker_count);
}

// Returns the least stride at which two forecasts fit the checkpoint budget.
std::uint32_t choose_checkpoint_stride(const ScenarioContext& context,
                                       const pb::ScenarioRequest& request,
                                       std::size_t worker_count) {
  const std::size_t checkpoint_bytes =
      estimate_checkpoint_bytes(context, worker_count);
  const std::size_t checkpoint_count = std::max<std::size_t>(
      context.get_checkpoint_budget_bytes() / 2 / checkpoint_bytes, 1);
  return divide_rounding_up(list_sample_times(request).size() + 1,
                            checkpoint_count);
}

absl::StatusOr<pb::RunSpecification> specify_query_run(
    const ScenarioJob& forecast, const pb::ForecastQuery& query,
    Time commit_point) {
  const Time start_time = forecast.get_request().fork_time();
  const Time end_time = start_time + forecast.get_request().horizon();
  if (query.time() > end_time &&
      query.time() - forecast.get_request().horizon() + kRefreshPeriod <
          commit_point) {
    return absl::UnavailableError(
        fmt::format("the forecast ends at {} and is being recomputed",
                    format_time(end_time)));
  }
  if (query.time() > end_time) {
    return absl::InvalidArgumentError(
        fmt::format("at={} is after the end of the forecast, {}",
                    format_time(query.time()), format_time(end_time)));
  }
  if (query.time() < start_time) {
    return absl::FailedPreconditionError(
        fmt::format("at={} is before the start of the forecast, {}",
                    format_time(query.time()), format_time(start_time)));
  }
  const RunMonitor* const run = forecast.find_retained_run();
  if (run == nullptr) {
    return absl::UnavailableError(
        "the forecast lost a node and is being recomputed");
  }
  pb::RunSpecification specification = run->get_specification();
  specification.set_forecast_run_id(run->get_run_id());
  *specification.mutable_query() = query;
  return specification;
}

}  // namespace

Forecaster::Forecaster(ScenarioContext& context, BaselineDirectory& baselines,
                       LiveChangeMonitor& live_changes,
                       ForecastEnsemble& ensemble,
                       const PoolBuilder& pool_builder,
                       const ScenarioQueue& scenarios, Duration horizon)
    : context_(context),
      baselines_(baselines),
      live_changes_(live_changes),
      ensemble_(ensemble),
      pool_builder_(pool_builder),
      scenarios_(scenarios),
      horizon_(horizon) {}

std::vector<NodeIndex> Forecaster::tick() {
  std::vector<NodeIndex> suspected_nodes;
  if (current_ != nullptr) {
    current_->tick();
    live_changes_.poll_changes();
  }
  if (next_ != nullptr) suspected_nodes = next_->tick();
  expire_leases();
  refresh_forecast();
  send_pending_answers();
  std::size_t running_count = 0;
  for (auto query = queries_.begin();
       query != queries_.end() &&
       running_count < kMaxRunningForecastReadCount;) {
    if (advance_query(*query)) {
      query = queries_.erase(query);
    } else {
      ++query;
      ++running_count;
    }
  }
  return suspected_nodes;
}

void Forecaster::renew_lease(const std::shared_ptr<ScenarioJob>& forecast) {
  Lease& lease = leases_[forecast->get_request().fork_time()];
  if (lease.forecast != forecast) lease = {.forecast = forecast};
  lease.expiry_time = context_.get_monotonic_time() + kForecastLeaseDuration;
}

void Forecaster::expire_leases() {
  const Time now = context_.get_monotonic_time();
  for (const Query& query : queries_) {
    if (query.forecast != nullptr) renew_lease(query.forecast);
  }
  for (auto& [fork_time, lease] : leases_) {
    if (lease.forecast == current_) continue;
    lease.forecast->tick();
    lease.max_expiry_time =
        std::min(lease.max_expiry_time, now + kRefreshPeriod);
  }
  std::erase_if(leases_, [&](const auto& entry) {
    const Lease& lease = entry.second;
    return lease.forecast->find_retained_run() == nullptr ||
           (now >= std::min(lease.expiry_time, lease.max_expiry_time) &&
            std::ranges::count(queries_, lease.forecast, &Query::forecast) ==
                0);
  });
}

void Forecaster::send_pending_answers() {
  const Time now = context_.get_monotonic_time();
  std::erase_if(queries_, [now](const Query& query) {
    return !query.done && now - query.poll_time > 2 * kPendingAnswerInterval;
  });
  for (Query& query : queries_) {
    if (!query.done || now - query.poll_time < kPendingAnswerInterval) continue;
    pb::ForecastAnswer answer;
    answer.set_is_pending(true);
    std::exchange(query.done, nullptr)(std::move(answer));
  }
}

void Forecaster::refresh_forecast() {
  const Time now = context_.get_monotonic_time();
  if (next_ != nullptr && next_->is_finished()) {
    refresh_time_ =
        next_start_time_ + kRefreshPeriod - 2 * (now - next_start_time_);
    min_refresh_time_ = now + (now - next_start_time_);
    yield_end_time_ = now + compute_yield_duration(now - next_start_time_);
    if (next_->get_state() == pb::ScenarioRecord::DONE) {
      current_ = next_;
      run_duration_ = now - next_start_time_;
      ensemble_.set_forecast(*current_, live_changes_.get_last_change_time());
    } else {
      spdlog::warn("the forecast failed: {}",
                   next_->copy_record(pb::ScenarioRead::HEADER).error());
    }
    next_.reset();
  }
  const NodeStatistics statistics = context_.twin.get_statistics();
  const Time commit_point = statistics.commit_point;
  // During a catch-up, the commit point advances faster than `now`. A forecast
  // starts as old as the commit lag.
  const bool is_obsolete =
      current_ != nullptr &&
      (current_->find_retained_run() == nullptr ||
       (now >= min_refresh_time_ &&
        (context_.definition->find_revision(commit_point) !=
             current_->get_request().revision() ||
         live_changes_.get_last_change_time() >
             current_->get_request().fork_time() ||
         commit_point > current_->get_request().fork_time() + kRefreshPeriod -
                            2 * run_duration_ -
                            context_.get_excess_commit_lag())));
  // A catch-up would pass the forecast before it is finished.
  if (horizon_ == 0 || statistics.is_in_bulk_step || next_ != nullptr ||
      !statistics.is_ready || (now < refresh_time_ && !is_obsolete) ||
      (now < yield_end_time_ && scenarios_.has_pending_runs()) ||
      commit_point < context_.twin.get_genesis().start_time()) {
    return;
  }
  const std::size_t replaced_count = std::ranges::count_if(
      leases_,
      [this](const auto& entry) { return entry.second.forecast != current_; });
  if (replaced_count + 2 > max_forecast_count_) return;
  pb::ScenarioRequest request;
  request.set_id("forecast");
  request.set_horizon(horizon_);
  request.set_fork_time(commit_point);
  request.set_revision(context_.definition->find_revision(commit_point));
  apply_request_defaults(*context_.definition,
                         context_.twin.get_genesis().seed(), request);
  next_ = std::make_shared<ScenarioJob>(
      context_, baselines_, std::move(request), BaselineMode::kUnused);
  next_start_time_ = now;
}

void Forecaster::add_runs_to_pool(NodePool& pool,
                                  pb::RunPriority priority) const {
  if (next_ != nullptr) next_->add_runs_to_pool(pool, priority);
}

// The forecast suspends the replications on its nodes, and slows a distributed
// run that shares one.
bool Forecaster::start_runs(DispatchStage stage, NodePool& pool) {
  if (stage != DispatchStage::kMaintenance || !needs_dispatch()) return true;
  NodePool spare_pool = pool;
  baselines_.reserve_used_nodes(spare_pool);
  NodePool urgent_pool = pool_builder_.create_preemption_pool();
  for (NodePool candidates : {spare_pool, pool, urgent_pool})
    start_run(candidates, Sharing::kNever);
  start_run(urgent_pool, Sharing::kAlways);
  // The forecast alone exceeds the memory budget.
  if (!last_error_.ok()) return true;
  // What-ifs that fill the memory for runs must not keep the forecast waiting.
  urgent_pool.extend_memory_budget(context_.get_checkpoint_budget_bytes());
  start_run(urgent_pool, Sharing::kAlways, /*max_worker_count=*/1);
  add_runs_to_pool(pool, pb::URGENT_RUN);
  return true;
}

void Forecaster::start_run(NodePool& pool, Sharing sharing,
                           std::size_t max_worker_count) {
  if (!needs_dispatch()) return;
  const auto range = pool.get_worker_range(next_->get_request());
  last_error_ = range.status();
  if (!range.ok()) return;
  // With whole LPs, lines that share a fleet are slower on several nodes.
  if (context_.run_costs.has_regrouped_runs() &&
      estimate_run_duration(context_, horizon_) < kRefreshPeriod / 2)
    max_worker_count = 1;
  const std::vector<NodeIndex> nodes = pool.allocate_nodes(
      *range,
      std::min({context_.definition->objects.size() / kObjectsPerWorker,
                (pool.count_threads() + 1) / 2, max_worker_count}),
      sharing);
  if (nodes.empty()) return;
  max_forecast_count_ = std::clamp<std::size_t>(
      context_.get_checkpoint_budget_bytes() /
          estimate_checkpoint_bytes(context_, nodes.size()) /
          (list_sample_times(next_->get_request()).size() + 1),
      2, kMaxRetainedForecastCount);
  next_->start_run(nodes, choose_checkpoint_stride(
                              context_, next_->get_request(), nodes.size()));
}

absl::Status Forecaster::check_availability() const {
  if (horizon_ == 0) {
    return absl::NotFoundError("forecast_horizon=0s disables the forecast");
  }
  if (!last_error_.ok() &&
      (current_ == nullptr || current_->find_retained_run() == nullptr)) {
    return {last_error_.code(),
            fmt::format("the forecast does not fit the available nodes: {}",
                        std::string(last_error_.message()))};
  }
  if (current_ != nullptr) return absl::OkStatus();
  return absl::UnavailableError("the first forecast is being computed");
}

absl::StatusOr<pb::ScenarioRecord> Forecaster::read_record(
    pb::ScenarioRead::Detail detail, bool uses_ensemble) {
  TWINWARP_RETURN_IF_ERROR(check_availability());
  const pb::ScenarioRequest& request = current_->get_request();
  if (const std::uint32_t revision = context_.definition->find_revision(
          request.fork_time() + request.horizon());
      revision != request.revision()) {
    return absl::UnavailableError(
        fmt::format("the forecast will have revision={} of the plant once that "
                    "edit is committed",
                    revision));
  }
  const ScenarioJob* const ensemble =
      uses_ensemble ? ensemble_.request_result() : nullptr;
  return (ensemble != nullptr ? *ensemble : *current_).copy_record(detail);
}

void Forecaster::query_forecast(const pb::ForecastQuery& query,
                                Callback<pb::ForecastAnswer> done) {
  if (const absl::Status status = check_availability(); !status.ok()) {
    return done(status);
  }
  const Time now = context_.get_monotonic_time();
  for (Query& running : queries_) {
    if (running.query.id() != query.id()) continue;
    running.poll_time = now;
    if (const auto previous = std::exchange(running.done, std::move(done)))
      previous(absl::UnavailableError("the forecast read was repeated"));
    return;
  }
  // The caller retries kUnavailable, and each pending answer renews its
  // timeout.
  if (query.pending_count() * kPendingAnswerInterval >
      kForecastQueryTimeout / 2) {
    return done(
        absl::AbortedError("the forecast read timed out or was interrupted"));
  }
  if (queries_.size() >= kMaxQueryCount) {
    return done(absl::ResourceExhaustedError(fmt::format(
        "the limit of {} waiting forecast reads is reached", kMaxQueryCount)));
  }
  std::shared_ptr<ScenarioJob> forecast;
  if (query.fork_time() == current_->get_request().fork_time()) {
    forecast = current_;
  } else if (leases_.contains(query.fork_time())) {
    forecast = leases_.at(query.fork_time()).forecast;
  }
  queries_.push_back(
      {.query = query,
       .done = std::move(done),
       .forecast = std::move(forecast),
       .deadline = now + kForecastQueryTimeout + 2 * run_duration_,
       .poll_time = now});
}

bool Forecaster::advance_query(Query& query) {
  if (!query.done) {
    if (query.run != nullptr) query.run->tick();
    return false;
  }
  const auto complete_query =
      [&query](absl::StatusOr<pb::ForecastAnswer> answer) {
        query.done(std::move(answer));
        return true;
      };
  if (context_.get_monotonic_time() >= query.deadline) {
    return complete_query(
        absl::UnavailableError("the forecast read timed out"));
  }
  if (query.run == nullptr) {
    if (query.forecast == nullptr) query.forecast = current_;
    const absl::StatusOr<pb::RunSpecification> specification =
        specify_query_run(*query.forecast, query.query,
                          context_.twin.get_statistics().commit_point);
    if (!specification.ok()) return complete_query(specification.status());
    if (const std::uint32_t revision =
            context_.definition->find_revision(query.query.time());
        revision != query.forecast->get_request().revision()) {
      return complete_query(absl::UnavailableError(
          fmt::format("at={} has revision={} of the plant, which the forecast "
                      "will have once that edit is committed",
                      format_time(query.query.time()), revision)));
    }
    query.run = std::make_unique<RunMonitor>(
        context_, *specification,
        query.deadline - context_.get_monotonic_time());
  }
  const pb::RunStatus& status = query.run->get_status();
  if (status.has_failure()) {
    return complete_query(absl::UnavailableError(status.failure().message()));
  }
  if (!status.has_result()) {
    query.run->tick();
    return false;
  }
  pb::ForecastAnswer answer;
  answer.set_commit_point(query.forecast->get_request().fork_time());
  answer.set_revision(query.forecast->get_request().revision());
  *answer.mutable_values() =
      parse_message<pb::RunResult>(status.result()).values();
  return complete_query(std::move(answer));
}

}  // namespace twinwarp
