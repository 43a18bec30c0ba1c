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

absl::Status check_cluster_id(const BackupArchive& archive,
                              const BackupArchive& cluster);

}  // namespace twinwarp
