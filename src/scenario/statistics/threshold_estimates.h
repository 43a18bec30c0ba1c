#pragma once

#include <array>
#include <optional>
#include <vector>

#include "plant/definition/definition.h"
#include "scenario/metrics.h"
#include "scenario/scenario.pb.h"
#include "scenario/statistics/statistics.h"

namespace twinwarp {

// For each of kPercentiles; absent if it is infinitely late.
using TimePercentiles = std::array<std::optional<Time>, kPercentiles.size()>;

// The runs that `times` lacks are infinitely late.
TimePercentiles estimate_time_percentiles(const std::vector<Time>& times,
                                          std::size_t run_count,
                                          Time fork_time);

struct ThresholdEstimate {
  plant::Threshold threshold;
  // Of a crossing until the end of the window.
  ProbabilityEstimate probability;
  TimePercentiles times;
};

// Estimates the thresholds of `request`, or else those of `definition`.
// Requires: `result` has a replication.
std::vector<ThresholdEstimate> estimate_thresholds(
    const plant::PlantDefinition& definition,
    const pb::ScenarioRequest& request, const pb::ScenarioResult& result);

}  // namespace twinwarp
