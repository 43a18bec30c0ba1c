#pragma once

#include <algorithm>
#include <cstddef>

#include "plant/orders/orders.h"

namespace twinwarp::plant {

// The live twin records a source's whole table for each body that starts. So a
// line that starts one in each `interval` sustains only this many orders.
inline std::size_t compute_sustainable_order_count(Duration interval) {
  constexpr Duration kRecordingTimePerOrder = 500;
  return std::clamp<std::size_t>(interval / kRecordingTimePerOrder,
                                 kMaxOrdersPerRequest, kMaxPlannedOrderCount);
}

}  // namespace twinwarp::plant
