#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "scenario/distributed_worker.h"
#include "scenario/run_program.h"

// The plant's side of a distributed run.
namespace twinwarp {

// Bounds what one worker keeps in order to undo events, with its event queue.
inline constexpr std::size_t kSpeculationBudgetBytes = std::size_t{32} << 20;

struct PlantWorkerOptions {
  // Its start state holds the LPs of worker `self`.
  RunProgram program;
  std::shared_ptr<const std::vector<LpIndex>> object_lps;
  std::vector<WorkerIndex> lp_workers;
  WorkerIndex self = 0;
};

// The results are serialized pb::RunResult messages.
std::shared_ptr<WorkerProgram> create_plant_worker(PlantWorkerOptions options);

}  // namespace twinwarp
