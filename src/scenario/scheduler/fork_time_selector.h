#pragma once

#include <cstdint>
#include <map>

#include "base/lifetime.h"
#include "scenario/baseline/baseline_plan.h"
#include "scenario/scheduler/live_inputs.h"

namespace twinwarp {

// Moves a request to the fork time of recent baselines, unless the plant has
// changed since in a way that concerns the request.
class ForkTimeSelector {
 public:
  ForkTimeSelector(const ScenarioContext& context, BaselineDirectory& directory,
                   LiveChangeMonitor& live_changes)
      : context_(context), directory_(directory), live_changes_(live_changes) {}

  void tick();

  // Returns the request to submit, which is unchanged if a check fails or times
  // out.
  void select_fork_time(const pb::ScenarioRequest& request, BaselineMode mode,
                        Callback<pb::ScenarioRequest> done);

 private:
  struct Selection {
    pb::ScenarioRequest request;
    BaselineMode mode = BaselineMode::kUnused;
    Callback<pb::ScenarioRequest> done;
    Time deadline = 0;
    // `request` at the shared fork time.
    std::optional<pb::ScenarioRequest> moved_request;
    // One check for live changes and one for faults.
    int pending_check_count = 2;
  };

  std::optional<pb::ScenarioRequest> move_to_shared_fork(
      const pb::ScenarioRequest& request, BaselineMode mode) const;
  void record_check(std::uint64_t selection_id, bool has_passed);

  const ScenarioContext& context_;
  BaselineDirectory& directory_;
  LiveChangeMonitor& live_changes_;
  // In the order of their deadlines.
  std::map<std::uint64_t, Selection> selections_;
  std::uint64_t last_selection_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinwarp
