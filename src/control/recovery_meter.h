#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/time.h"
#include "transport/network.h"

namespace twinwarp {

// Shows in the log whether all primaries of an epoch were slow to recover, one
// of them, or the trees. Each `now` is a running time.
class RecoveryMeter {
 public:
  explicit RecoveryMeter(Time now) : start_time_(now) {}

  // Call in the order of arrival. `local_duration` is Report.recovery_duration.
  void record_report(NodeIndex node, Duration local_duration, Time now) {
    arrival_delays_.push_back(now - start_time_);
    local_durations_.push_back(local_duration);
    last_node_ = node;
  }

  Duration get_median_delay() const {
    return arrival_delays_.empty()
               ? 0
               : arrival_delays_[arrival_delays_.size() / 2];
  }
  std::string describe_reports() const {
    if (local_durations_.empty()) return "new_term_count=0";
    std::vector<Duration> sorted = local_durations_;
    std::ranges::sort(sorted);
    const std::size_t middle = sorted.size() / 2;
    return fmt::format(
        "new_term_count={} median_report_ms={} median_local_ms={} last_node={} "
        "last_local_ms={}",
        sorted.size(), get_median_delay() / kMillisecond,
        sorted[middle] / kMillisecond, last_node_,
        local_durations_.back() / kMillisecond);
  }

 private:
  const Time start_time_;
  std::vector<Duration> arrival_delays_;
  std::vector<Duration> local_durations_;
  NodeIndex last_node_ = 0;
};

}  // namespace twinwarp
