#pragma once

#include <string>
#include <utility>

#include "base/time.h"
#include "cluster/control.pb.h"

namespace twinwarp {

// The source and the watermark of a pb::SourceLoss.
using LossId = std::pair<std::string, Time>;

inline LossId get_loss_id(const pb::SourceLoss& loss) {
  return {loss.source(), loss.watermark()};
}

// Whether the primaries log `loss` in a wave with `close_time`. A close is
// ahead of the other holders' watermarks, so they can take over its sensors
// until its time is closed.
inline bool is_loss_due(const pb::SourceLoss& loss, Time close_time) {
  return !loss.is_close() || loss.watermark() < close_time;
}

}  // namespace twinwarp
