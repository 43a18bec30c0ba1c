#include "history/compactor.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "history/segment_codec.h"
#include "storage/storage_key.h"

namespace twinwarp {

void Compactor::compact_next_run(const std::vector<LpIndex>& lps) {
  for (std::size_t count = 0; count < lps.size() && !is_compacting_; ++count) {
    position_ = (position_ + 1) % lps.size();
    if (start_run(lps[position_])) return;
  }
}

bool Compactor::start_run(LpIndex lp) {
  const SegmentIndexSet indexes = segments_.find_uncompacted(lp);
  if (indexes.empty() || segments_.has_unsynced_segment(lp)) return false;
  const SegmentId first{lp, boost::icl::first(indexes)};
  const SegmentIndex file_end =
      (first.index / kSegmentsPerFile + 1) * kSegmentsPerFile;
  const SegmentIndex end =
      std::min(file_end, boost::icl::last_next(*indexes.begin()));
  const bool can_grow = end < file_end && end > boost::icl::last(indexes) &&
                        !segments_.contains_segment({lp, end});
  if (can_grow && end < expected_ends_[lp]) return false;

  std::vector<std::string> sources;
  std::size_t bytes = 0;
  segments_.read_encoded_segments(
      first, end, [&](SegmentIndex, std::optional<std::string> encoded) {
        if (!encoded) return false;
        bytes += sources.emplace_back(*std::move(encoded)).size();
        return bytes < source_bytes_;
      });
  if (sources.empty()) return true;
  if (can_grow && bytes < source_bytes_) {
    // Later segments may be larger.
    expected_ends_[lp] =
        first.index + std::min(2 * sources.size(),
                               sources.size() * source_bytes_ / bytes + 1);
    return true;
  }
  expected_ends_[lp] = 0;
  is_compacting_ = true;
  const auto span = std::make_shared<BuiltSpan>();
  storage_.run_in_background(
      [span, sources = std::move(sources)] { *span = build_span(sources); },
      lifetime_.guard_callback(
          [this, first, span] { store_block(first, *span); }));
  return true;
}

void Compactor::store_block(SegmentId first, const BuiltSpan& span) {
  const SegmentIndex end = first.index + span.segment_count;
  // A block must not bring back what has been erased meanwhile.
  is_compacting_ = !span.encoded.empty() &&
                   segments_.find_missing(first.lp, first.index, end).empty();
  if (span.encoded.empty()) segments_.mark_compact(first, end);
  if (!is_compacting_) return;
  segments_.store_segment(
      first, encode_block({first.index, end - 1}, span.encoded),
      lifetime_.guard_callback([this] { is_compacting_ = false; }));
}

}  // namespace twinwarp
