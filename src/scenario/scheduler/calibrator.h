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
  void detect_load_change();
  void record_timeout();

  ScenarioContext& context_;
  std::unique_ptr<RunMonitor> run_;
  // Of the next run in this pass.
  std::size_t max_worker_count_;
  Time next_start_time_;
  // The live twin's events per second on this node, when they last changed.
  double live_event_rate_ = 0;
  Duration load_check_interval_;
  Time load_check_time_;
  std::uint64_t checked_event_count_;
};

}  // namespace twinwarp
