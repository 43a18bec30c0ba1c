#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace twinwarp {

// The contribution of one or more workers to a wave of the asynchronous GVT
// algorithm (after Mattern, 1993). Reports merge in any order and grouping.
struct GvtReport {
  void merge(const GvtReport& other) {
    minimum_time = std::min(minimum_time, other.minimum_time);
    in_flight_count += other.in_flight_count;
  }

  // On the merged reports of all workers: returns a time such that every event
  // before it is final and every message sent before it has been received, or
  // nullopt if another wave is needed. Results may be lower than earlier ones.
  std::optional<Time> get_gvt() const {
    if (in_flight_count != 0) return std::nullopt;
    return minimum_time;
  }

  Time minimum_time = kMaxTime;
  // Sent minus received, over the messages that minimum_time does not cover.
  std::int64_t in_flight_count = 0;
};

}  // namespace twinwarp
