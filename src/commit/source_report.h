#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "cluster/control.pb.h"

namespace twinwarp {

// What a node tells the coordinator about a source.
struct SourceReport {
  void merge_report(const SourceReport& other) {
    watermark = std::max(watermark, other.watermark);
    clock_time = std::max(clock_time, other.clock_time);
    wait_duration = std::max(wait_duration, other.wait_duration);
    is_unregistered |= other.is_unregistered;
  }

  // The source's readings through this time are decided.
  std::optional<Time> watermark;
  // The newest timestamp in the request. Unlike a derived watermark, it depends
  // only on the source's clock.
  std::optional<Time> clock_time;
  // For this long from now, the source waits for the cluster.
  Duration wait_duration = 0;
  // The request was too far from wall-clock to make the source a holder.
  bool is_unregistered = false;
};

inline void pack_source_report(const SourceReport& report,
                               pb::Watermarks::Entry& entry) {
  if (report.watermark) entry.set_time(*report.watermark);
  if (report.clock_time) entry.set_clock_time(*report.clock_time);
  entry.set_wait_duration(report.wait_duration);
  entry.set_is_unregistered(report.is_unregistered);
}

inline SourceReport unpack_source_report(const pb::Watermarks::Entry& entry) {
  SourceReport report{.wait_duration = entry.wait_duration(),
                      .is_unregistered = entry.is_unregistered()};
  if (entry.has_time()) report.watermark = entry.time();
  if (entry.has_clock_time()) report.clock_time = entry.clock_time();
  return report;
}

}  // namespace twinwarp
