#include "query/query_share.h"

#include <algorithm>
#include <cmath>

namespace twinwarp {
namespace {

// Limits the effect of one long task.
constexpr Duration kMaxTickDelay = 10 * kMillisecond;
// This much accumulated deviation from the target changes the share by a factor
// of e.
constexpr Duration kShareTimeConstant = 50 * kMillisecond;

}  // namespace

void QueryShareController::record_tick_delay(Duration delay) {
  const Duration headroom =
      policy_.target_tick_delay - std::clamp<Duration>(delay, 0, kMaxTickDelay);
  share_ = std::clamp(
      share_ * std::exp(static_cast<double>(headroom) / kShareTimeConstant),
      policy_.min_share, policy_.max_share);
}

}  // namespace twinwarp
