#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "formats/format_options.h"
#include "formats/ignored_counts.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"

namespace twinwarp {

struct ReadingsFileOptions : FormatOptions {
  // The header of a CSV file that has none.
  std::vector<std::string> column_names;
  // If set, receives the error of each invalid value, and the others are read.
  // Otherwise the file fails with a list of these errors.
  std::function<void(const std::string& message)> handle_invalid_row;
};

// Each value of a file is in exactly one of the first four fields.
struct ReadingsFile {
  // In ReadingOrder.
  std::vector<Reading> readings;
  std::uint64_t duplicate_count = 0;
  std::uint64_t invalid_count = 0;
  // Also counts the rows and cells that hold no value.
  IgnoredCounts ignored;
  // See ContextMonitor.
  std::vector<std::string> warnings;
};

// Parses JSON Lines or a historian's CSV export, and checks its values against
// `plant`. Errors name the row.
absl::StatusOr<ReadingsFile> parse_plant_readings(
    std::string_view text, const plant::PlantDefinition& plant,
    const ReadingsFileOptions& options = {});

// Like parse_plant_readings; errors also name `path`.
absl::StatusOr<ReadingsFile> load_plant_readings(
    const std::filesystem::path& path, const plant::PlantDefinition& plant,
    const ReadingsFileOptions& options = {});

}  // namespace twinwarp
