#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "kernel/reading.h"

namespace twinwarp {

// Returns the index of the sensor `name`, or nothing if there is none.
using SensorResolver =
    std::function<std::optional<SensorIndex>(std::string_view name)>;

// Parses JSON Lines as GET /v1/readings exports them. The result is in
// ReadingOrder and has no duplicates. An invalid line, an unknown sensor or two
// values for one identity is an error that names the line.
absl::StatusOr<std::vector<Reading>> parse_readings_json_lines(
    std::string_view text, const SensorResolver& resolve_sensor);

// Reads a file of readings. The result is as for parse_readings_json_lines.
absl::StatusOr<std::vector<Reading>> load_readings(
    const std::filesystem::path& path, const SensorResolver& resolve_sensor);

}  // namespace twinwarp
