#pragma once

#include <optional>
#include <vector>

#include "plant/state/part_id.h"
#include "scenario/scenario.pb.h"
#include "scenario/statistics/threshold_estimates.h"

namespace twinwarp {

struct DueEstimate {
  bool is_late() const { return on_time && on_time->probability < 0.5; }

  plant::PartId id;
  Time due_time = 0;
  // Absent if a run ends before both the departure and the due time.
  std::optional<ProbabilityEstimate> on_time;
  TimePercentiles departure_times;
};

// Returns the orders that all of `runs` report, sorted by due time.
std::vector<DueEstimate> estimate_due_orders(
    const pb::ScenarioRequest& request,
    const google::protobuf::RepeatedPtrField<pb::RunOutcome>& runs);

// Keeps as many of the orders of `run` as a result of `request` can hold.
void limit_due_orders(const pb::ScenarioRequest& request, pb::RunOutcome& run);

}  // namespace twinwarp
