#pragma once

#include "plant/state/step.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {

// Discrepancies further apart than this belong to different series.
inline constexpr Duration kMaxSeriesGap = 30 * kMinute;

}  // namespace twinwarp::plant
