#pragma once

#include <array>
#include <optional>
#include <vector>

#include "plant/definition/definition.h"
#include "scenario/metrics.h"
#include "scenario/scenario.pb.h"
#include "scenario/statistics/statistics.h"

namespace twinwarp {

struct ThresholdEstimate {
  plant::Threshold threshold;
  // Of a crossing until the end of the window.
  ProbabilityEstimate probability;
  // For each of kPercentiles. A run without a crossing is infinitely late.
  std::array<std::optional<Time>, kPercentiles.size()> times;
};

// Estimates the thresholds of `request`, or else those of `definition`.
// Requires: `result` has a replication.
std::vector<ThresholdEstimate> estimate_thresholds(
    const plant::PlantDefinition& definition,
    const pb::ScenarioRequest& request, const pb::ScenarioResult& result);

}  // namespace twinwarp
