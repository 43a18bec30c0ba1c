#pragma once

#include <map>

#include "node/backup_segment_files.h"

namespace twinwarp {

// Reads single segments of a backup. Caches the files of one group of LPs, so
// the calls should be in the order of the LPs.
class BackupReader {
 public:
  explicit BackupReader(const BackupArchive& archive)
      : archive_(archive), layout_(archive.get_layout()) {}

  // Returns the segment that contains `time`, through `time`. Fails with
  // kDataLoss if its file is missing, outdated or damaged.
  absl::StatusOr<Segment> read_tail(LpIndex lp, Time time);

  // Extends `interval` as far as the files have the history of every LP.
  BackupInterval extend_interval(BackupInterval interval);

 private:
  // The result is valid until a call for another group.
  absl::StatusOr<const pb::BackupFile::Entry*> read_entry(SegmentId id);
  // Returns 0 if the entry cannot be read.
  Time read_end_time(SegmentId id);

  const BackupArchive& archive_;
  const SegmentLayout layout_;
  BackupSegmentFiles stored_files_{archive_};
  LpIndex group_ = 0;
  std::map<SegmentIndex, pb::BackupFile> files_;
};

}  // namespace twinwarp
