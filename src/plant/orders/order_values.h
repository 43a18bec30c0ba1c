#pragma once

// An order is logged as a reading of SOURCE:order, with the order's sequence
// number as Reading::sequence. Its value is "ID VARIANT COLOR", with an index
// or
// "-" for each attribute, or only "ID" for a cancellation.

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "kernel/reading.h"
#include "plant/state/records.h"

namespace twinwarp::plant {

inline constexpr std::size_t kMaxOrdersPerRequest = 10000;

struct OrderChange {
  PartId id;
  bool is_cancelled = false;
  std::uint32_t sequence = 0;
  std::uint8_t variant = kNoAttribute;
  std::uint8_t color = kNoAttribute;
};

// Leaves OrderChange::sequence at 0.
absl::StatusOr<OrderChange> parse_order_value(const PlantDefinition& plant,
                                              std::string_view text);

// Converts an array of {"id", "sequence", "variant"?, "color"?, "source"?} and
// {"id", "cancel": true, "source"?} to readings at `time`. An error names the
// order, the field and the value. `indexes` receives the index in `orders` of
// each reading.
absl::StatusOr<std::vector<Reading>> convert_orders(
    const PlantDefinition& plant, const nlohmann::json& orders, Time time,
    std::vector<std::uint32_t>* indexes = nullptr);

}  // namespace twinwarp::plant
