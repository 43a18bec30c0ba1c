#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "node/backup_archive.h"

namespace twinwarp {

struct OfflineBackup {
  struct MissingHistory {
    LpIndex lp = 0;
    Time first_time = 0;
    Time last_time = 0;
  };

  // Adds commit_point, absent_nodes and missing_history to the archive's
  // intervals.
  nlohmann::json describe_result() const;

  BackupArchive archive;
  // The latest time that a disk shows as committed.
  Time commit_time = 0;
  // The nodes of which no disk was read.
  std::vector<std::uint32_t> absent_nodes;
  // The retained history through commit_time that neither the disks nor the
  // earlier backup have.
  std::vector<MissingHistory> missing_history;
};

// Creates or extends the backup in `directory` from the disks of stopped nodes,
// which it does not change. Writes what they lack to standard error. Fails with
// kDataLoss if there is no time at which it has all LPs.
absl::StatusOr<OfflineBackup> back_up_stopped_nodes(
    const std::vector<std::filesystem::path>& data_directories,
    const std::filesystem::path& directory);

}  // namespace twinwarp
