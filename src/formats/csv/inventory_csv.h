#pragma once

#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "plant/inventory/inventory_request.h"

namespace twinwarp {

// Reads a table with the columns object and id, and sorts it by its column
// position if it has one.
absl::StatusOr<std::vector<plant::InventoryRow>> parse_inventory_csv(
    std::string_view text);

}  // namespace twinwarp
