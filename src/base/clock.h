#pragma once

#include "base/time.h"

namespace twinwarp {

// The only source of time for protocol code.
class Clock {
 public:
  virtual ~Clock() = default;

  // May be wrong, and may step in either direction.
  virtual Time get_wall_time() const = 0;

  // Positive and never decreasing; comparable only within one process.
  virtual Time get_monotonic_time() const = 0;

  // The CPU time that the calling thread has used. May make a system call.
  virtual Duration get_cpu_time() const { return 0; }
};

}  // namespace twinwarp
