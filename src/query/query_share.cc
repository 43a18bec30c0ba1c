#include "query/query_share.h"

#include <algorithm>
#include <cmath>

namespace twinwarp {
namespace {

// The share is steady at this mean delay. Queries alone stay below it up to a
// share of more than half.
constexpr Duration kTargetTickDelay = 500 * kMicrosecond;
// Limits the effect of one long task.
constexpr Duration kMaxTickDelay = 10 * kMillisecond;
// This much accumulated deviation from the target changes the share by a factor
// of e.
constexpr Duration kShareTimeConstant = 50 * kMillisecond;

}  // namespace

void QueryShareController::record_tick_delay(Duration delay) {
  const Duration headroom =
      kTargetTickDelay - std::clamp<Duration>(delay, 0, kMaxTickDelay);
  share_ = std::clamp(
      share_ * std::exp(static_cast<double>(headroom) / kShareTimeConstant),
      kMinQueryShare, kMaxQueryShare);
}

}  // namespace twinwarp
