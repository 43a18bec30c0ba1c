#pragma once

#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "base/time.h"
#include "flow/flow.pb.h"

namespace twinwarp {

void merge_flow_report(const pb::FlowReport& report, pb::FlowReport& merged);

// Returns a clause such as "node 3 is short of memory_budget".
std::string describe_flow_limit(const pb::FlowLimit& limit);

// Runs on the coordinator. While any node is overloaded, it confines all nodes
// to the oldest readings, so that their work advances the commit point.
// Performs no I/O. See journal/flow-control.md.
class FlowController {
 public:
  struct Progress {
    Time commit_time = 0;
    // The time to which ingest could be closed.
    Time target_time = 0;
    // Empty if no source holds the commit point.
    std::optional<Time> lowest_watermark;
  };

  // `report` is that of the whole tree.
  void record_report(const pb::FlowReport& report, const Progress& progress,
                     Time running_time);

  // Empty while there is no limit.
  const std::optional<pb::FlowDirective>& get_directive() const {
    return directive_;
  }
  // Closing a later time would make a reading late that the cluster delayed.
  Time get_close_limit() const { return close_limit_; }

 private:
  // Returns the recent peak of the lowest watermark's advance in one second.
  Duration measure_advance(Time watermark, Time running_time);

  std::optional<pb::FlowDirective> directive_;
  Time release_time_ = 0;
  // Until this running time, the admission window has its minimum width.
  Time min_window_end_time_ = kMinTime;
  Time close_limit_ = kMaxTime;
  // The running time and the lowest watermark, oldest first.
  std::deque<std::pair<Time, Time>> samples_;
  Duration peak_advance_ = 0;
};

}  // namespace twinwarp
