#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "model/plant_version.h"
#include "plant/definition/clock_time.h"
#include "scenario/scenario.pb.h"

// The calendar and overtime in effect at the start of a what-if. Thread-safe.
namespace twinwarp {

// The parameters of an object after live changes. Trivially copyable.
struct ScheduleOverride {
  ObjectIndex object = 0;
  std::uint32_t calendar = plant::kNoIndex;
  Duration overtime = 0;
};

// Returns those that differ from the plant file.
std::vector<ScheduleOverride> list_schedule_overrides(
    const PlantVersion& version, const Snapshot& snapshot);

// Applies to `plant` its `overrides`, then the edit to `simulated`, then those
// of a request's `changes` that take effect at once. Ignores invalid changes.
// The result refers to `simulated`, which may be `plant`.
plant::Schedule resolve_main_schedule(
    const plant::PlantDefinition& plant,
    const std::vector<ScheduleOverride>& overrides,
    const plant::PlantDefinition& simulated, const nlohmann::json& changes);

// Extends the window of `request`, which is the shift `shift_name`, to include
// that shift under the schedule of each alternative, if the two overlap.
void extend_shift_window(const plant::PlantDefinition& plant,
                         const std::vector<ScheduleOverride>& overrides,
                         const plant::PlantDefinition& simulated,
                         std::string_view shift_name,
                         pb::ScenarioRequest& request);

}  // namespace twinwarp
