#pragma once

#include <cstdint>
#include <vector>

#include "scenario/baseline/baseline_directory.h"

namespace twinwarp {

// Keeps recent baselines for the replications of the default seed, while
// planners use that seed. See journal/shared-baselines.md.
class Ensemble {
 public:
  Ensemble(ScenarioContext& context, BaselineDirectory& directory)
      : context_(context), directory_(directory) {}

  // Adapts the next baselines to `request`. With `is_recorded`, the request
  // records its own.
  void record_demand(const pb::ScenarioRequest& request, bool is_recorded);

  // Baselines that start before `min_fork_time` are obsolete.
  void tick(Time min_fork_time);
  bool can_start_run() const;
  // Uses only idle nodes.
  void start_runs(NodePool& pool);

 private:
  Duration get_refresh_period() const;
  bool needs_recording(const BaselineReference& entry) const;
  bool is_refresh_due() const;
  void replace_entries(std::size_t thread_count);

  ScenarioContext& context_;
  BaselineDirectory& directory_;
  // The shape of the next baselines.
  pb::ScenarioRequest demand_;
  Time demand_end_time_ = kMinTime;
  Time min_fork_time_ = kMinTime;
  Time last_refresh_time_ = 0;
  Time next_refresh_time_ = 0;
  Duration horizon_ = 0;
  Duration extension_ = 0;
  std::vector<BaselineReference> entries_;
};

}  // namespace twinwarp
