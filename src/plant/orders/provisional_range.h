#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>

#include "plant/state/records.h"

namespace twinwarp::plant {

// Tells which parts of one source may be the body of a started order that no
// reader has sighted. That body is the one in the plant with the lowest serial
// number from Order::serial_number on.
class ProvisionalRangeFinder {
 public:
  // Takes each order of the source first.
  void add_order(const Order& order) {
    if (order.has_serial_number && order.is_sighted) {
      last_sighted_ = std::max(last_sighted_.value_or(0),
                               std::uint64_t{order.serial_number});
    }
  }

  // Returns nothing if `started` has no provisional part.
  std::optional<std::uint64_t> find_max_serial_number(
      const Order& started) const {
    if (!started.has_serial_number || started.is_sighted) return std::nullopt;
    // Readers have not reached this order, so its body is still ahead of them,
    // even if the twin has scrapped its part or given it an earlier body's ID.
    return last_sighted_ && *last_sighted_ < started.serial_number
               ? std::numeric_limits<std::uint64_t>::max()
               : std::uint64_t{started.serial_number};
  }

 private:
  std::optional<std::uint64_t> last_sighted_;
};

}  // namespace twinwarp::plant
