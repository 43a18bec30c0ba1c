#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "ingest/series.pb.h"

namespace twinwarp {

// The newest heartbeat of line protocol that this node has received from each
// source. Unlike a primary, it also sees the requests without readings.
class HeartbeatTable {
 public:
  // `source` is empty for anonymous writers, whose heartbeats are not compared.
  // `now` is the cluster's time.
  pb::RequestIdentity record_request(const std::string& source,
                                     std::optional<Time> heartbeat_time,
                                     Time now) {
    pb::RequestIdentity identity;
    if (!heartbeat_time) return identity;
    identity.set_heartbeat_time(*heartbeat_time);
    if (source.empty()) return identity;
    if (newest_times_.size() > kMaxSourceCount) newest_times_.clear();
    Time& newest_time = newest_times_[source];
    identity.set_is_outdated(*heartbeat_time < newest_time);
    // A heartbeat with a wrong date would outdate all later ones.
    newest_time = std::max(newest_time, std::min(*heartbeat_time, now));
    return identity;
  }

 private:
  static constexpr std::size_t kMaxSourceCount = 16384;

  absl::flat_hash_map<std::string, Time> newest_times_;
};

}  // namespace twinwarp
