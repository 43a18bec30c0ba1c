#pragma once

#include <functional>
#include <optional>

#include "base/time.h"

namespace twinwarp {

// What the queries for one request of a client share.
struct RequestControl {
  // May make a system call.
  std::function<bool()> is_cancelled = [] { return false; };
  // One of its queries has succeeded. The others are not refused because of a
  // backlog, since that would waste the completed ones.
  bool is_admitted = false;
  // The running time of its first query.
  std::optional<Time> start_time;
};

}  // namespace twinwarp
