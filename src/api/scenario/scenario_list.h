#pragma once

#include "api/api_context.h"
#include "http/http.h"
#include "scenario/scenario_service.h"

namespace twinwarp {

inline constexpr const char* kScenarioIdCharacters = "0123456789abcdef-";

// Answers GET /v1/scenarios, with the parameters limit, before and search.
absl::Status send_scenario_list(ApiContext& context, ScenarioService& scenarios,
                                const HttpRequest& request,
                                const Responder& responder);

}  // namespace twinwarp
