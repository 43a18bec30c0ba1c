#pragma once

#include <compare>
#include <cstdint>
#include <utility>

#include "absl/container/inlined_vector.h"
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
//
// A version switch moves the end of the segment that contains it back to the
// switch time. No segment so has two versions, and no index is skipped.
class SegmentLayout {
 public:
  struct Version {
    // The start time, or the last instant of the previous version. If the next
    // version has the same, this one has no segment.
    Time begin_time = 0;
    // Whether the boundaries of any range of consecutive LPs, such as a node's,
    // are spread over the whole duration. If not, they are in the order of the
    // LPs, as in formats 1 and 2.
    bool is_spread = true;
    // Whether its indexes are offset by the segments that switches have added.
    // If not, as in formats up to 3, its first segment is longer instead.
    bool has_index_offset = true;
  };
  using Versions = absl::InlinedVector<Version, 4>;

  // Requires: !versions.empty().
  SegmentLayout(Duration duration, LpIndex lp_count, Versions versions)
      : duration_(duration),
        lp_count_(lp_count),
        versions_(std::move(versions)) {}

  Time get_begin_time(SegmentId id) const;
  Time get_end_time(SegmentId id) const {
    return get_begin_time({id.lp, id.index + 1});
  }
  VersionIndex get_version(SegmentId id) const;

  // Returns the segment that contains `time`; the first for an earlier time.
  SegmentId find_segment(LpIndex lp, Time time) const;
  // Returns the segment that starts with the checkpoint of `tail`.
  SegmentId find_tail(LpIndex lp, const Segment& tail) const {
    return {lp,
            find_index(lp, tail.version, tail.checkpoint.snapshot.time + 1)};
  }
  // Returns the lowest index of any LP at `first_time`, and the highest at
  // `last_time`.
  std::pair<SegmentIndex, SegmentIndex> find_index_range(Time first_time,
                                                         Time last_time) const;

 private:
  // Less than duration_ before the start time.
  Time get_origin(LpIndex lp, VersionIndex version) const;
  SegmentIndex get_first_index(LpIndex lp, VersionIndex version) const;
  // Returns the first index of the next version, given that of `version`.
  SegmentIndex get_end_index(LpIndex lp, VersionIndex version,
                             SegmentIndex first_index) const;
  // Returns the version of `id`, and its first index.
  std::pair<VersionIndex, SegmentIndex> find_version_start(SegmentId id) const;
  // Ignores the switches that follow `version`.
  SegmentIndex find_index(LpIndex lp, VersionIndex version, Time time) const;
  // What `version`, whose first segment has `first_index`, adds to the result
  // of find_regular_index. Wraps around if it is negative.
  SegmentIndex get_index_offset(LpIndex lp, VersionIndex version,
                                SegmentIndex first_index) const;
  // As if `version` were the only one.
  SegmentIndex find_regular_index(LpIndex lp, VersionIndex version,
                                  Time time) const;

  Duration duration_;
  LpIndex lp_count_;
  Versions versions_;
};

}  // namespace twinwarp
