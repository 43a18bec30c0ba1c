#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "scenario/scheduler/pool_builder.h"
#include "scenario/scheduler/scenario_job.h"

namespace twinwarp {

// Bounds the scheduler's time for aggregation and for the choice of a run.
inline constexpr std::size_t kMaxStartedReplicatedCount = 32;

// Divides the nodes among the unfinished scenarios. See
// journal/replication-scheduling.md.
class ScenarioQueue : public RunProducer {
 public:
  ScenarioQueue(ScenarioContext& context, BaselineDirectory& baselines,
                const PoolBuilder& pool_builder)
      : context_(context), baselines_(baselines), pool_builder_(pool_builder) {}

  // `job` must exist until remove_job.
  void add_job(ScenarioJob& job);
  void remove_job(const std::string& id) { entries_.erase(id); }
  bool is_empty() const { return entries_.empty(); }
  bool has_pending_runs() const;

  std::vector<NodeIndex> tick() override;
  bool needs_dispatch() const override { return !is_empty(); }
  bool start_runs(DispatchStage stage, NodePool& pool) override;
  void add_runs_to_pool(NodePool& pool,
                        pb::RunPriority priority) const override;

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
  // What a long run gets however small its share is.
  struct Reservation {
    std::size_t worker_count = 0;
    // Whether it waits for other runs to free that many nodes.
    bool is_awaited = false;
  };
  using PlannerLoads = std::map<std::string, PlannerLoad>;

  PlannerLoads measure_planner_loads() const;
  // Returns those that may start runs.
  std::vector<Entry*> list_admitted_entries();
  void record_start(Entry& entry, std::size_t thread_count);
  Entry* choose_next_entry(const PlannerLoads& planners,
                           const std::set<const Entry*>& excluded_entries);
  std::size_t count_preemptible_threads(const ScenarioJob& job,
                                        const PlannerLoads& planners,
                                        std::size_t thread_count) const;
  Reservation choose_reservation(const ScenarioJob& job,
                                 WorkerRange range) const;
  // Fails `job` unless it fits once all nodes have returned.
  void fail_outgrown_job(ScenarioJob& job) const;
  ScenarioJob::StartOutcome start_next_run(ScenarioJob& job,
                                           const PlannerLoads& planners,
                                           NodePool& pool,
                                           bool has_spare_nodes);
  // Returns whether no run waits for more idle nodes.
  bool start_scenario_runs(NodePool& pool, bool has_spare_nodes);
  void update_baseline_demand();

  ScenarioContext& context_;
  BaselineDirectory& baselines_;
  const PoolBuilder& pool_builder_;
  std::map<std::string, Entry> entries_;
  // Of the shortest run that waits for its reserved workers in this dispatch.
  Duration min_waiting_horizon_ = kMaxTime;
  std::uint64_t start_count_ = 0;
  std::uint64_t turn_count_ = 0;
};

}  // namespace twinwarp
