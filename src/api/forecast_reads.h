#pragma once

#include "api/api_context.h"
#include "scenario/scenario_service.h"

namespace twinwarp {

// Lets speculative reads of future times answer from the rolling forecast.
void enable_forecast_reads(ApiContext& context, ScenarioService& scenarios);

}  // namespace twinwarp
