#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "history/segment.h"

namespace twinwarp {

using SegmentIndex = std::uint64_t;

struct SegmentId {
  auto operator<=>(const SegmentId&) const = default;

  LpIndex lp = 0;
  SegmentIndex index = 0;
};

// Divides each LP's history into segments (begin, end]. The boundaries are a
// function of the genesis, so replicas agree on them without a message, and are
// staggered, so that a node seals one LP at a time.
class SegmentLayout {
 public:
  SegmentLayout(Time start_time, Duration duration, LpIndex lp_count)
      : start_time_(start_time), duration_(duration), lp_count_(lp_count) {}

  Time get_begin_time(SegmentId id) const {
    return std::max(start_time_, get_origin(id.lp) +
                                     static_cast<Time>(id.index) * duration_);
  }
  Time get_end_time(SegmentId id) const {
    return get_begin_time({id.lp, id.index + 1});
  }

  // Returns the segment that contains `time`; the first for an earlier time.
  SegmentId find_segment(LpIndex lp, Time time) const {
    if (time <= start_time_) return {lp, 0};
    return {lp,
            static_cast<SegmentIndex>((time - 1 - get_origin(lp)) / duration_)};
  }

 private:
  Time get_origin(LpIndex lp) const {
    return start_time_ - duration_ / lp_count_ * lp;
  }

  Time start_time_;
  Duration duration_;
  LpIndex lp_count_;
};

}  // namespace twinwarp
