#pragma once

#include <cstddef>
#include <deque>
#include <optional>

#include "base/time.h"
#include "history/segment_layout.h"

namespace twinwarp {

// Divides a long backlog into steps. The primaries write the history of a step
// as spans, so only its end can be committed. One step is simulated while the
// previous one is written. Performs no I/O and reads no clock.
class BulkSteps {
 public:
  BulkSteps(Duration segment_duration, std::size_t memory_budget_bytes);

  // While true, no time but a result of take_written_step may be committed.
  bool is_active() const { return !end_times_.empty(); }

  // Whether a segment of each LP ends in the shortest step after `close_time`,
  // and that step by `target_time`. Frequent version switches lengthen a
  // segment.
  bool has_boundaries(const SegmentLayout& layout, LpIndex lp_count,
                      Time close_time, Time target_time) const;
  // Returns whether GVT has gained on the running time since the last step
  // started. A step commits nothing until its end, so none should start while
  // GVT is slower than real time. Call it regularly.
  bool record_progress(Time final_time, Time running_time);
  // Shortens the later steps. A step that has started is written even if the
  // disk becomes full, so it must fit into the disk's reserve.
  void set_disk_nearly_full(bool is_nearly_full) {
    is_disk_nearly_full_ = is_nearly_full;
  }
  // Returns the end of a new step after `close_time`, if one is due. A wave
  // must then close that time.
  std::optional<Time> start_step(Time final_time, Time close_time,
                                 Time target_time, Time running_time);
  // If the last step takes much longer than planned, divides it and returns the
  // end of the first part. A wave must then announce that time.
  std::optional<Time> split_slow_step(Time final_time, Time running_time);
  // Returns the latest end through `final_time` and before `unwritten_time`.
  std::optional<Time> take_written_step(Time final_time, Time unwritten_time);

 private:
  const Duration min_length_;
  const Duration max_length_;
  // The running time that a step should take at most.
  const Duration max_step_duration_;
  bool is_disk_nearly_full_ = false;
  Time first_start_time_ = kMaxTime;
  // The highest running time minus final time since the last step started.
  Duration max_lag_ = kMinTime;
  std::deque<Time> end_times_;
  // Of the last step.
  Duration length_ = 0;
  Time start_time_ = 0;
  // Of the last part of that step: its beginning in simulated time, and the
  // last running time at which it had not begun.
  Time part_begin_time_ = 0;
  Time part_start_time_ = 0;
};

}  // namespace twinwarp
