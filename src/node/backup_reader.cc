#include "node/backup_reader.h"

#include <algorithm>
#include <utility>

#include "history/segment_codec.h"

namespace twinwarp {

absl::StatusOr<Segment> BackupReader::read_tail(LpIndex lp, Time time) {
  const SegmentId id = layout_.find_segment(lp, time);
  TWINWARP_ASSIGN_OR_RETURN(const pb::BackupFile::Entry* entry, read_entry(id));
  if (entry->end_time() < time) return stored_files_.create_missing_error(id);
  SegmentIndex index = id.index;
  while (entry->end_time() != 0 && entry->segment().empty() && index > 0) {
    TWINWARP_ASSIGN_OR_RETURN(entry, read_entry({lp, --index}));
  }
  if (index + entry->later_segment_count() < id.index) {
    return stored_files_.create_missing_error({lp, index});
  }
  return extract_segment(entry->segment(), layout_.get_begin_time(id), time);
}

BackupInterval BackupReader::extend_interval(BackupInterval interval) {
  BackupInterval common = {kMinTime, kMaxTime};
  for (LpIndex lp = 0; lp < archive_.lp_count; ++lp) {
    const auto is_complete = [&](SegmentIndex index) {
      return read_end_time({lp, index}) >= layout_.get_end_time({lp, index});
    };
    SegmentId first = layout_.find_segment(lp, interval.first_time);
    while (first.index > 0 && is_complete(first.index - 1)) --first.index;
    SegmentId last = layout_.find_segment(lp, interval.last_time);
    while (is_complete(last.index)) ++last.index;
    // The begin time of a segment belongs to the previous one, if there is one.
    common.first_time =
        std::max(common.first_time,
                 layout_.get_begin_time(first) + (first.index > 0 ? 1 : 0));
    common.last_time =
        std::min(common.last_time,
                 std::max(layout_.get_begin_time(last), read_end_time(last)));
  }
  return {std::min(interval.first_time, common.first_time),
          std::max(interval.last_time, common.last_time)};
}

absl::StatusOr<const pb::BackupFile::Entry*> BackupReader::read_entry(
    SegmentId id) {
  if (const LpIndex group = id.lp / BackupArchive::kGroupSize;
      std::exchange(group_, group) != group) {
    files_.clear();
  }
  if (!files_.contains(id.index)) {
    TWINWARP_ASSIGN_OR_RETURN(pb::BackupFile file,
                              stored_files_.read_segments(id));
    files_[id.index] = std::move(file);
  }
  return &(*files_[id.index].mutable_entries())[id.lp];
}

Time BackupReader::read_end_time(SegmentId id) {
  const auto entry = read_entry(id);
  return entry.ok() ? (*entry)->end_time() : 0;
}

}  // namespace twinwarp
