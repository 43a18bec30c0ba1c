#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "scenario/scenario.pb.h"

// A valid what-if request in words. Thread-safe.
namespace twinwarp {

// Returns a string without its quotes, and any other value as JSON.
std::string format_change_value(const nlohmann::json& value);

// Returns its name, or else its changes in words.
std::string format_alternative(const pb::ScenarioAlternative& alternative);

// Returns {"title", "changes": [TEXT]}. The title is the name, or else what the
// request changes.
nlohmann::json describe_request_text(const pb::ScenarioRequest& request);

// Returns the changes, the target, the horizon and the replication count.
std::string format_question(const pb::ScenarioRequest& request);

}  // namespace twinwarp
