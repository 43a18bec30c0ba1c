#pragma once

// The pages of the late archive in a backup, each in a file that is named by
// its key.

#include <filesystem>
#include <functional>
#include <set>

#include "client/http_client.h"
#include "storage/storage.h"

namespace twinwarp {

// Copies the pages that `backup_directory` lacks, and deletes those whose
// readings are all in newer ones. Fails with kDataLoss if a file is damaged and
// the cluster has no page of its range.
absl::Status back_up_late_readings(
    const ClientOptions& options, const std::filesystem::path& backup_directory,
    Duration retry_timeout);

// Warns if a page that an earlier run has copied has no file.
void print_lost_page_warning(const std::filesystem::path& backup_directory);

// Returns list_table_files, the index of the pages and the series claims.
absl::StatusOr<std::set<std::string>> list_record_files(
    const std::filesystem::path& backup_directory);

// Copies the readings in the late archive of a stopped voter, and keeps all
// pages of the backup. Returns the number of damaged blocks.
absl::StatusOr<std::size_t> copy_late_blocks(
    Storage& storage, const std::filesystem::path& backup_directory);

// Writes a voter's copy of the readings through `end_time`, without the pages
// that have expired at the retention floor `floor`.
absl::Status restore_late_readings(
    const std::filesystem::path& backup_directory, Time floor, Time end_time,
    const std::function<absl::Status(WriteBatch)>& write_durably);

}  // namespace twinwarp
