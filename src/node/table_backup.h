#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "storage/storage.h"
#include "table/table.pb.h"

// The voters' table in a backup: the file "tokens", and a file in "audit" for
// each UTC day that has entries.
namespace twinwarp {

// Returns the body of the response to a GET request.
using BodyFetcher =
    std::function<absl::StatusOr<std::string>(const std::string& target)>;

// Adds the tokens, and the audit entries of the last two files before
// `commit_point`, of later days, of days without a file, and of some random
// days.
absl::Status back_up_table(const BodyFetcher& fetch_body,
                           const std::filesystem::path& backup_directory,
                           Time commit_point);

// Adds all rows that a stopped node has stored, or has yet to deliver.
absl::Status copy_stored_table(Storage& storage,
                               const std::filesystem::path& backup_directory);

// Returns the paths of the files, relative to `backup_directory`.
absl::StatusOr<std::set<std::string>> list_table_files(
    const std::filesystem::path& backup_directory);

// Passes the rows of each file to `store`: the tokens, and for a voter the
// audit log. It has no end time, because a restore must undo no revocation.
absl::Status read_table_backup(
    const std::filesystem::path& backup_directory, bool is_voter,
    const std::function<absl::Status(const pb::TableRows&)>& store);

}  // namespace twinwarp
