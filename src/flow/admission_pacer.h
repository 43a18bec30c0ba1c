#pragma once

#include <cstddef>
#include <set>
#include <string>

#include "base/time.h"

namespace twinwarp {

// Groups the requests of a primary that has many busy, periodic gateways, so
// that they share their appends, syncs and replies. See
// journal/large-plant-lag.md.
class AdmissionPacer {
 public:
  static constexpr Duration kGroupInterval = 25 * kMillisecond;

  // Returns how long a request of `holder` should wait. `now` is a running
  // time. Groups end at multiples of kGroupInterval in `cluster_time`, so that
  // a replica syncs once for all of its primaries.
  Duration record_request(const std::string& holder, std::size_t reading_count,
                          Time now, Time cluster_time) {
    if (now - window_start_time_ >= kSecond) finish_window(now);
    holders_.insert(holder);
    ++request_count_;
    reading_count_ += reading_count;
    return is_grouping_ ? kGroupInterval - cluster_time % kGroupInterval : 0;
  }

 private:
  void finish_window(Time now) {
    constexpr std::size_t kMinRequestsPerSecond = 80;
    constexpr std::size_t kMinReadingsPerSecond = 8000;
    // A faster writer may wait for each response, and would be slowed down.
    constexpr std::size_t kMaxHolderRequestsPerSecond = 15;
    const auto duration = static_cast<std::size_t>(now - window_start_time_);
    const std::size_t request_rate = request_count_ * kSecond / duration;
    is_grouping_ =
        request_rate >= kMinRequestsPerSecond &&
        request_rate <= kMaxHolderRequestsPerSecond * holders_.size() &&
        reading_count_ * kSecond / duration >= kMinReadingsPerSecond;
    window_start_time_ = now;
    holders_.clear();
    request_count_ = reading_count_ = 0;
  }

  Time window_start_time_ = 0;
  std::set<std::string> holders_;
  std::size_t request_count_ = 0;
  std::size_t reading_count_ = 0;
  bool is_grouping_ = false;
};

}  // namespace twinwarp
