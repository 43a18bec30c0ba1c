#pragma once

#include "plant/model/step.h"
#include "plant/model/tracking_hooks.h"

namespace twinwarp::plant {

// Discrepancies further apart than this belong to different series.
inline constexpr Duration kMaxSeriesGap = 30 * kMinute;

}  // namespace twinwarp::plant
