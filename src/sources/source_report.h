#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "cluster/control.pb.h"

namespace twinwarp {

// The wait_duration that a node reports repeatedly for an undecided request.
// That of a failed request is longer.
inline constexpr Duration kUndecidedWaitDuration = 200 * kMillisecond;

// What a node tells the coordinator about a source.
struct SourceReport {
  // Requires: this report is empty or has the same source_version.
  void merge_report(const SourceReport& other) {
    if (other.watermark > watermark) {
      watermark = other.watermark;
      is_request_unfinished = other.is_request_unfinished;
      arrival_time = other.arrival_time;
    } else if (other.watermark == watermark) {
      is_request_unfinished &= other.is_request_unfinished;
      arrival_time = std::min(arrival_time, other.arrival_time);
    }
    if (other.clock_time > clock_time) {
      clock_time = other.clock_time;
      is_duplicate = other.is_duplicate;
    }
    reading_time = std::min(reading_time, other.reading_time);
    wait_duration = std::max(wait_duration, other.wait_duration);
    is_unregistered |= other.is_unregistered;
    source_version = other.source_version;
  }

  // The source's readings through this time are decided.
  std::optional<Time> watermark;
  // The newest timestamp in the request. Unlike a derived watermark, it depends
  // only on the source's clock.
  std::optional<Time> clock_time;
  // The oldest timestamp of a reading that is no duplicate.
  Time reading_time = kMaxTime;
  // The request of `clock_time` repeats an earlier one.
  bool is_duplicate = false;
  // For this long from now, the source waits for the cluster.
  Duration wait_duration = 0;
  // The request was too far from wall-clock to make the source a holder.
  bool is_unregistered = false;
  // The report says nothing about a hold that started at a later version.
  std::uint64_t source_version = 0;
  // The request of `watermark` has not succeeded, and may yet start a hold.
  bool is_request_unfinished = false;
  // The earliest RequestArrival::time of a request with `watermark`.
  Time arrival_time = kMaxTime;
};

inline void pack_source_report(const SourceReport& report,
                               pb::Watermarks::Entry& entry) {
  if (report.watermark) entry.set_time(*report.watermark);
  if (report.clock_time) entry.set_clock_time(*report.clock_time);
  if (report.reading_time != kMaxTime)
    entry.set_reading_time(report.reading_time);
  entry.set_is_duplicate(report.is_duplicate);
  entry.set_wait_duration(report.wait_duration);
  entry.set_is_unregistered(report.is_unregistered);
  entry.set_source_version(report.source_version);
  entry.set_is_request_unfinished(report.is_request_unfinished);
  if (report.watermark) entry.set_arrival_time(report.arrival_time);
}

inline SourceReport unpack_source_report(const pb::Watermarks::Entry& entry) {
  SourceReport report{.is_duplicate = entry.is_duplicate(),
                      .wait_duration = entry.wait_duration(),
                      .is_unregistered = entry.is_unregistered(),
                      .source_version = entry.source_version(),
                      .is_request_unfinished = entry.is_request_unfinished()};
  if (entry.has_time()) report.watermark = entry.time();
  if (entry.has_clock_time()) report.clock_time = entry.clock_time();
  if (entry.has_reading_time()) report.reading_time = entry.reading_time();
  if (entry.has_arrival_time()) report.arrival_time = entry.arrival_time();
  return report;
}

}  // namespace twinwarp
