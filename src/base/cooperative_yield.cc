#include "base/cooperative_yield.h"

#include <thread>

#include "base/system_clock.h"

namespace twinwarp {

void yield_core() {
  constexpr std::int64_t kStepsPerYield = 800;
  // After a longer yield the core is saturated. Frequent yields would then
  // forfeit the few time slices that an idle thread gets.
  constexpr Duration kSaturatedYieldDuration = 20 * kMillisecond;
  constexpr std::int64_t kStepsPerSaturatedYield = 40'000;
  const SystemClock clock;
  const Time start_time = clock.get_monotonic_time();
  std::this_thread::yield();
  steps_until_yield =
      clock.get_monotonic_time() - start_time > kSaturatedYieldDuration
          ? kStepsPerSaturatedYield
          : kStepsPerYield;
}

}  // namespace twinwarp
