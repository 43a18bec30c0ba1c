#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "absl/status/statusor.h"
#include "plant/model/definition.h"
#include "scenario/scenario.pb.h"

// The JSON form of scenarios, as docs/what-if.md describes it. Thread-safe.
namespace twinwarp {

// Returns a request that has passed validate_request.
absl::StatusOr<pb::ScenarioRequest> parse_scenario_request(
    const plant::PlantDefinition& plant, Time fork_time, std::string_view body);

// Returns the field "at" of such a body, or nothing for the commit point.
absl::StatusOr<std::optional<Time>> parse_fork_time(std::string_view body);

// Returns everything but the result.
nlohmann::json describe_scenario(const pb::ScenarioRecord& record);

}  // namespace twinwarp
