#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <utility>

#include "cluster/timeouts.h"
#include "transport/network.h"

namespace twinwarp {

// Decides on the coordinator whether reads of the commit point should wait for
// the waves, because their packets would delay the commit point itself.
class ReadMeter {
 public:
  // Counts a request of `node`, at the running time `now`. Returns how long the
  // reads of `node` should wait for the waves; 0 if they should not.
  Duration record_request(NodeIndex node, Time now, Time commit_time) {
    if (now - window_start_time_ >= kWindow) {
      window_start_time_ = now;
      requests_.clear();
      commit_times_.clear();
    }
    // A client that reads in a loop is limited by its own round trips, and
    // would lose the most by waiting. So a node counts once for each commit.
    requests_.emplace(node, commit_time);
    commit_times_.insert(commit_time);
    return requests_.size() > kMaxRequestCount &&
                   commit_times_.size() >= kMinCommitCount
               ? kBusyDuration
               : 0;
  }

 private:
  static constexpr Duration kWindow = 100 * kMillisecond;
  static constexpr Duration kBusyDuration = 2 * kSecond;
  // In one window.
  static constexpr std::size_t kMaxRequestCount = 55;
  // With fewer commits in a window, waiting for one would take too long.
  static constexpr std::size_t kMinCommitCount = 4;

  Time window_start_time_ = kInfinitePast;
  std::set<std::pair<NodeIndex, Time>> requests_;
  std::set<Time> commit_times_;
};

}  // namespace twinwarp
