#pragma once

#include <nlohmann/json_fwd.hpp>

#include "scenario/scenario.pb.h"

namespace twinwarp {

// Returns the body of GET /v1/forecast/record. `forecasts` are finished, and
// newest first. Thread-safe.
nlohmann::json describe_forecast_record(const pb::ScenarioRecords& forecasts);

}  // namespace twinwarp
