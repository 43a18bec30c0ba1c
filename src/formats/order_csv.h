#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

#include "absl/status/statusor.h"

namespace twinwarp {

// Converts a table of orders to the array that plant::convert_orders takes.
// It may have other columns if it has both attributes.
absl::StatusOr<nlohmann::json> parse_order_csv(std::string_view text);

}  // namespace twinwarp
