#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "plant/definition/definition.h"
#include "scenario/metrics.h"
#include "scenario/scenario.pb.h"

// Read access to the result of a scenario. Thread-safe.
namespace twinwarp {

// A mean and its confidence interval, to the 7 digits that are stored.
struct Estimate {
  std::optional<double> mean;
  std::optional<double> low;
  std::optional<double> high;
  // Of single replications; see kPercentiles.
  std::array<std::optional<double>, kPercentiles.size()> percentiles;
};

// NaN stands for an absent value.
Estimate create_estimate(float mean, float half_width);

struct BottleneckEstimate {
  // Absent if no station was active.
  std::optional<ObjectIndex> object;
  double probability = 0;
  // See BottleneckEstimates.
  std::vector<ObjectIndex> candidates;
};

// Requires: the record has that part of a result.
pb::ScenarioResult decode_result(const pb::ScenarioRecord& record);
pb::AreaSeries decode_area_series(const pb::ScenarioRecord& record);

// False for a series, and for the results of format versions 1 and 2.
inline bool has_percentiles(const pb::KpiTable& table) {
  return !table.scenario().percentiles().empty();
}

// Returns no values for a row that the table lacks, as a record of format
// version 3 may.
// Requires: `view` is kScenarioView or the table has a baseline.
Estimate get_estimate(const pb::KpiTable& table, View view, std::size_t row,
                      std::size_t metric);
// Requires also: `view` is not kDifferenceView.
BottleneckEstimate get_bottleneck(const pb::KpiTable& table, View view,
                                  std::size_t row);

}  // namespace twinwarp
