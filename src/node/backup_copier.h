#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/http_client.h"
#include "node/backup_segment_files.h"

namespace twinwarp {

class RetryingClient {
 public:
  RetryingClient(const ClientOptions& options, Duration retry_timeout)
      : client_(options), retry_timeout_(retry_timeout) {}

  absl::StatusOr<std::string> fetch_body(const std::string& target,
                                         std::string_view method = "GET");

 private:
  HttpClient client_;
  Duration retry_timeout_;
};

// Sets the segment of `entry`, which has its end_time.
using EntryFetcher =
    std::function<absl::Status(LpIndex lp, pb::BackupFile::Entry& entry)>;

// Copies what the voters store, and updates records_time and table_files.
using RecordCopier = std::function<void(BackupArchive& archive)>;

// Whether a request has failed because a segment has no intact copy.
bool is_lost_segment_error(const absl::Status& status);

// Returns one for each connection to a running cluster.
std::vector<EntryFetcher> create_cluster_fetchers(const ClientOptions& options,
                                                  Duration retry_timeout,
                                                  const pb::Genesis& genesis);

// Copies segments from a cluster to the files of a backup.
class BackupCopier {
 public:
  // `cluster` has the directory, and the cluster's genesis. Each of `fetchers`
  // gets a thread. `copy_records` runs once, before the first manifest.
  BackupCopier(std::vector<EntryFetcher> fetchers, BackupArchive cluster,
               RecordCopier copy_records = {})
      : cluster_(std::move(cluster)),
        layout_(cluster_.get_layout()),
        fetchers_(std::move(fetchers)),
        copy_records_(std::move(copy_records)) {}

  void set_fetchers(std::vector<EntryFetcher> fetchers) {
    fetchers_ = std::move(fetchers);
  }

  // Copies the history from `time` through `last_time`, and writes the manifest
  // after each step. Changes `archive` only as far as that is written. Fails
  // with kOutOfRange if that history has expired.
  absl::Status copy_history(Time time, Time last_time, BackupArchive& archive);

  // Continues after is_lost_segment_error, and begins an interval after each
  // lost segment. Up to one segment_duration on either side is left out too.
  absl::Status copy_around_lost_segments(Time last_time,
                                         BackupArchive& archive);

  // Copies again what the intervals of `archive` have lost. Checks that every
  // file exists, and reads those from next_verified_index on, which it
  // advances. Fails with kDataLoss if lost history has expired.
  absl::Status repair_files(BackupArchive& archive);

 private:
  // The segments in the last entry of an LP that is not empty.
  struct EntryRange {
    SegmentIndex first_index = 0;
    SegmentIndex last_index = 0;
    // By this object. Of an older entry, only the part in the manifest's
    // interval is known to be the cluster's history.
    bool is_fetched = false;
  };

  // Extends the files from `interval` through `end_time`.
  absl::Status copy_step(BackupInterval interval, Time end_time);
  // Gives the file of `first` and the LPs after it all history of `interval`.
  // Replaces what it has after `valid_time`.
  absl::Status update_file(SegmentId first, BackupInterval interval,
                           Time valid_time);
  // Returns false if `entry` depends on an earlier one that lacks its segment.
  bool accept_entry(SegmentId id, const pb::BackupFile::Entry& entry);
  absl::Status fetch_entries(const std::vector<LpIndex>& lps,
                             pb::BackupFile& file);

  const BackupArchive cluster_;
  const SegmentLayout layout_;
  std::vector<EntryFetcher> fetchers_;
  RecordCopier copy_records_;
  std::map<LpIndex, EntryRange> ranges_;
  // Of the file that was changed last.
  std::optional<SegmentIndex> changed_index_;
  // Of the first step.
  std::optional<SegmentIndex> first_copied_index_;
  BackupSegmentFiles files_{cluster_};
};

}  // namespace twinwarp
