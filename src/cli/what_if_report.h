#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

// The text output of `twinwarp what-if`, from the responses of /v1/scenarios.
namespace twinwarp {

std::string format_what_if(const nlohmann::json& scenario);
std::string format_what_if_list(const nlohmann::json& list);

// Returns one line, which changes with every tenth of the progress.
std::string format_what_if_progress(const nlohmann::json& scenario);

}  // namespace twinwarp
