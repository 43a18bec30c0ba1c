#pragma once

#include <filesystem>

#include "client/http_client.h"
#include "node/backup_archive.h"

namespace twinwarp {

// Creates or extends the backup in `directory`, through the current commit
// point. An interrupted call leaves a valid backup through an earlier time.
// If the history after its end has expired, begins another interval.
// Each request is repeated for `retry_timeout` while the cluster is
// unavailable.
absl::StatusOr<BackupArchive> back_up_history(
    const ClientOptions& client_options, const std::filesystem::path& directory,
    Duration retry_timeout);

// Writes to standard error.
void print_gap_warnings(const BackupArchive& archive);

}  // namespace twinwarp
