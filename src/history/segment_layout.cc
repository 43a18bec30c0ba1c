#include "history/segment_layout.h"

#include <algorithm>

namespace twinwarp {

Time SegmentLayout::get_begin_time(SegmentId id) const {
  const auto [version, first_index] = find_version_start(id);
  if (id.index == first_index) return versions_[version].begin_time;
  const SegmentIndex regular_index =
      id.index - get_index_offset(id.lp, version, first_index);
  return get_origin(id.lp, version) +
         static_cast<Time>(regular_index) * duration_;
}

VersionIndex SegmentLayout::get_version(SegmentId id) const {
  return find_version_start(id).first;
}

std::pair<VersionIndex, SegmentIndex> SegmentLayout::find_version_start(
    SegmentId id) const {
  VersionIndex version = 0;
  SegmentIndex first_index = 0;
  for (; version + 1 < versions_.size(); ++version) {
    const SegmentIndex end_index = get_end_index(id.lp, version, first_index);
    if (id.index < end_index) break;
    first_index = end_index;
  }
  return {version, first_index};
}

SegmentId SegmentLayout::find_segment(LpIndex lp, Time time) const {
  VersionIndex version = versions_.size() - 1;
  while (version > 0 && time <= versions_[version].begin_time) --version;
  return {lp, find_index(lp, version, time)};
}

std::pair<SegmentIndex, SegmentIndex> SegmentLayout::find_index_range(
    Time first_time, Time last_time) const {
  SegmentIndex first = find_segment(0, first_time).index;
  SegmentIndex last = 0;
  for (LpIndex lp = 0; lp < lp_count_; ++lp) {
    first = std::min(first, find_segment(lp, first_time).index);
    last = std::max(last, find_segment(lp, last_time).index);
  }
  return {first, last};
}

Time SegmentLayout::get_origin(LpIndex lp, VersionIndex version) const {
  // Fibonacci hashing: 2^32 divided by the golden ratio.
  constexpr std::uint32_t kMultiplier = 0x9e3779b9;
  const std::uint64_t fraction = std::uint32_t{lp * kMultiplier};
  const auto phase = static_cast<Time>(
      versions_[version].is_spread ? fraction * lp_count_ >> 32 : lp);
  return versions_[0].begin_time - duration_ / lp_count_ * phase;
}

SegmentIndex SegmentLayout::get_first_index(LpIndex lp,
                                            VersionIndex version) const {
  TWINWARP_CHECK(version < versions_.size());
  SegmentIndex index = 0;
  for (VersionIndex earlier = 0; earlier < version; ++earlier)
    index = get_end_index(lp, earlier, index);
  return index;
}

SegmentIndex SegmentLayout::get_end_index(LpIndex lp, VersionIndex version,
                                          SegmentIndex first_index) const {
  const Time time = versions_[version + 1].begin_time;
  if (version > 0 && time == versions_[version].begin_time) return first_index;
  return std::max(first_index, find_regular_index(lp, version, time) +
                                   get_index_offset(lp, version, first_index)) +
         1;
}

SegmentIndex SegmentLayout::find_index(LpIndex lp, VersionIndex version,
                                       Time time) const {
  const SegmentIndex first_index = get_first_index(lp, version);
  if (time <= versions_[version].begin_time) return first_index;
  return std::max(first_index, find_regular_index(lp, version, time) +
                                   get_index_offset(lp, version, first_index));
}

SegmentIndex SegmentLayout::get_index_offset(LpIndex lp, VersionIndex version,
                                             SegmentIndex first_index) const {
  if (!versions_[version].has_index_offset) return 0;
  return first_index -
         find_regular_index(lp, version, versions_[version].begin_time + 1);
}

SegmentIndex SegmentLayout::find_regular_index(LpIndex lp, VersionIndex version,
                                               Time time) const {
  if (time <= versions_[0].begin_time) return 0;
  return (time - 1 - get_origin(lp, version)) / duration_;
}

}  // namespace twinwarp
