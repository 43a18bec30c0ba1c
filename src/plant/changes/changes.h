#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "absl/status/statusor.h"
#include "kernel/snapshot.h"
#include "plant/definition/definition.h"
#include "plant/model/plant_model.h"

namespace twinwarp::plant {

// Converts a JSON array of changes to readings of implicit sensors at
// fork_time + 1 ns + "after", sorted by ReadingOrder. A change selects objects
// with "object", or with "area" and/or "type", and has "stop_for" and/or "set".
// {"watch": BODY_ID} records when that body leaves; see list_departures.
// {"orders": [...]} changes the planned orders; see convert_orders.
// "remove" takes an object or a sensor out of service.
// {"part": ID, ...} requires Mode::kLive; see convert_part_change.
// An error names the index of the change, the field and the value.
// `indexes` receives the index in `changes` of each reading.
absl::StatusOr<std::vector<Reading>> convert_changes(
    const PlantDefinition& definition, const nlohmann::json& changes,
    Time fork_time, std::vector<std::uint32_t>* indexes = nullptr,
    Mode mode = Mode::kForecast);

// Returns the size of the result of convert_changes, or part of it if that
// fails, with the memory of one change. Ignores each change's "at".
std::size_t count_change_values(const PlantDefinition& definition,
                                const nlohmann::json& changes,
                                Mode mode = Mode::kForecast);

// Returns the readings, at snapshot.time + 1 ns, that every Mode::kForecast run
// from a live `snapshot` needs, a baseline too: they sample the next failures
// and the end of current faults, and set the thresholds of the plant file.
// `snapshot` may hold any subset of the objects. The identities differ from
// those of convert_changes. Without `uses_estimates`, the forecast keeps the
// modeled parameters.
std::vector<Reading> create_fork_readings(const PlantDefinition& definition,
                                          const Snapshot& snapshot,
                                          bool uses_estimates = true);

}  // namespace twinwarp::plant
