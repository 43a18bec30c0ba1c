#pragma once

#include "base/time.h"

namespace twinwarp {

inline constexpr double kMinQueryShare = 0.1;
inline constexpr double kMaxQueryShare = 0.8;

// Chooses the share of one core's time that each class of queries may use. It
// falls while the protocol thread's ticks are late, whether because of the
// queries, their packets or any other load. See journal/query-flow-control.md.
class QueryShareController {
 public:
  void record_tick_delay(Duration delay);

  double get_share() const { return share_; }

 private:
  double share_ = kMaxQueryShare;
};

}  // namespace twinwarp
