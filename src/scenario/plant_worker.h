#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "scenario/distributed_worker.h"
#include "scenario/run_program.h"
#include "scenario/timed_executor.h"

// The plant's side of a distributed run.
namespace twinwarp {

// Bounds what one worker keeps in order to undo events, with its event queue.
inline constexpr std::size_t kSpeculationBudgetBytes = std::size_t{32} << 20;
inline constexpr WorkerIndex kMaxGridExtent = 5;

DistributedRunPlan plan_plant_run(const RunInputs& inputs,
                                  WorkerIndex worker_count);

// Assigns consecutive LPs to each worker, with about equal object counts.
class LpAssignment {
 public:
  explicit LpAssignment(const PartitionedModel& model);

  // Returns the worker of each LP; every worker has at least one.
  // Requires: 1 <= worker_count <= the number of LPs.
  std::vector<WorkerIndex> assign_lps(WorkerIndex worker_count) const;

  const std::shared_ptr<const std::vector<LpIndex>>& share_object_lps() const {
    return object_lps_;
  }

 private:
  std::shared_ptr<const std::vector<LpIndex>> object_lps_;
  std::vector<std::size_t> lp_object_counts_;
};

struct PlantWorkerOptions {
  // Its start state holds the LPs of worker `self`.
  RunProgram program;
  std::shared_ptr<const std::vector<LpIndex>> object_lps;
  std::vector<WorkerIndex> lp_workers;
  WorkerIndex self = 0;
  NodeIndex node = 0;
  TimedExecutor::Total busy_duration;
};

// The results are serialized pb::RunResult messages.
std::shared_ptr<WorkerProgram> create_plant_worker(PlantWorkerOptions options);

}  // namespace twinwarp
