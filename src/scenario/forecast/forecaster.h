#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "scenario/forecast/forecast_ensemble.h"
#include "scenario/request.h"
#include "scenario/scheduler/live_inputs.h"
#include "scenario/scheduler/pool_builder.h"
#include "scenario/scheduler/scenario_job.h"
#include "scenario/scheduler/scenario_queue.h"

namespace twinwarp {

// Keeps a recent run of the unchanged plant from the commit point. Its workers
// keep checkpoints, from which they compute the state at the time of a query.
// See journal/rolling-forecast.md.
class Forecaster : public RunProducer {
 public:
  // A horizon of 0 disables the forecast.
  Forecaster(ScenarioContext& context, BaselineDirectory& baselines,
             LiveChangeMonitor& live_changes, ForecastEnsemble& ensemble,
             const PoolBuilder& pool_builder, const ScenarioQueue& scenarios,
             Duration horizon);

  std::vector<NodeIndex> tick() override;
  bool needs_dispatch() const override {
    return next_ != nullptr && next_->can_start_run();
  }
  bool start_runs(DispatchStage stage, NodePool& pool) override;
  void add_runs_to_pool(NodePool& pool,
                        pb::RunPriority priority) const override;

  absl::StatusOr<pb::ScenarioRecord> read_record(
      pb::ScenarioRead::Detail detail, bool uses_ensemble = true);
  void query_forecast(const pb::ForecastQuery& query,
                      Callback<pb::ForecastAnswer> done);

 private:
  struct Query {
    pb::ForecastQuery query;
    // Null between a pending answer and the repetition of the query.
    Callback<pb::ForecastAnswer> done;
    // Keeps the checkpoints while a newer forecast replaces this one.
    std::shared_ptr<ScenarioJob> forecast;
    std::unique_ptr<RunMonitor> run;
    Time deadline = 0;
    // When the query or its last repetition arrived.
    Time poll_time = 0;
  };

  // Keeps a forecast for the further queries of the requests that have read it.
  struct Lease {
    std::shared_ptr<ScenarioJob> forecast;
    Time expiry_time = 0;
    // Bounds expiry_time once the forecast is replaced.
    Time max_expiry_time = kMaxTime;
  };

  // Starts the next forecast if it is due and `pool` has nodes for it.
  // It exceeds `max_worker_count` only if its memory requires that.
  void start_run(NodePool& pool, Sharing sharing,
                 std::size_t max_worker_count = kMaxWorkerCount);
  absl::Status check_availability() const;
  void refresh_forecast();
  void renew_lease(const std::shared_ptr<ScenarioJob>& forecast);
  void expire_leases();
  // Also erases the queries that were not repeated after such an answer.
  void send_pending_answers();
  // Returns whether the query has been answered.
  bool advance_query(Query& query);

  ScenarioContext& context_;
  BaselineDirectory& baselines_;
  LiveChangeMonitor& live_changes_;
  ForecastEnsemble& ensemble_;
  const PoolBuilder& pool_builder_;
  const ScenarioQueue& scenarios_;
  const Duration horizon_;
  std::shared_ptr<ScenarioJob> current_;
  std::shared_ptr<ScenarioJob> next_;
  // By fork time.
  std::map<Time, Lease> leases_;
  // The number of forecasts that fit the checkpoint budget.
  std::size_t max_forecast_count_ = 2;
  // The time that the computation of current_ took.
  Duration run_duration_ = 0;
  Time next_start_time_ = 0;
  Time refresh_time_ = 0;
  // The earliest refresh after a live change.
  Time min_refresh_time_ = 0;
  // The earliest refresh while runs of scenarios wait.
  Time yield_end_time_ = 0;
  absl::Status last_error_;
  std::list<Query> queries_;
};

// For each answer of the scheduler, which may be a pending one. A query
// simulates a part of the forecast again, so it also gets twice the time that
// the forecast took.
inline constexpr Duration kForecastQueryTimeout = 10 * kSecond;

}  // namespace twinwarp
