#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "scenario/baseline/baseline_plan.h"
#include "scenario/baseline/cache_inventory.h"
#include "scenario/scheduler/node_pool.h"
#include "scenario/scheduler/run_attempts.h"
#include "scenario/statistics/result_collector.h"

namespace twinwarp {

// The runs of one unfinished scenario or forecast, and its record so far.
// Callbacks only note what happened; tick acts on it.
class ScenarioJob {
 public:
  enum class StartOutcome : std::uint8_t { kStarted, kWaiting, kNeedsNodes };

  ScenarioJob(ScenarioContext& context, BaselineDirectory& baselines,
              pb::ScenarioRequest request, BaselineMode baseline_mode);
  ~ScenarioJob();

  // Continues after the saved replications of `record`. Must be the first call.
  void restore_progress(const pb::ScenarioRecord& record);
  // Reports the result of `previous`, whose repetition this job is, until it
  // has all replications itself.
  void inherit_result(const ScenarioJob& previous);
  // Present once all runs are complete, if the job must be replaced by one for
  // this request, which has a longer extension or is the next stage.
  const std::optional<pb::ScenarioRequest>& get_repetition() const {
    return repetition_;
  }
  // Takes the results that nodes have cached or are computing for an earlier
  // scheduler.
  // See pb::ScenarioRecord for `reported_replication_end`.
  void recover_results(const ResultLocations& locations,
                       std::uint32_t reported_replication_end);
  // A run that outgrows the memory of its nodes then starts again on twice as
  // many, unless the request fixes their number.
  void allow_more_workers() { allows_more_workers_ = true; }
  // Makes the next aggregation create a record with saved replications.
  void request_progress_record() { is_progress_requested_ = true; }
  std::optional<pb::ScenarioRecord> take_progress_record() {
    return std::exchange(progress_record_, std::nullopt);
  }
  std::size_t estimate_progress_bytes() const;

  // Returns the suspected node of each attempt that has failed.
  std::vector<NodeIndex> tick();

  // Ignores those that a precision will probably not need.
  bool has_pending_runs() const;
  bool can_start_run() const;
  // Starts the first run or recording that the baseline plan can place on an
  // idle node of `pool`. After kNeedsNodes, the caller may call start_run.
  StartOutcome start_planned_run(NodePool& pool, bool has_spare_nodes);
  // Whether fewer than kFirstReplicationCount have started.
  bool lacks_first_replications() const;
  // Starts a run that start_planned_run keeps waiting for a busy node, on an
  // idle node of `early_pool`, where it may suspend another.
  StartOutcome start_early_run(NodePool& pool, const NodePool& early_pool);
  // For the run that start_run would start.
  absl::StatusOr<WorkerRange> get_next_worker_range(const NodePool& pool) const;
  bool has_outgrown_memory() const {
    return raised_worker_counts_.contains(next_run_index_);
  }
  // A run with checkpoints stays on its nodes; see find_retained_run.
  void start_run(const std::vector<NodeIndex>& nodes,
                 std::uint32_t checkpoint_stride = 0);

  // Adds the pending runs to the demand for their baselines.
  void add_baseline_demand();
  // Starts a second attempt at each run that would end sooner on idle nodes of
  // `pool`. The first result counts.
  void start_backup_runs(NodePool& pool);

  // Aborts the runs and keeps the result so far. A job that is recovering the
  // results of an earlier scheduler finishes in a later tick.
  void cancel_job();
  void fail_job(pb::FailureCause cause, std::string error);

  // See RunProducer.
  void add_runs_to_pool(NodePool& pool, pb::RunPriority priority) const;
  std::size_t count_busy_workers() const;
  // 0 without a run in progress.
  Duration get_max_run_age() const;
  // Whether the next run belongs to the first replication.
  bool is_first_replication_next() const;
  std::size_t count_incomplete_runs() const {
    return pending_runs_.size() + runs_.size();
  }

  const pb::ScenarioRequest& get_request() const { return record_.request(); }
  std::size_t get_change_value_count() const {
    return get_request().change_value_count();
  }
  pb::ScenarioRecord::State get_state() const { return record_.state(); }
  bool is_finished() const {
    return get_state() != pb::ScenarioRecord::UNFINISHED;
  }
  // Its runs on one node yield to the runs of other jobs.
  bool is_replicated() const { return get_request().replication_count() > 1; }
  bool is_started() const { return record_.is_started(); }
  pb::ScenarioRecord copy_record(pb::ScenarioRead::Detail detail) const;
  // The result has no replication from this index on.
  std::uint32_t get_replication_end() const;

  // Returns the completed run that holds a forecast's checkpoints, or null.
  const RunMonitor* find_retained_run() const { return retained_run_.get(); }

 private:
  // Does nothing if the job is finished.
  void finish_job(pb::ScenarioRecord::State state, std::string error = {});
  void extend_cancellation_deadline();
  void abort_runs_from(std::uint32_t first_run_index);
  // With a precision, only those before the first missing one.
  std::size_t count_aggregated_replications() const;
  bool is_in_window(std::uint32_t run_index) const;
  // Starts a backup if the run is in progress.
  void launch_run(std::uint32_t run_index, const std::vector<NodeIndex>& nodes,
                  pb::RunSpecification specification);
  void launch_step(std::uint32_t run_index, const BaselinePlan::Step& step,
                   NodePool& pool);
  pb::RunPriority choose_priority(
      std::uint32_t run_index, const pb::RunSpecification& specification) const;
  void start_full_backup_run(std::uint32_t run_index,
                             Duration remaining_duration,
                             std::size_t worker_count, NodePool& pool);
  std::string get_result_key(std::uint32_t run_index) const;
  void fetch_cached_results();
  void take_shared_results();
  void add_result(std::uint32_t run_index, SharedResult result);
  void complete_run(std::uint32_t run_index, std::unique_ptr<RunMonitor> run);
  void retry_run(std::uint32_t run_index, const pb::RunFailure& failure);
  ResultCollector::Replications take_complete_replications();
  void submit_aggregation();
  void aggregate_replications(const SharedDefinition& definition,
                              ResultCollector::Replications replications);
  void complete_aggregation(ResultCollector::Update& update,
                            std::size_t object_count);
  void complete_repetition(const ResultCollector::Update& update,
                           std::size_t object_count);
  void update_progress();
  // Returns whether the permanently failed run gets another attempt.
  bool raise_worker_count(std::uint32_t run_index,
                          const RunMonitor& failed_run);
  void delay_after_losses(std::uint32_t run_index,
                          const RunMonitor& failed_run);

  ScenarioContext& context_;
  BaselineDirectory& baselines_;
  BaselinePlan baseline_plan_;
  Time start_time_;
  // Without its large fields, which most reads do not need.
  pb::ScenarioRecord record_;
  std::string result_;
  std::string area_series_;
  // The request of those two, while they are inherited.
  std::optional<pb::ScenarioRequest> inherited_request_;
  std::optional<pb::ScenarioRequest> repetition_;
  // By the index of the run.
  std::set<std::uint32_t> pending_runs_;
  std::map<std::uint32_t, RunAttempts> runs_;
  std::map<std::uint32_t, SharedResult> results_;
  // The runs of an earlier scheduler, until the attempt to fetch one has ended.
  std::map<std::uint32_t, ResultLocation> cached_runs_;
  // An earlier scheduler may have reported the runs before this index.
  std::uint32_t recovered_run_end_ = 0;
  // Set by cancel_job: when the recovery of those runs is abandoned.
  std::optional<Time> cancellation_deadline_;
  // The pending run that start_run starts.
  std::uint32_t next_run_index_ = 0;
  std::unique_ptr<RunMonitor> retained_run_;
  // By run: the suspected node of each failed attempt, and its incarnation.
  std::map<std::uint32_t, std::set<std::pair<NodeIndex, std::uint64_t>>>
      failed_workers_;
  bool allows_more_workers_ = false;
  // By run, for those that have outgrown the memory of fewer nodes.
  std::map<std::uint32_t, std::size_t> raised_worker_counts_;
  Time retry_time_ = 0;
  Duration stall_timeout_;
  // See RunMonitor. It doubles with each attempt that it ends.
  Duration block_timeout_;
  // Of the largest result of a run so far.
  std::size_t max_result_bytes_ = 1;
  // No run from this index on starts yet; see ResultCollector::Update.
  std::uint32_t needed_run_end_;
  // The collector has the runs before this index, and early_replications_.
  std::uint32_t aggregated_run_count_ = 0;
  std::set<std::uint32_t> early_replications_;
  // Belongs to the executor while is_aggregating_.
  std::shared_ptr<ResultCollector> collector_;
  bool is_aggregating_ = false;
  Time next_aggregation_time_ = 0;
  bool is_progress_requested_ = false;
  std::optional<pb::ScenarioRecord> progress_record_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
