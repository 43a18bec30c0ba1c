#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "cluster/version_history.h"
#include "ingest/series.pb.h"
#include "node/backup.pb.h"

namespace twinwarp {

inline constexpr const char* kSeriesClaimsFile = "series-claims";

// The committed interval in which a backup has the history of every LP.
struct BackupInterval {
  Time first_time = 0;
  Time last_time = 0;
  // Of an interval before a gap, which a shorter one may have caused.
  std::optional<Duration> retention;
};

inline bool contains_segment(const SegmentLayout& layout,
                             BackupInterval interval, SegmentId id) {
  return id >= layout.find_segment(id.lp, interval.first_time) &&
         id <= layout.find_segment(id.lp, interval.last_time);
}

// In GET /v1/segment, precedes a later_segment_count and an encoded span.
inline constexpr std::string_view kSpanResponsePrefix = "span";

// A file of one message, in a compressed frame with a checksum.
absl::Status write_backup_message(const std::filesystem::path& path,
                                  const google::protobuf::MessageLite& message);
absl::Status read_backup_message(const std::filesystem::path& path,
                                 google::protobuf::MessageLite& message);

// The files of a backup directory, other than its BackupSegmentFiles;
// docs/operations.md lists them. A file changes only by an atomic replacement
// that extends its history. Thread-safe.
struct BackupArchive {
  // The number of consecutive LPs that share a file.
  static constexpr LpIndex kGroupSize = 64;

  // Fails with kNotFound if `directory` has no manifest. Uses
  // `cluster_genesis`, unless it is null, if the backup has lost its own.
  static absl::StatusOr<BackupArchive> open(
      const std::filesystem::path& directory,
      const pb::Genesis* cluster_genesis = nullptr);

  SegmentLayout get_layout() const {
    return create_segment_layout(genesis, lp_count);
  }

  bool has_manifest() const;

  // Oldest first; the last one is `interval`.
  std::vector<BackupInterval> list_intervals() const;
  // Adds `interval` to earlier_intervals, and begins an empty one at `time`.
  void begin_interval(Time time);
  // Returns first_time, last_time and earlier_intervals.
  nlohmann::json describe_intervals() const;

  // Returns no claims if the file is absent.
  absl::StatusOr<pb::SeriesClaims> read_series_claims() const;
  absl::Status write_series_claims(const pb::SeriesClaims& claims) const;

  absl::Status read_genesis();
  absl::Status write_genesis() const;
  // Requires: the genesis and the segments of `interval` are written.
  absl::Status write_manifest() const;

  std::filesystem::path directory;
  pb::Genesis genesis;
  LpIndex lp_count = 0;
  // The newest one.
  BackupInterval interval;
  // Each is followed by history that expired or was lost before it was copied.
  std::vector<BackupInterval> earlier_intervals;
  // The peer addresses of the nodes that were drained during the last run.
  std::vector<std::string> drained_addresses;
  // See BackupCopier::repair_files.
  SegmentIndex next_verified_index = 0;
  // Identifies the directory to the cluster, which keeps the history that it
  // lacks. 0 in the backups of earlier releases.
  std::uint32_t directory_id = 0;
  // The backup has every series claim, late reading, token and audit entry that
  // the cluster had confirmed when this time was committed.
  Time records_time = 0;
  // See list_record_files.
  std::set<std::string> table_files;
};

}  // namespace twinwarp
