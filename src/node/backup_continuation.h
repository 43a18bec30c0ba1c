#pragma once

#include <cstdint>
#include <string_view>

#include "node/backup_archive.h"

// Checks that a cluster's history continues that of a backup.
namespace twinwarp {

// Returns the digest of all LPs at `time`.
absl::StatusOr<std::uint64_t> compute_backup_digest(
    const BackupArchive& archive, Time time);

absl::Status create_divergence_error(const BackupArchive& archive,
                                     std::string_view evidence);

// Compares the cluster ids, the ends and the switches.
absl::Status check_same_cluster(const BackupArchive& archive,
                                const BackupArchive& cluster);

// For a directory without a manifest: returns the interval around `time` that
// its files have, or only `time`. If the manifest is lost, they may have the
// only copy of expired history.
absl::StatusOr<BackupInterval> find_stored_interval(
    const BackupArchive& cluster, Time time);

}  // namespace twinwarp
