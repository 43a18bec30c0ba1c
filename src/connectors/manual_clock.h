#pragma once

#include "base/clock.h"

namespace twinwarp {

// For the tests of the connectors.
class ManualClock : public Clock {
 public:
  Time get_wall_time() const override { return now + wall_offset; }
  Time get_monotonic_time() const override { return now; }

  Time now = kHour;
  Duration wall_offset = 0;
};

}  // namespace twinwarp
