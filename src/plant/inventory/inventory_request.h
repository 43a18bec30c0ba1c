#pragma once

// Converts inventories and manual corrections to readings of implicit sensors.

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// The readings precede the time of their request by this much, so that their
// census is complete at that time.
inline constexpr Duration kCorrectionLeadTime = kMicrosecond;

inline constexpr std::size_t kMaxInventoryRowCount = 200000;

struct InventoryRow {
  // Names the row in an error.
  std::string label;
  std::string object;
  // Empty in the row of an object without bodies.
  std::optional<std::string> id;
};

// `objects` maps names to arrays of IDs.
absl::StatusOr<std::vector<InventoryRow>> list_inventory_rows(
    const nlohmann::json& objects);

struct InventoryReadings {
  // Sorted by ReadingOrder.
  std::vector<Reading> readings;
  // The index of each reading's row.
  std::vector<std::uint32_t> indexes;
};

// The first row of an object is nearest its exit.
absl::StatusOr<InventoryReadings> convert_inventory(
    const PlantDefinition& plant, std::span<const InventoryRow> rows, Time time,
    const std::function<std::uint32_t(ObjectIndex)>& get_capacity);

// Converts {"part": ID, "remove": true} or {"part": ID, "move_to": NAME}.
absl::StatusOr<Reading> convert_part_change(const PlantDefinition& plant,
                                            const nlohmann::json& change,
                                            Time time, std::uint32_t sequence);

}  // namespace twinwarp::plant
