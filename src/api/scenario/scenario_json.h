#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "absl/status/statusor.h"
#include "api/admin/sustainability.h"
#include "api/scenario/scenario_schedule.h"
#include "model/partitioned_model.h"
#include "plant/definition/definition.h"
#include "scenario/scenario.pb.h"

// The JSON form of scenarios, as docs/what-if.md describes it. Thread-safe.
namespace twinwarp {

// See ScenarioService::submit_scenario.
struct SubmissionId {
  std::string request_id;
  std::uint64_t attempt = 0;
};

struct ScenarioBody {
  // With null as its plant file.
  std::string request;
  // Empty if there is none.
  std::string plant_file;
  // The objects and sensors of a plant file that the request contains.
  std::size_t plant_entry_count = 0;
  // Absent for the commit point.
  std::optional<Time> fork_time;
  // The ID of the scenario whose plant file is to be used, or empty.
  std::string plant_scenario;
  // Whether it has "window" or "shift", or may get the default extension.
  bool needs_schedule = false;
  SubmissionId submission;
  // Limits the single values of its changes.
  std::size_t change_memory_bytes = SIZE_MAX;
};

// Fails with kResourceExhausted if the request is too large.
absl::StatusOr<ScenarioBody> split_scenario_body(std::string body);

// Returns a request that has passed validate_request. `plant` is the revision
// at `fork_time`, and `source` its stored form if `body` has a plant file.
// `live` then has the parameters at that time.
absl::StatusOr<pb::ScenarioRequest> parse_scenario_request(
    const plant::PlantDefinition& plant, const ModelSource& source,
    Time fork_time, const std::vector<ScheduleOverride>& overrides,
    const LiveParameters& live, const ScenarioBody& body);

// Returns everything but the result.
nlohmann::json describe_scenario(const pb::ScenarioRecord& record);

}  // namespace twinwarp
