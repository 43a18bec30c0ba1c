#pragma once

#include <cstddef>

#include "absl/status/statusor.h"
#include "flow/overload_error.h"
#include "flow/quota.h"

namespace twinwarp {

// For the orders, and for the inventories, that a node has not converted yet.
inline constexpr std::size_t kMaxPendingTableBytes = 64 << 20;

// The request keeps the result until its conversion, also if its client leaves.
inline absl::StatusOr<Quota::Reservation> reserve_table_memory(
    Quota& quota, std::size_t bytes) {
  if (Quota::Reservation reservation = quota.reserve_amount(bytes))
    return reservation;
  return create_overload_error("this node is converting other large tables");
}

}  // namespace twinwarp
