#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string_view>

#include "absl/status/statusor.h"

namespace twinwarp {

// Converts a table of orders to the array that plant::convert_orders takes.
// It may have other columns if it has both attributes. Fails above `max_count`
// orders.
absl::StatusOr<nlohmann::json> parse_order_csv(
    std::string_view text, std::size_t max_count = SIZE_MAX);

}  // namespace twinwarp
