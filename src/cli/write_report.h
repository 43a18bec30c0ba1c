#pragma once

#include <nlohmann/json_fwd.hpp>

namespace twinwarp {

// Prints the result of WriteStatistics::convert_to_json, or a feed's report.
void print_write_report(const nlohmann::json& report, bool prints_json);

}  // namespace twinwarp
