#pragma once

#include <cstddef>
#include <memory>

#include "scenario/scheduler/run_monitor.h"
#include "scenario/scheduler/scenario_queue.h"

namespace twinwarp {

// Measures short runs on all idle nodes, on a quarter of them, and so on down
// to one, so that RunCostModel knows worker counts that no scenario has used.
// It runs only while there is no scenario. See journal/engine-choice.md.
class Calibrator : public RunProducer {
 public:
  Calibrator(ScenarioContext& context, const ScenarioQueue& scenarios);

  std::vector<NodeIndex> tick() override;
  bool needs_dispatch() const override;
  bool start_runs(DispatchStage stage, NodePool& pool) override;
  // Its runs take no node from others.
  void add_runs_to_pool(NodePool& /*pool*/,
                        pb::RunPriority /*priority*/) const override {}

 private:
  void poll_run();
  void detect_load_change();
  void record_timeout();

  ScenarioContext& context_;
  const ScenarioQueue& scenarios_;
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
