#include "node/table_backup.h"

#include <fmt/format.h>

#include <set>

#include "absl/strings/escaping.h"
#include "base/files.h"
#include "node/backup_archive.h"
#include "table/table_keys.h"
#include "table/table_store.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTokenRowsFile = "tokens";
constexpr const char* kAuditDirectory = "audit";
constexpr std::size_t kDateSize = sizeof("2026-03-02") - 1;

// Returns the times at which the days of the audit files begin.
absl::StatusOr<std::set<Time>> list_audit_days(const fs::path& directory) {
  std::set<Time> days;
  std::error_code error;
  for (const auto& entry :
       fs::directory_iterator(directory / kAuditDirectory, error)) {
    // An interrupted write leaves a file with a longer name.
    const auto day =
        parse_time(entry.path().filename().string() + "T00:00:00Z");
    if (day.ok()) days.insert(*day);
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return get_file_error("list", directory / kAuditDirectory);
  return days;
}

fs::path get_audit_path(const fs::path& directory, Time time) {
  return directory / kAuditDirectory / format_time(time).substr(0, kDateSize);
}

fs::path get_row_path(const fs::path& directory, const pb::TableRow& row) {
  return row.key().starts_with(kAuditRowPrefix)
             ? get_audit_path(directory,
                              static_cast<Time>(decode_key(row.key())))
             : directory / kTokenRowsFile;
}

// Replaces a damaged file, because the cluster deletes no row.
absl::Status merge_into_file(const fs::path& path, const pb::TableRows& rows) {
  pb::TableRows stored;
  if (!read_backup_message(path, stored).ok()) stored.Clear();
  RowMap merged;
  for (const pb::TableRow& row : stored.rows()) merge_row(row, merged);
  bool has_changed = false;
  for (const pb::TableRow& row : rows.rows())
    has_changed |= merge_row(row, merged);
  if (!has_changed) return absl::OkStatus();
  stored.Clear();
  for (auto& [key, row] : merged) *stored.add_rows() = std::move(row);
  return write_backup_message(path, stored);
}

// Copies the rows in [begin, end), which must be those of whole files.
absl::Status copy_table_range(const BodyFetcher& fetch_body,
                              const fs::path& directory, std::string begin,
                              const std::string& end) {
  fs::path path;
  pb::TableRows rows;
  while (begin < end) {
    TWINWARP_ASSIGN_OR_RETURN(
        const std::string body,
        fetch_body("/v1/table-rows?begin=" + absl::BytesToHexString(begin)));
    pb::TableWindow window;
    if (!window.ParseFromString(body) || window.end() <= begin)
      return absl::DataLossError("GET /v1/table-rows did not return rows");
    for (const pb::TableRow& row : window.rows()) {
      if (row.key() >= end) break;
      const fs::path row_path = get_row_path(directory, row);
      if (row_path != path && !path.empty())
        TWINWARP_RETURN_IF_ERROR(
            merge_into_file(path, std::exchange(rows, {})));
      path = row_path;
      *rows.add_rows() = row;
    }
    begin = window.end();
  }
  return path.empty() ? absl::OkStatus() : merge_into_file(path, rows);
}

}  // namespace

absl::Status back_up_table(const BodyFetcher& fetch_body,
                           const fs::path& backup_directory,
                           Time commit_point) {
  const absl::Status status = copy_table_range(fetch_body, backup_directory, "",
                                               get_prefix_end(kTokenRowPrefix));
  // The nodes of an earlier release lack the route.
  if (absl::IsNotFound(status)) return absl::OkStatus();
  TWINWARP_RETURN_IF_ERROR(status);
  TWINWARP_ASSIGN_OR_RETURN(std::set<Time> days,
                            list_audit_days(backup_directory));
  // Later files may be from a node whose clock was ahead.
  days.erase(days.upper_bound(commit_point), days.end());
  // An entry may get its status, or reach a quorum, after midnight.
  const Time begin_time = days.size() < 2 ? 0 : *std::next(days.rbegin());
  return copy_table_range(fetch_body, backup_directory,
                          get_first_audit_key(begin_time), kTableEnd);
}

absl::Status read_table_backup(
    const fs::path& backup_directory, bool is_voter,
    const std::function<absl::Status(const pb::TableRows&)>& store) {
  std::vector<fs::path> paths;
  if (fs::exists(backup_directory / kTokenRowsFile))
    paths.push_back(backup_directory / kTokenRowsFile);
  if (is_voter) {
    TWINWARP_ASSIGN_OR_RETURN(const std::set<Time> days,
                              list_audit_days(backup_directory));
    for (const Time day : days)
      paths.push_back(get_audit_path(backup_directory, day));
  }
  for (const fs::path& path : paths) {
    pb::TableRows rows;
    const absl::Status status = read_backup_message(path, rows);
    if (absl::IsDataLoss(status)) {
      return absl::DataLossError(
          fmt::format("{}; delete it to continue without its entries",
                      std::string(status.message())));
    }
    TWINWARP_RETURN_IF_ERROR(status);
    TWINWARP_RETURN_IF_ERROR(store(rows));
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
