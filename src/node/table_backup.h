#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "table/table.pb.h"

// The voters' table in a backup: the file "tokens", and a file in "audit" for
// each UTC day that has entries.
namespace twinwarp {

// Returns the body of the response to a GET request.
using BodyFetcher =
    std::function<absl::StatusOr<std::string>(const std::string& target)>;

// Adds the tokens, and the audit entries that are not older than the last two
// files before `commit_point`.
absl::Status back_up_table(const BodyFetcher& fetch_body,
                           const std::filesystem::path& backup_directory,
                           Time commit_point);

// Passes the rows of each file to `store`: the tokens, and for a voter the
// audit log. It has no end time, because a restore must undo no revocation.
absl::Status read_table_backup(
    const std::filesystem::path& backup_directory, bool is_voter,
    const std::function<absl::Status(const pb::TableRows&)>& store);

}  // namespace twinwarp
