#include "scenario/forecast/forecast_ensemble.h"

#include <algorithm>
#include <array>
#include <utility>

#include "scenario/store/result_reader.h"

namespace twinwarp {
namespace {

constexpr std::uint32_t kForecastReplicationCount = 30;
constexpr Duration kForecastDemandDuration = 3 * kMinute;
// The CPU time that one ensemble may take of each thread.
constexpr Duration kDemandedThreadBudget = 6 * kSecond;
constexpr Duration kIdleThreadBudget = 500 * kMillisecond;
constexpr Duration kMinIdleBudget = 3 * kSecond;
// Before the commit point. The remainder of 60 s covers the commit lag.
constexpr Duration kMaxSupersededEnsembleAge = 55 * kSecond;

}  // namespace

void ForecastEnsemble::set_forecast(const ScenarioJob& forecast,
                                    Time last_change_time) {
  request_ = forecast.get_request();
  // Nodes cache the results of replications by this ID.
  request_.set_id("forecast-" + std::to_string(context_.generate_id()));
  run_event_count_ =
      decode_result(forecast.copy_record(pb::ScenarioRead::RESULT))
          .scenario_runs(0)
          .event_count();
  is_size_due_ = true;
  next_.reset();
  if (current_ != nullptr &&
      (current_->get_request().fork_time() < last_change_time ||
       current_->get_request().revision() != request_.revision())) {
    current_.reset();
  }
}

std::vector<NodeIndex> ForecastEnsemble::tick() {
  if (next_ == nullptr) return {};
  if (!next_->is_finished()) return next_->tick();
  if (next_->get_state() == pb::ScenarioRecord::DONE)
    current_ = std::move(next_);
  next_.reset();
  return {};
}

std::uint32_t ForecastEnsemble::choose_replication_count(
    const NodePool& pool) const {
  const bool is_demanded = context_.get_monotonic_time() < demand_end_time_;
  const Duration budget =
      std::max(kMinIdleBudget,
               static_cast<Duration>(pool.count_threads()) *
                   (is_demanded ? kDemandedThreadBudget : kIdleThreadBudget));
  const double count =
      static_cast<double>(budget) / static_cast<double>(run_event_count_ + 1) /
      context_.run_costs.estimate_event_duration(std::array{1.0});
  if (count >= kForecastReplicationCount) return kForecastReplicationCount;
  return is_demanded ? static_cast<std::uint32_t>(count) : 0;
}

bool ForecastEnsemble::start_runs(DispatchStage stage, NodePool& pool) {
  if (stage != DispatchStage::kIdle) return true;
  if (std::exchange(is_size_due_, false)) {
    const std::uint32_t count = choose_replication_count(pool);
    if (count > request_.replication_count()) {
      request_.set_replication_count(count);
      next_ = std::make_unique<ScenarioJob>(
          context_, baselines_, request_,
          is_worth_sharing(context_, baselines_, request_.horizon())
              ? BaselineMode::kRecorded
              : BaselineMode::kUnused);
    }
  }
  if (!needs_dispatch()) return true;
  next_->add_baseline_demand();
  while (needs_dispatch() &&
         2 * pool.list_idle_nodes().size() *
                 context_.executor.get_thread_count() >
             pool.count_threads() &&
         2 * next_->count_busy_workers() < pool.count_threads()) {
    using Outcome = ScenarioJob::StartOutcome;
    const Outcome outcome =
        next_->start_planned_run(pool, /*has_spare_nodes=*/false);
    if (outcome == Outcome::kStarted) continue;
    if (outcome == Outcome::kWaiting) break;
    const std::vector<NodeIndex> nodes =
        pool.allocate_nodes({1, 1}, 1, Sharing::kNever);
    if (nodes.empty()) break;
    next_->start_run(nodes);
  }
  return true;
}

void ForecastEnsemble::add_runs_to_pool(NodePool& pool,
                                        pb::RunPriority priority) const {
  if (next_ != nullptr) next_->add_runs_to_pool(pool, priority);
}

const ScenarioJob* ForecastEnsemble::request_result() {
  const Time now = context_.get_monotonic_time();
  is_size_due_ |=
      std::exchange(demand_end_time_, now + kForecastDemandDuration) <= now;
  const Time min_fork_time = std::min<Time>(
      request_.fork_time(), context_.twin.get_statistics().commit_point -
                                kMaxSupersededEnsembleAge +
                                context_.get_excess_commit_lag());
  if (current_ != nullptr &&
      current_->get_request().fork_time() < min_fork_time)
    current_.reset();
  return current_.get();
}

}  // namespace twinwarp
