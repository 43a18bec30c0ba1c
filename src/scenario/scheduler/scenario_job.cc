#include "scenario/scheduler/scenario_job.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/check.h"
#include "scenario/extension.h"
#include "scenario/membership.h"
#include "scenario/request.h"
#include "scenario/run/run_host.h"
#include "scenario/study.h"

namespace twinwarp {
namespace {

// The timeout covers the loading of the fork. It doubles with each failed
// attempt, because a starved run is slow but correct.
constexpr Duration kMinStallTimeout = 15 * kSecond;
constexpr Duration kStallTimeoutPerObject = 250 * kMicrosecond;
constexpr Duration kMaxStallTimeout = 4 * kMinute;
// The quotient is about the time of a shift on many nodes.
constexpr Duration kBlockTimeoutDivisor = 5;
constexpr Duration kMaxBlockTimeout = 24 * kHour;
constexpr Duration kRetryDelay = 100 * kMillisecond;
// A run that has lost one node this many times may be the cause, so its delay
// doubles with each further loss. Rolling restarts stay below that.
constexpr int kMinDelayedLossCount = 8;
constexpr Duration kMinLossDelay = kSecond;
constexpr int kMaxLossDelayExponent = 12;
// A run of this age no longer keeps other scenarios off its nodes.
constexpr Duration kLongRunAge = 3 * kSecond;
// A run gets a full backup if it needs this many times as long as that would.
constexpr double kMinBackupSpeedup = 1.5;
constexpr Duration kRunStartDuration = kSecond;
// After an aggregation, a job waits this many times as long before the next,
// which bounds its share of the control node's CPU time.
constexpr Duration kAggregationPauseFactor = 8;
constexpr Duration kMaxAggregationPause = 2 * kSecond;
// These bound the results that wait in memory for an earlier replication: to a
// count, and to one in this many bytes of the budget for a result.
constexpr std::size_t kMaxUnaggregatedRunCount = 128;
constexpr std::size_t kUnaggregatedMemoryDivisor = 4;
constexpr std::size_t kMaxResultFetchCount = 2;
// A cancelled job fetches and repeats the runs that an earlier scheduler may
// have reported, unless it gets no node for this long.
constexpr Duration kCancellationRecoveryTimeout = 10 * kSecond;
// A scenario with more samples for percentiles saves no progress, because that
// copies them several times.
constexpr std::size_t kMaxSavedSampleBytes = std::size_t{16} << 20;
// Compressed, for one view of one area in one interval.
constexpr std::size_t kProgressBytesPerRow = 200;

}  // namespace

ScenarioJob::ScenarioJob(ScenarioContext& context, BaselineDirectory& baselines,
                         pb::ScenarioRequest request,
                         BaselineMode baseline_mode)
    : context_(context),
      baselines_(baselines),
      baseline_plan_(baselines, request, baseline_mode,
                     estimate_run_duration(context, request.horizon())),
      start_time_(context.get_monotonic_time()),
      stall_timeout_(std::clamp<Duration>(
          kStallTimeoutPerObject * std::ssize(context.definition->objects),
          kMinStallTimeout, kMaxStallTimeout)),
      block_timeout_(stall_timeout_ / kBlockTimeoutDivisor),
      needed_run_end_(count_initial_replications(request) *
                      count_runs_per_replication(request)) {
  for (std::uint32_t index = 0; index < count_runs(request); ++index) {
    pending_runs_.insert(index);
  }
  *record_.mutable_request() = std::move(request);
  collector_ = std::make_shared<ResultCollector>(record_);
  context_.is_dispatch_due = true;
}

ScenarioJob::~ScenarioJob() {
  release_in_task(context_.executor, std::move(collector_));
}

void ScenarioJob::restore_progress(const pb::ScenarioRecord& record) {
  if (record.saved_replication_count() == 0 ||
      record.model_version() != context_.twin.get_model().version) {
    return;
  }
  TWINWARP_CHECK(record.saved_replication_count() <
                 get_request().replication_count());
  collector_ = std::make_shared<ResultCollector>(record);
  record_ = record;
  result_.swap(*record_.mutable_result());
  area_series_.swap(*record_.mutable_area_series());
  record_.clear_saved_replication_count();
  record_.clear_adoption_count();
  aggregated_run_count_ = record.saved_replication_count() *
                          count_runs_per_replication(get_request());
  needed_run_end_ += aggregated_run_count_;
  pending_runs_.erase(pending_runs_.begin(),
                      pending_runs_.find(aggregated_run_count_));
  baseline_plan_.release_entries(record.saved_replication_count());
}

std::string ScenarioJob::get_result_key(std::uint32_t run_index) const {
  return fmt::format("{}/{}/{}", get_request().id(),
                     count_repetitions(get_request()), run_index);
}

void ScenarioJob::inherit_result(const ScenarioJob& previous) {
  if (!get_request().has_study()) {
    inherited_request_ =
        previous.inherited_request_.value_or(previous.get_request());
    result_ = previous.result_;
    area_series_ = previous.area_series_;
  }
  start_time_ = previous.start_time_;
  *record_.mutable_execution() = previous.record_.execution();
  record_.set_is_started(true);
}

void ScenarioJob::recover_results(const ResultLocations& locations,
                                  std::uint32_t reported_replication_end) {
  for (const std::uint32_t index : pending_runs_) {
    const auto location = locations.find(get_result_key(index));
    if (location != locations.end()) cached_runs_[index] = location->second;
  }
  const std::uint32_t run_end =
      reported_replication_end * count_runs_per_replication(get_request());
  if (run_end > aggregated_run_count_) recovered_run_end_ = run_end;
}

void ScenarioJob::fetch_cached_results() {
  std::size_t fetch_count = 0;
  for (const auto& [index, location] : cached_runs_) {
    if (!location.is_running && fetch_count == kMaxResultFetchCount) continue;
    if (pending_runs_.contains(index) && is_in_window(index)) {
      pb::RunSpecification specification = specify_run(get_request(), index);
      specification.set_recovers_result(true);
      launch_run(index, location.nodes, std::move(specification));
    }
    if (!location.is_running && runs_.contains(index)) ++fetch_count;
  }
}

std::size_t ScenarioJob::estimate_progress_bytes() const {
  const std::size_t row_count = (context_.definition->areas.size() + 1) *
                                list_series_times(get_request()).size();
  return row_count * kProgressBytesPerRow *
         (get_request().includes_baseline() ? 3 : 1);
}

std::vector<NodeIndex> ScenarioJob::tick() {
  if (retained_run_ != nullptr) {
    retained_run_->tick();
    if (retained_run_->get_status().has_failure()) retained_run_.reset();
  }
  std::vector<NodeIndex> suspected_nodes;
  for (auto next = runs_.begin(); next != runs_.end();) {
    const auto entry = next++;
    if (!entry->second.poll_outcome()) continue;
    const std::uint32_t index = entry->first;
    std::unique_ptr<RunMonitor> run = std::move(entry->second).take_run();
    runs_.erase(entry);
    cached_runs_.erase(index);
    baselines_.update_copies(*run);
    const pb::RunFailure& failure = run->get_status().failure();
    if (run->get_status().has_result()) {
      complete_run(index, std::move(run));
    } else if (!failure.is_permanent()) {
      suspected_nodes.push_back(failure.suspected_node());
      retry_run(index, failure);
      delay_after_losses(index, *run);
      if (run->is_blocked())
        block_timeout_ = std::min(2 * block_timeout_, kMaxBlockTimeout);
    } else if (raise_worker_count(index, *run)) {
      retry_run(index, failure);
    } else {
      fail_job(failure.cause(), failure.message());
      break;
    }
  }
  if (!is_finished()) {
    take_shared_results();
    fetch_cached_results();
    if (!cancellation_deadline_) update_progress();
    if (!runs_.empty()) extend_cancellation_deadline();
    if (context_.get_monotonic_time() >=
        cancellation_deadline_.value_or(kMaxTime))
      abort_runs_from(0);
    submit_aggregation();
    if (cancellation_deadline_ && count_incomplete_runs() == 0 &&
        !is_aggregating_)
      finish_job(pb::ScenarioRecord::CANCELLED);
  }
  return suspected_nodes;
}

bool ScenarioJob::is_in_window(std::uint32_t run_index) const {
  return run_index < std::max(needed_run_end_, recovered_run_end_) &&
         run_index < aggregated_run_count_ +
                         std::clamp<std::size_t>(
                             context_.get_result_budget_bytes() /
                                 kUnaggregatedMemoryDivisor / max_result_bytes_,
                             count_runs_per_replication(get_request()),
                             kMaxUnaggregatedRunCount);
}

void ScenarioJob::add_result(std::uint32_t run_index, SharedResult result) {
  max_result_bytes_ = std::max(max_result_bytes_, result->size());
  results_[run_index] = std::move(result);
}

bool ScenarioJob::has_pending_runs() const {
  return !pending_runs_.empty() && *pending_runs_.begin() < needed_run_end_;
}

bool ScenarioJob::can_start_run() const {
  return !pending_runs_.empty() &&
         context_.get_monotonic_time() >= retry_time_ &&
         is_in_window(*pending_runs_.begin());
}

ScenarioJob::StartOutcome ScenarioJob::start_planned_run(NodePool& pool,
                                                         bool has_spare_nodes) {
  using Kind = BaselinePlan::Step::Kind;
  const std::vector<NodeIndex> idle_nodes =
      pool.list_idle_nodes(get_change_value_count());
  // Smaller runs would keep taking the memory while a planned run waits for it.
  const bool needs_memory =
      idle_nodes.empty() && !pool.list_idle_nodes().empty();
  const Time now = context_.get_monotonic_time();
  for (const std::uint32_t index : pending_runs_) {
    if (!is_in_window(index)) break;
    if (cached_runs_.contains(index)) continue;
    const BaselinePlan::Step step =
        needs_memory || raised_worker_counts_.contains(index)
            ? BaselinePlan::Step()
            : baseline_plan_.take_step(index, idle_nodes, has_spare_nodes, now);
    if (step.kind != Kind::kIndependent) extend_cancellation_deadline();
    if (step.kind == Kind::kWait) continue;
    if (step.kind == Kind::kIndependent) {
      next_run_index_ = index;
      return StartOutcome::kNeedsNodes;
    }
    launch_step(index, step, pool);
    return StartOutcome::kStarted;
  }
  return StartOutcome::kWaiting;
}

bool ScenarioJob::lacks_first_replications() const {
  const std::uint32_t stride = count_runs_per_replication(get_request());
  if (get_request().has_precision()) {
    return !pending_runs_.empty() &&
           *pending_runs_.begin() < kFirstReplicationCount * stride;
  }
  // Each dispatch calls this often, so it stops early.
  std::uint32_t started_count = 0;
  std::uint32_t next_replication = 0;
  for (const std::uint32_t index : pending_runs_) {
    if (index < next_replication * stride) continue;
    started_count += index / stride - next_replication;
    if (started_count >= kFirstReplicationCount) return false;
    next_replication = index / stride + 1;
  }
  return started_count + get_request().replication_count() - next_replication <
         kFirstReplicationCount;
}

ScenarioJob::StartOutcome ScenarioJob::start_early_run(
    NodePool& pool, const NodePool& early_pool) {
  const bool has_short_runs = baseline_plan_.has_short_runs();
  if (!has_short_runs && start_planned_run(pool, /*has_spare_nodes=*/true) ==
                             StartOutcome::kStarted) {
    return StartOutcome::kStarted;
  }
  const std::vector<NodeIndex> nodes =
      early_pool.list_idle_nodes(get_change_value_count());
  const std::uint32_t end =
      get_request().has_precision() || !has_short_runs
          ? kFirstReplicationCount * count_runs_per_replication(get_request())
          : count_runs(get_request());
  for (const std::uint32_t index : pending_runs_) {
    if (index >= end || !is_in_window(index)) break;
    if (cached_runs_.contains(index) || raised_worker_counts_.contains(index))
      continue;
    if (const auto step = baseline_plan_.find_early_step(index, nodes)) {
      launch_step(index, *step, pool);
      return StartOutcome::kStarted;
    }
  }
  return StartOutcome::kWaiting;
}

pb::RunPriority ScenarioJob::choose_priority(
    std::uint32_t run_index, const pb::RunSpecification& specification) const {
  if (!is_replicated() || specification.nodes_size() > 1) return pb::URGENT_RUN;
  const bool is_early =
      baseline_plan_.has_short_runs()
          ? specification.has_baseline_use() && lacks_first_replications()
          : baseline_plan_.has_baseline(run_index) &&
                run_index < kFirstReplicationCount *
                                count_runs_per_replication(get_request());
  return is_early && has_changes(get_request()) ? pb::EARLY_RUN
                                                : pb::BACKGROUND_RUN;
}

void ScenarioJob::launch_step(std::uint32_t run_index,
                              const BaselinePlan::Step& step, NodePool& pool) {
  const bool is_recording = step.kind != BaselinePlan::Step::Kind::kRun;
  pool.add_run({step.node}, /*is_long=*/false,
               is_recording ? 0 : get_change_value_count());
  record_.set_is_started(true);
  if (is_recording) return;
  pb::RunSpecification specification = specify_run(get_request(), run_index);
  if (step.use) *specification.mutable_baseline_use() = *step.use;
  launch_run(run_index, {step.node}, std::move(specification));
}

void ScenarioJob::add_baseline_demand() {
  for (const std::uint32_t index : pending_runs_) {
    if (is_in_window(index)) baseline_plan_.add_demand(index);
  }
}

absl::StatusOr<WorkerRange> ScenarioJob::get_next_worker_range(
    const NodePool& pool) const {
  if (const auto entry = raised_worker_counts_.find(next_run_index_);
      entry != raised_worker_counts_.end()) {
    pb::ScenarioRequest distributed;
    distributed.set_engine(pb::ScenarioRequest::TIME_WARP);
    distributed.set_worker_count(entry->second);
    // A small memory budget has no room for Time Warp.
    if (auto range = pool.get_worker_range(distributed); range.ok())
      return range;
  }
  return pool.get_worker_range(get_request());
}

void ScenarioJob::start_run(const std::vector<NodeIndex>& nodes,
                            std::uint32_t checkpoint_stride) {
  TWINWARP_CHECK(pending_runs_.contains(next_run_index_));
  pb::RunSpecification specification =
      specify_run(get_request(), next_run_index_);
  specification.set_checkpoint_stride(checkpoint_stride);
  launch_run(next_run_index_, nodes, std::move(specification));
  record_.set_is_started(true);
}

void ScenarioJob::launch_run(std::uint32_t run_index,
                             const std::vector<NodeIndex>& nodes,
                             pb::RunSpecification specification) {
  context_.run_costs.assign_workers(nodes, context_.get_monotonic_time(),
                                    specification);
  specification.set_priority(choose_priority(run_index, specification));
  pending_runs_.erase(run_index);
  // The checkpoints of a forecast are of no use to another scheduler, and its
  // queries need whole LPs.
  if (specification.checkpoint_stride() == 0) {
    specification.set_result_key(get_result_key(run_index));
    if (!raised_worker_counts_.contains(run_index))
      specification.set_max_group_size(context_.get_max_group_size());
  }
  // Any other run gets a backup instead, or has no other node.
  const bool is_replaceable =
      nodes.size() > 1 ||
      (specification.checkpoint_stride() != 0 &&
       context_.twin.get_configuration().members_size() > 1);
  auto run = std::make_unique<RunMonitor>(
      context_, std::move(specification), stall_timeout_,
      is_replaceable ? block_timeout_ : kMaxTime);
  if (const auto attempts = runs_.find(run_index); attempts != runs_.end())
    return attempts->second.add_backup(std::move(run));
  runs_.emplace(run_index, std::move(run));
}

void ScenarioJob::start_backup_runs(NodePool& pool) {
  std::multimap<Duration, std::uint32_t, std::greater<>> slow_runs;
  for (const auto& [index, attempts] : runs_) {
    const auto remaining = attempts.get_run().estimate_remaining_duration();
    if (!remaining || attempts.has_had_backup() ||
        raised_worker_counts_.contains(index))
      continue;
    const auto step =
        baseline_plan_.is_straggler(*remaining)
            ? baseline_plan_.find_differential_step(
                  index, pool.list_idle_nodes(get_change_value_count()))
            : std::nullopt;
    if (step) {
      launch_step(index, *step, pool);
    } else {
      slow_runs.emplace(*remaining, index);
    }
  }
  if (slow_runs.empty() || has_pending_runs()) return;
  const auto range = pool.get_worker_range(get_request());
  if (!range.ok()) return;
  // The job ends sooner only if all runs that are nearly as slow get a backup.
  const auto [remaining, index] = *slow_runs.begin();
  const std::size_t worker_count = std::clamp<std::size_t>(
      pool.list_idle_nodes(get_change_value_count()).size() /
          std::distance(slow_runs.begin(),
                        slow_runs.upper_bound(remaining * 2 / 3)),
      range->minimum, range->maximum);
  start_full_backup_run(index, remaining, worker_count, pool);
}

void ScenarioJob::start_full_backup_run(std::uint32_t run_index,
                                        Duration remaining_duration,
                                        std::size_t worker_count,
                                        NodePool& pool) {
  const Duration backup_duration =
      kRunStartDuration +
      estimate_run_duration(context_, get_request().horizon(), worker_count);
  if (static_cast<double>(remaining_duration) <
      kMinBackupSpeedup * static_cast<double>(backup_duration)) {
    return;
  }
  const std::vector<NodeIndex> nodes =
      pool.allocate_nodes({worker_count, worker_count}, worker_count,
                          Sharing::kNever, get_change_value_count());
  if (!nodes.empty())
    launch_run(run_index, nodes, specify_run(get_request(), run_index));
}

void ScenarioJob::cancel_job() {
  if (recovered_run_end_ == 0) return finish_job(pb::ScenarioRecord::CANCELLED);
  if (cancellation_deadline_) return;
  cancellation_deadline_ =
      context_.get_monotonic_time() + kCancellationRecoveryTimeout;
  abort_runs_from(recovered_run_end_);
}

void ScenarioJob::extend_cancellation_deadline() {
  if (!cancellation_deadline_) return;
  cancellation_deadline_ =
      context_.get_monotonic_time() + kCancellationRecoveryTimeout;
}

void ScenarioJob::abort_runs_from(std::uint32_t first_run_index) {
  pending_runs_.erase(pending_runs_.lower_bound(first_run_index),
                      pending_runs_.end());
  runs_.erase(runs_.lower_bound(first_run_index), runs_.end());
}

void ScenarioJob::fail_job(pb::FailureCause cause, std::string error) {
  if (is_finished()) return;
  record_.set_failure_cause(cause);
  finish_job(pb::ScenarioRecord::FAILED, std::move(error));
}

void ScenarioJob::finish_job(pb::ScenarioRecord::State state,
                             std::string error) {
  if (is_finished()) return;
  record_.set_state(state);
  record_.set_error(std::move(error));
  record_.mutable_execution()->set_wall_duration(context_.get_monotonic_time() -
                                                 start_time_);
  if (state == pb::ScenarioRecord::DONE) record_.set_progress(1);
  abort_runs_from(0);
  results_.clear();
  repetition_.reset();
  baseline_plan_.release_entries(get_request().replication_count());
}

void ScenarioJob::add_runs_to_pool(NodePool& pool,
                                   pb::RunPriority priority) const {
  for (const auto& [index, attempts] : runs_) {
    for (const RunMonitor* const run : attempts.list_runs()) {
      const pb::RunPriority own_priority = run->get_specification().priority();
      const bool has_lost_priority = own_priority == pb::EARLY_RUN &&
                                     run->get_age() >= kMaxPreemptionDuration;
      if ((has_lost_priority ? pb::BACKGROUND_RUN : own_priority) <= priority) {
        pool.add_run(run->get_nodes(), run->get_age() >= kLongRunAge,
                     get_change_value_count());
      }
    }
  }
}

std::size_t ScenarioJob::count_busy_workers() const {
  std::size_t count = 0;
  for (const auto& [index, attempts] : runs_)
    count += attempts.get_run().get_nodes().size();
  return count;
}

Duration ScenarioJob::get_max_run_age() const {
  Duration age = 0;
  for (const auto& [index, attempts] : runs_)
    age = std::max(age, attempts.get_run().get_age());
  return age;
}

std::size_t ScenarioJob::count_aggregated_replications() const {
  const std::size_t ordered_count =
      aggregated_run_count_ / count_runs_per_replication(get_request());
  return ordered_count +
         (get_request().has_precision() ? 0 : early_replications_.size());
}

bool ScenarioJob::is_first_replication_next() const {
  return next_run_index_ < count_runs_per_replication(get_request());
}

pb::ScenarioRecord ScenarioJob::copy_record(
    pb::ScenarioRead::Detail detail) const {
  pb::ScenarioRecord copy = record_;
  if (inherited_request_) *copy.mutable_request() = *inherited_request_;
  if (const pb::SettlingPlan& plan = get_request().settling();
      plan.is_extensible() && get_state() != pb::ScenarioRecord::DONE) {
    // Each repetition takes half of the remaining progress.
    copy.set_progress(1 -
                      std::ldexp(1 - record_.progress() / 2,
                                 -static_cast<int>(plan.repetition_count())));
  }
  if (get_request().has_study() && get_state() != pb::ScenarioRecord::DONE)
    copy.set_progress(compute_study_progress(get_request(), copy.progress()));
  if (is_screening(get_request())) return copy;
  if (detail >= pb::ScenarioRead::RESULT) copy.set_result(result_);
  if (detail >= pb::ScenarioRead::AREA_SERIES)
    copy.set_area_series(area_series_);
  return copy;
}

std::uint32_t ScenarioJob::get_replication_end() const {
  if (inherited_request_) return get_request().replication_count();
  return early_replications_.empty()
             ? aggregated_run_count_ / count_runs_per_replication(get_request())
             : *early_replications_.rbegin() + 1;
}

void ScenarioJob::take_shared_results() {
  pb::ScenarioExecution& execution = *record_.mutable_execution();
  std::erase_if(pending_runs_, [&](std::uint32_t run_index) {
    SharedResult result = baseline_plan_.find_result(run_index);
    if (result == nullptr || !is_in_window(run_index)) return false;
    add_result(run_index, std::move(result));
    execution.set_sequential_run_count(execution.sequential_run_count() + 1);
    execution.set_shared_run_count(execution.shared_run_count() + 1);
    return true;
  });
}

void ScenarioJob::complete_run(std::uint32_t run_index,
                               std::unique_ptr<RunMonitor> run) {
  add_result(run_index,
             std::make_shared<const std::string>(run->take_result()));
  pb::ScenarioExecution& execution = *record_.mutable_execution();
  if (run->get_status().is_differential()) {
    baseline_plan_.record_differential_run(run->get_age());
    execution.set_differential_run_count(execution.differential_run_count() +
                                         1);
  }
  if (run->get_status().is_recovered())
    execution.set_recovered_run_count(execution.recovered_run_count() + 1);
  const auto worker_count = static_cast<std::uint32_t>(run->get_nodes().size());
  if (worker_count == 1) {
    execution.set_sequential_run_count(execution.sequential_run_count() + 1);
  } else {
    execution.set_time_warp_run_count(execution.time_warp_run_count() + 1);
  }
  execution.set_worker_count(std::max(execution.worker_count(), worker_count));
  if (run->get_specification().checkpoint_stride() != 0) {
    retained_run_ = std::move(run);
  }
}

void ScenarioJob::retry_run(std::uint32_t run_index,
                            const pb::RunFailure& failure) {
  spdlog::info("restarting run {} of scenario {}: {}", run_index,
               get_request().id(), failure.message());
  pb::ScenarioExecution& execution = *record_.mutable_execution();
  execution.set_failed_attempt_count(execution.failed_attempt_count() + 1);
  pending_runs_.insert(run_index);
  retry_time_ =
      std::max(retry_time_, context_.get_monotonic_time() + kRetryDelay);
  stall_timeout_ = std::min(2 * stall_timeout_, kMaxStallTimeout);
}

bool ScenarioJob::raise_worker_count(std::uint32_t run_index,
                                     const RunMonitor& failed_run) {
  if (!allows_more_workers_ ||
      failed_run.get_status().failure().cause() != pb::MEMORY_EXCEEDED ||
      get_request().engine() == pb::ScenarioRequest::SEQUENTIAL ||
      get_request().worker_count() != 0) {
    return false;
  }
  std::size_t& raised_count = raised_worker_counts_[run_index];
  const std::size_t failed_count =
      std::max(raised_count, failed_run.get_nodes().size());
  raised_count = 2 * failed_count;
  return failed_count <
         std::min<std::size_t>(
             context_.definition->lp_count,
             list_worker_nodes(context_.twin.get_configuration()).size());
}

void ScenarioJob::delay_after_losses(std::uint32_t run_index,
                                     const RunMonitor& failed_run) {
  const NodeIndex node = failed_run.get_status().failure().suspected_node();
  for (std::size_t worker = 0; worker < failed_run.get_nodes().size();
       ++worker) {
    if (failed_run.get_nodes()[worker] == node)
      failed_workers_[run_index].emplace(node,
                                         failed_run.get_incarnations()[worker]);
  }
  int loss_count = 0;
  for (const auto& [index, incarnation] : failed_workers_[run_index])
    loss_count += index == node ? 1 : 0;
  if (loss_count < kMinDelayedLossCount) return;
  const int exponent =
      std::min(loss_count - kMinDelayedLossCount, kMaxLossDelayExponent);
  retry_time_ = std::max(
      retry_time_, context_.get_monotonic_time() + (kMinLossDelay << exponent));
}

ResultCollector::Replications ScenarioJob::take_complete_replications() {
  const std::uint32_t stride = count_runs_per_replication(get_request());
  ResultCollector::Replications replications;
  for (auto& [index, result] : results_) {
    const std::uint32_t first = index - index % stride;
    if (std::distance(results_.lower_bound(first),
                      results_.lower_bound(first + stride)) == stride) {
      replications[index / stride].push_back(std::move(result));
    }
  }
  std::erase_if(results_, [&](const auto& result) {
    return replications.contains(result.first / stride);
  });
  for (const auto& [replication, results] : replications)
    early_replications_.insert(replication);
  while (early_replications_.erase(aggregated_run_count_ / stride) > 0)
    aggregated_run_count_ += stride;
  baseline_plan_.release_entries(aggregated_run_count_ / stride);
  return replications;
}

void ScenarioJob::submit_aggregation() {
  const Time now = context_.get_monotonic_time();
  // Only an aggregation advances the window, or ends the job.
  const bool is_urgent =
      (runs_.empty() &&
       (pending_runs_.empty() || !is_in_window(*pending_runs_.begin()))) ||
      count_aggregated_replications() < kFirstReplicationCount;
  if (is_aggregating_ || (now < next_aggregation_time_ && !is_urgent)) return;
  ResultCollector::Replications replications = take_complete_replications();
  if (replications.empty()) return;
  record_.set_is_started(true);
  is_aggregating_ = true;
  context_.load_model(
      get_request(),
      lifetime_.guard_callback(
          [this, replications = std::make_shared<ResultCollector::Replications>(
                     std::move(replications))](
              const absl::StatusOr<SharedModel>& model) {
            if (!model.ok()) {
              is_aggregating_ = false;
              return fail_job(pb::REQUEST_INVALID,
                              std::string(model.status().message()));
            }
            aggregate_replications((*model)->get_plant().share_definition(),
                                   std::move(*replications));
          }));
}

void ScenarioJob::aggregate_replications(
    const SharedDefinition& definition,
    ResultCollector::Replications replications) {
  const auto update = std::make_shared<ResultCollector::Update>();
  const Time now = context_.get_monotonic_time();
  context_.executor.submit_task(
      {[collector = collector_, definition, update,
        replications = std::move(replications),
        saves_progress =
            is_progress_requested_ &&
            count_sample_bytes(get_request(), definition->areas.size()) <=
                kMaxSavedSampleBytes] {
         *update = collector->add_replications(definition, replications,
                                               saves_progress);
       },
       lifetime_.guard_callback(
           [this, update, now, object_count = definition->objects.size()] {
             const Time end_time = context_.get_monotonic_time();
             spdlog::debug("aggregated: id={} total_ms={} result_bytes={}",
                           get_request().id(), (end_time - now) / kMillisecond,
                           update->record.ByteSizeLong());
             next_aggregation_time_ =
                 end_time + std::min(kAggregationPauseFactor * (end_time - now),
                                     kMaxAggregationPause);
             complete_aggregation(*update, object_count);
           })});
}

void ScenarioJob::complete_aggregation(ResultCollector::Update& update,
                                       std::size_t object_count) {
  is_aggregating_ = false;
  context_.is_dispatch_due = true;
  for (const pb::RunProfile& profile : update.profiles) {
    context_.run_costs.record_run(profile, context_.get_monotonic_time());
  }
  if (is_finished()) return;
  needed_run_end_ =
      update.replication_end * count_runs_per_replication(get_request());
  // An inherited result with a longer extension stays valid while the shorter
  // ones are unsettled with its number of replications.
  if (update.is_complete && inherited_request_ &&
      (inherited_request_->horizon() <= get_request().horizon() ||
       update.is_settled ||
       update.ordered_count !=
           get_request().settling().min_replication_count()))
    inherited_request_.reset();
  if (!inherited_request_) {
    result_.swap(*update.record.mutable_result());
    area_series_.swap(*update.record.mutable_area_series());
  }
  const pb::ScenarioExecution& counters = update.record.execution();
  add_run_counters(counters, counters.round_count(),
                   *record_.mutable_execution());
  if (aggregated_run_count_ >= recovered_run_end_) recovered_run_end_ = 0;
  record_.set_progress(std::max(
      record_.progress(),
      static_cast<double>(aggregated_run_count_) / count_runs(get_request())));
  if (update.is_complete) {
    complete_repetition(update, object_count);
  } else if (update.saved_record) {
    is_progress_requested_ = false;
    progress_record_ = record_;
    progress_record_->MergeFrom(*update.saved_record);
    progress_record_->set_repetition_count(count_repetitions(get_request()));
    progress_record_->set_model_version(context_.twin.get_model().version);
  }
}

void ScenarioJob::complete_repetition(const ResultCollector::Update& update,
                                      std::size_t object_count) {
  repetition_ = select_next_extension(get_request(), update.ordered_count,
                                      update.is_settled, object_count);
  if (get_request().has_settling()) {
    // The request then states the values that reproduce the result.
    pb::SettlingPlan& plan = *record_.mutable_request()->mutable_settling();
    if (update.is_settled) plan.clear_is_extensible();
    if (update.is_count_raised)
      plan.set_reproducing_replication_count(update.ordered_count);
  }
  if (is_screening(get_request()))
    repetition_ = advance_study(get_request(), result_);
  if (!repetition_ || (inherited_request_ &&
                       inherited_request_->horizon() == repetition_->horizon()))
    finish_job(pb::ScenarioRecord::DONE);
}

void ScenarioJob::update_progress() {
  const std::uint32_t run_count = count_runs(get_request());
  auto completed = static_cast<double>(run_count - count_incomplete_runs());
  for (const auto& [index, attempts] : runs_)
    completed += attempts.get_run().get_status().progress();
  // A restart does not move it back.
  record_.set_progress(std::max(record_.progress(), completed / run_count));
}

}  // namespace twinwarp
