#pragma once

#include <cstddef>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "kernel/reading.h"

namespace twinwarp {

// Of a request of line protocol.
struct WriteOrigin {
  std::size_t source_hash = 0;
  // The others are as in pb::RequestIdentity.
  std::optional<Time> heartbeat_time;
  bool is_outdated = false;
};

// Orders the requests that write to one sensor by their heartbeats.
class WriteOrder {
 public:
  // Whether a request of the same source with a later heartbeat has written to
  // `sensor`.
  bool is_superseded(SensorIndex sensor, const WriteOrigin& origin) const {
    const auto entry = newest_writes_.find(sensor);
    return origin.heartbeat_time && entry != newest_writes_.end() &&
           entry->second.source_hash == origin.source_hash &&
           entry->second.heartbeat_time > origin.heartbeat_time;
  }

  void record_write(SensorIndex sensor, const WriteOrigin& origin) {
    if (origin.heartbeat_time && !is_superseded(sensor, origin))
      newest_writes_[sensor] = origin;
  }

 private:
  absl::flat_hash_map<SensorIndex, WriteOrigin> newest_writes_;
};

}  // namespace twinwarp
