#pragma once

#include <nlohmann/json_fwd.hpp>

#include "absl/status/status.h"
#include "api/metrics.h"
#include "plant/definition/definition.h"
#include "scenario/scenario.pb.h"
#include "scenario/statistics/threshold_estimates.h"

namespace twinwarp {

// Takes the member "thresholds" of `body`.
absl::Status parse_request_thresholds(const plant::PlantDefinition& plant,
                                      const nlohmann::json& body,
                                      pb::ScenarioRequest& request);
nlohmann::json describe_threshold(const pb::ScenarioThreshold& threshold);
nlohmann::json describe_time_percentiles(const TimePercentiles& times);

// Sets description["thresholds"] if the request or the plant has any.
void add_threshold_estimates(const plant::PlantDefinition& plant,
                             const pb::ScenarioRequest& request,
                             const pb::ScenarioResult& result,
                             nlohmann::json& description);

// `forecast` is the rolling forecast of `plant`.
void write_threshold_metrics(const plant::PlantDefinition& plant,
                             const pb::ScenarioRecord& forecast,
                             MetricWriter& writer);

}  // namespace twinwarp
