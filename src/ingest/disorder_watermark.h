#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "cluster/cluster.pb.h"
#include "ingest/batch.h"
#include "sources/source_table.h"

namespace twinwarp {

// A request of a source whose later readings are at most `max_disorder` older
// than its newest.
struct DisorderedRequest {
  Duration max_disorder = 0;
  std::span<const Reading> readings;
  // The source's timestamp on a heartbeat. It overrides those of the readings.
  std::optional<Time> heartbeat_time;
  // For a heartbeat without a timestamp: the earliest time of its arrival.
  std::optional<Time> arrival_time;
  // The same by the node's monotonic clock, which may be wrong.
  Time estimated_arrival_time = kMinTime;
  // Precedes its arrival if the network may have delayed it.
  Time send_time = kMaxTime;
};

// `now` is the cluster's time: a node's own clock may be wrong.
inline DerivedWatermark derive_watermark(const DisorderedRequest& request,
                                         Time now, const pb::Genesis& genesis) {
  DerivedWatermark derived;
  std::optional<Time> newest = request.arrival_time;
  for (const Reading& reading : request.readings) {
    derived.clock_time = std::max(derived.clock_time, {reading.time});
    // A reading with a wrong date must not release the source's other readings.
    if (reading.time > genesis.start_time() &&
        reading.time <= now + genesis.settings().max_ahead()) {
      newest = std::max(newest, {reading.time});
    }
  }
  if (request.heartbeat_time) {
    newest = derived.clock_time = request.heartbeat_time;
  } else if (request.arrival_time) {
    newest = std::min(*request.arrival_time, request.send_time);
    derived.clock_lag =
        std::max(request.estimated_arrival_time, *request.arrival_time) -
        *newest;
  }
  derived.must_be_current = request.arrival_time && !request.heartbeat_time &&
                            request.max_disorder < kCurrentSourceLag;
  // A later reading may be exactly max_disorder older than the newest.
  if (newest) derived.time = std::min(*newest, now) - request.max_disorder - 1;
  return derived;
}

}  // namespace twinwarp
