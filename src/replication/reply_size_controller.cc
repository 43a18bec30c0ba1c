#include "replication/reply_size_controller.h"

#include <algorithm>
#include <utility>

namespace twinwarp {

void ReplySizeController::record_reply(Time now, NodeIndex source,
                                       Duration round_trip) {
  constexpr Duration kMinRepairGap = 10 * kSecond;
  // Eight requests are in flight, so a round trip changes the size by a
  // quarter.
  constexpr std::size_t kStepDivisor = 32;
  if (now - std::exchange(reply_time_, now) >= kMinRepairGap) {
    min_round_trips_.clear();
    reply_bytes_ = kMinBytes;
  }
  Duration& minimum =
      min_round_trips_.try_emplace(source, round_trip).first->second;
  minimum = std::min(minimum, round_trip);
  const std::size_t step = reply_bytes_ / kStepDivisor;
  reply_bytes_ = round_trip - minimum > kMaxQueueDelay
                     ? std::max(reply_bytes_ - step, kMinBytes)
                     : std::min(reply_bytes_ + step, kMaxBytes);
}

}  // namespace twinwarp
