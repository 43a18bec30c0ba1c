#pragma once

#include <cstddef>
#include <map>

#include "base/time.h"
#include "transport/network.h"

namespace twinwarp {

// Sizes the replies of a repair so that they fill a link, but not the queue
// that commit shares with them. See journal/repair.md.
class ReplySizeController {
 public:
  static constexpr std::size_t kMinBytes = 8 << 10;
  // Reading or receiving this much takes about a millisecond.
  static constexpr std::size_t kMaxBytes = 512 << 10;
  static constexpr Duration kMaxQueueDelay = 10 * kMillisecond;

  std::size_t get_reply_bytes() const { return reply_bytes_; }
  // `round_trip` excludes the time for which `source` had the request.
  void record_reply(Time now, NodeIndex source, Duration round_trip);

 private:
  std::size_t reply_bytes_ = kMinBytes;
  // Of the current repair; a route may change between two.
  std::map<NodeIndex, Duration> min_round_trips_;
  Time reply_time_ = 0;
};

}  // namespace twinwarp
