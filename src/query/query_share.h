#pragma once

#include "base/time.h"

namespace twinwarp {

inline constexpr double kMinQueryShare = 0.1;
inline constexpr double kMaxQueryShare = 0.8;

struct QuerySharePolicy {
  // The share is steady at this mean delay of ticks.
  Duration target_tick_delay = 500 * kMicrosecond;
  double max_share = kMaxQueryShare;
  double min_share = kMinQueryShare;
};

// A few whole-plant queries get the idle time of a node that is not saturated,
// since they end sooner for it. A flood would only get more answers.
inline constexpr QuerySharePolicy kPlantQueryPolicy{4 * kMillisecond, 0.95};
inline constexpr QuerySharePolicy kQueryFloodPolicy{.max_share = 0.2,
                                                    .min_share = 0.05};

// For the deliveries to event followers.
inline constexpr QuerySharePolicy kFollowerPolicy{.max_share = 0.4};

// Chooses the share of one core's time that a class of queries may use. It
// falls while the protocol thread's ticks are late, whether because of the
// queries, their packets or any other load. See journal/query-flow-control.md.
class QueryShareController {
 public:
  QueryShareController() = default;
  explicit QueryShareController(const QuerySharePolicy& policy)
      : policy_(policy) {}

  void record_tick_delay(Duration delay);

  double get_share() const { return share_; }

 private:
  const QuerySharePolicy policy_{};
  double share_ = policy_.max_share;
};

}  // namespace twinwarp
