#pragma once

#include <cstdint>
#include <vector>

#include "scenario/baseline/baseline_directory.h"
#include "scenario/scheduler/live_inputs.h"

namespace twinwarp {

// Keeps recent baselines for the replications of the default seed: the first
// few at all times, and as many as planners ask for while they do. See
// journal/shared-baselines.md.
class Ensemble : public RunProducer {
 public:
  // Without a request, the baselines have `default_horizon`; 0 means none.
  Ensemble(ScenarioContext& context, BaselineDirectory& directory,
           const LiveChangeMonitor& live_changes, Duration default_horizon)
      : context_(context),
        directory_(directory),
        live_changes_(live_changes),
        default_horizon_(default_horizon) {}

  // Adapts the next baselines to `request`. With `is_recorded`, the request
  // records its own.
  void record_demand(const pb::ScenarioRequest& request, bool is_recorded);

  std::vector<NodeIndex> tick() override;
  bool needs_dispatch() const override;
  // Uses only idle nodes.
  bool start_runs(DispatchStage stage, NodePool& pool) override;
  // The directory has its runs.
  void add_runs_to_pool(NodePool& /*pool*/,
                        pb::RunPriority /*priority*/) const override {}

 private:
  bool is_demanded() const;
  void set_default_demand();
  Duration get_refresh_period() const;
  bool needs_recording(const BaselineReference& entry) const;
  bool is_refresh_due() const;
  std::size_t count_affordable_recordings(std::size_t thread_count) const;
  void replace_entries(std::size_t thread_count);
  void mark_hot_entries();
  void release_entries();

  ScenarioContext& context_;
  BaselineDirectory& directory_;
  const LiveChangeMonitor& live_changes_;
  const Duration default_horizon_;
  // The shape of the next baselines.
  pb::ScenarioRequest demand_;
  Time demand_end_time_ = kMinTime;
  Time last_refresh_time_ = 0;
  Time next_refresh_time_ = 0;
  Duration horizon_ = 0;
  Duration extension_ = 0;
  std::vector<BaselineReference> entries_;
};

}  // namespace twinwarp
