#pragma once

#include <cstddef>
#include <memory>

#include "scenario/scheduler/node_pool.h"
#include "scenario/scheduler/run_monitor.h"

namespace twinwarp {

// Measures short runs on all idle nodes, on a quarter of them, and so on down
// to one, so that RunCostModel knows worker counts that no scenario has used.
// It runs only while there is no scenario. See journal/engine-choice.md.
class Calibrator {
 public:
  explicit Calibrator(ScenarioContext& context);

  void tick(bool has_scenarios);
  bool can_start_run() const;
  void start_run(const NodePool& pool);

 private:
  void record_timeout();

  ScenarioContext& context_;
  std::unique_ptr<RunMonitor> run_;
  // Of the next run in this pass.
  std::size_t max_worker_count_;
  Time next_start_time_;
};

}  // namespace twinwarp
