#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "scenario/baseline/ensemble.h"
#include "scenario/forecast/forecaster.h"
#include "scenario/scheduler/calibrator.h"
#include "scenario/scheduler/scenario_job.h"

namespace twinwarp {

// Each of these holds its statistics in memory.
inline constexpr std::size_t kMaxStartedReplicatedCount = 16;

// Decides which run starts next, and on which nodes. See
// journal/replication-scheduling.md.
class RunDispatcher {
 public:
  RunDispatcher(ScenarioContext& context, BaselineDirectory& baselines,
                Ensemble& ensemble, Forecaster& forecaster)
      : context_(context),
        baselines_(baselines),
        ensemble_(ensemble),
        forecaster_(forecaster),
        calibrator_(context) {}

  // `job` must exist until remove_job.
  void add_job(ScenarioJob& job);
  void remove_job(const std::string& id) { entries_.erase(id); }

  void tick();

  // Keeps new runs off `nodes` for some seconds.
  void suspect_nodes(const std::vector<NodeIndex>& nodes);

  // Fails with kResourceExhausted unless the runs and the result fit a node.
  absl::Status check_memory(const pb::ScenarioRequest& request) const;
  BaselineMode choose_mode(const pb::ScenarioRequest& request) const;

 private:
  struct Entry {
    ScenarioJob* job = nullptr;
    // The value of start_count_ at the start of its latest run.
    std::uint64_t last_start = 0;
    // Replicated scenarios take turns, in increasing order of this.
    std::uint64_t turn = 0;
    std::size_t turn_run_count = 0;
    // See estimate_result_bytes.
    std::size_t result_bytes = 0;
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

  NodePool create_pool(bool excludes_suspects) const;
  TotalLoad measure_total_load() const;
  PlannerLoads measure_planner_loads() const;
  NodePool create_loaded_pool(bool includes_background) const;
  // Omits the background runs that a run on about `thread_count` threads may
  // suspend.
  NodePool create_preemption_pool(std::size_t thread_count) const;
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
  BaselineDirectory& baselines_;
  Ensemble& ensemble_;
  Forecaster& forecaster_;
  Calibrator calibrator_;
  std::map<std::string, Entry> entries_;
  // The time until which each node gets no new run.
  std::map<NodeIndex, Time> suspicion_end_times_;
  std::uint64_t start_count_ = 0;
  std::uint64_t turn_count_ = 0;
  Time next_start_time_ = 0;
  TotalLoad last_total_load_;
};

}  // namespace twinwarp
