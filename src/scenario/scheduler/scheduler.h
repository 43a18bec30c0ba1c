#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "scenario/scheduler/calibrator.h"
#include "scenario/scheduler/ensemble.h"
#include "scenario/scheduler/forecaster.h"
#include "scenario/scheduler/fork_time_selector.h"
#include "scenario/scheduler/scenario_job.h"
#include "scenario/store/replicated_store.h"

namespace twinwarp {

// The limits that docs/what-if.md states.
inline constexpr std::size_t kMaxQueueLength = 256;
inline constexpr std::size_t kMaxQueueLengthPerPlanner = 64;

// Runs the unfinished scenarios and the forecast. It exists on the node that
// find_scheduler names. Two may exist briefly, which only duplicates work.
class Scheduler {
 public:
  Scheduler(ScenarioContext& context, ReplicatedStore& store,
            Duration forecast_horizon);

  void tick();
  // Every request may be repeated.
  void handle_request(const pb::ScenarioCommand& command,
                      Callback<pb::ScenarioRecord> reply);
  void handle_request(const pb::ScenarioListRequest& request,
                      const Callback<pb::ScenarioRecords>& reply);
  void handle_request(const pb::ForecastQuery& query,
                      Callback<pb::ForecastAnswer> reply);
  // Returns `request` with the fork time at which to submit it.
  void handle_request(const pb::ScenarioRequest& request,
                      Callback<pb::ScenarioRequest> reply);
  // Must succeed before each handle_request.
  absl::Status prepare_request();

  std::size_t count_unfinished_scenarios() const { return entries_.size(); }

 private:
  // A scenario stays here until its final record is durable.
  struct Entry {
    std::unique_ptr<ScenarioJob> job;
    // The value of start_count_ at the start of its latest run.
    std::uint64_t last_start = 0;
    // Replicated scenarios take turns, in increasing order of this.
    std::uint64_t turn = 0;
    std::size_t turn_run_count = 0;
    bool is_writing = false;
    // When it was added, or its progress was last saved.
    Time save_time = 0;
    std::vector<Callback<pb::ScenarioRecord>> cancellations;
  };
  struct PlannerLoad {
    std::size_t scenario_count = 0;
    std::size_t worker_count = 0;
    std::uint64_t last_start = 0;
  };
  struct TotalLoad {
    bool operator==(const TotalLoad&) const = default;

    std::size_t run_count = 0;
    std::size_t worker_count = 0;
  };
  using PlannerLoads = std::map<std::string, PlannerLoad>;

  void submit_scenario(const pb::ScenarioRequest& request,
                       Callback<pb::ScenarioRecord> done);
  absl::Status check_capacity(const pb::ScenarioRequest& request) const;
  void read_scenario(const pb::ScenarioRead& read,
                     Callback<pb::ScenarioRecord> done);
  void cancel_scenario(const std::string& id,
                       Callback<pb::ScenarioRecord> done);
  pb::ScenarioRecords list_scenarios(std::size_t limit,
                                     const std::string& before_id);
  static pb::ScenarioRecord copy_visible_record(
      const Entry& entry, pb::ScenarioRead::Detail detail);

  bool is_synchronized() const {
    return last_synchronization_time_ >= last_interruption_time_;
  }
  void detect_interruption();
  void drop_superseded_entries();
  void synchronize_store();
  void adopt_stored_scenarios();
  Entry& add_entry(const pb::ScenarioRecord& record);
  void save_progress(Entry& entry);
  void write_final_record(const std::string& id, Entry& entry);
  void suspect_nodes(const std::vector<NodeIndex>& nodes);

  NodePool create_pool(bool excludes_suspects) const;
  TotalLoad measure_total_load() const;
  PlannerLoads measure_planner_loads() const;
  NodePool create_loaded_pool(bool includes_background) const;
  BaselineMode choose_mode(const pb::ScenarioRequest& request) const;
  // Returns those that may start runs.
  std::vector<Entry*> list_admitted_entries();
  void record_start(Entry& entry, std::size_t thread_count);
  void start_forecast(NodePool& pool);
  Entry* choose_next_entry(const PlannerLoads& planners,
                           const std::set<const Entry*>& excluded_entries);
  std::size_t count_preemptible_threads(const ScenarioJob& job,
                                        const PlannerLoads& planners,
                                        std::size_t thread_count) const;
  ScenarioJob::StartOutcome start_next_run(ScenarioJob& job,
                                           const PlannerLoads& planners,
                                           NodePool& pool,
                                           bool has_spare_nodes);
  // Returns whether no run waits for more idle nodes.
  bool start_scenario_runs(NodePool& pool, bool has_spare_nodes);
  void start_runs();
  void update_baseline_demand();

  ScenarioContext& context_;
  ReplicatedStore& store_;
  BaselineDirectory baselines_;
  CacheInventory inventory_{context_, baselines_};
  LiveChangeMonitor live_changes_;
  ForkTimeSelector fork_time_selector_;
  Ensemble ensemble_;
  Forecaster forecaster_;
  Calibrator calibrator_;
  std::map<std::string, Entry> entries_;
  // The time until which each node gets no new run.
  std::map<NodeIndex, Time> suspicion_end_times_;
  std::uint64_t start_count_ = 0;
  std::uint64_t turn_count_ = 0;
  // When the last successful synchronization started.
  Time last_synchronization_time_ = kMinTime;
  Time next_synchronization_time_ = 0;
  Time last_interruption_time_ = 0;
  Time last_check_time_ = 0;
  Time next_adoption_time_ = 0;
  Time next_start_time_ = 0;
  TotalLoad last_total_load_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
