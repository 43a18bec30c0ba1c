#pragma once

#include "api/api_context.h"
#include "scenario/scenario_service.h"

namespace twinwarp {

// Adds /v1/scenarios and /v1/forecast, and lets speculative reads of future
// times answer from the forecast. Call it after all other routes were added.
void add_scenario_routes(ApiContext& context, ScenarioService& scenarios);

}  // namespace twinwarp
