#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

// SCHED_IDLE ranks a thread only within its scheduling group, so the kernel's
// network and disk threads wait for the end of its time slice unless it yields.
// Long loops therefore count their steps. See journal/what-if-duty.md.
namespace twinwarp {

inline constinit thread_local std::int64_t steps_until_yield =
    std::numeric_limits<std::int64_t>::max();

// After a thread's first call, count_work_steps repeats it about every 200 us.
void yield_core();

// A step takes about as long as an event, 200 ns.
inline void count_work_steps(std::size_t count = 1) {
  steps_until_yield -= static_cast<std::int64_t>(count);
  if (steps_until_yield <= 0) [[unlikely]] {
    yield_core();
  }
}

}  // namespace twinwarp
