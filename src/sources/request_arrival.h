#pragma once

#include <cstdint>

#include "base/time.h"

namespace twinwarp {

// What a node knew when a source's request arrived.
struct RequestArrival {
  std::uint64_t epoch = 0;
  std::uint64_t source_version = 0;
  // A lower bound in the cluster's time, or kMinTime.
  Time time = kMinTime;
  Time running_time = 0;
};

}  // namespace twinwarp
