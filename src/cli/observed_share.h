#pragma once

#include <nlohmann/json_fwd.hpp>

namespace twinwarp {

// Prints a warning to standard error if the interval of `report`, which has the
// form of GET /v1/kpis, was not wholly observed.
void print_unobserved_warning(const nlohmann::json& report);

}  // namespace twinwarp
