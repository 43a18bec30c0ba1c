#include "node/table_backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "absl/strings/escaping.h"
#include "base/files.h"
#include "node/backup_archive.h"
#include "table/table_keys.h"
#include "table/table_outbox.h"
#include "table/table_store.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTokenRowsFile = "tokens";
constexpr const char* kAuditDirectory = "audit";
constexpr std::size_t kDateSize = sizeof("2026-03-02") - 1;
constexpr Duration kAuditFileDuration = 24 * kHour;
// In each run, chosen at random, which replaces a damaged or outdated file.
constexpr std::size_t kVerifiedAuditDayCount = 16;

// Returns the rows from `begin` on.
using WindowReader =
    std::function<absl::StatusOr<pb::TableWindow>(const std::string& begin)>;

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

absl::StatusOr<pb::TableWindow> fetch_table_window(
    const BodyFetcher& fetch_body, const std::string& begin) {
  TWINWARP_ASSIGN_OR_RETURN(
      const std::string body,
      fetch_body("/v1/table-rows?begin=" + absl::BytesToHexString(begin)));
  pb::TableWindow window;
  if (!window.ParseFromString(body) || window.end() <= begin)
    return absl::DataLossError("GET /v1/table-rows did not return rows");
  return window;
}

// Copies the rows in [begin, end), which must be those of whole files.
absl::Status copy_table_range(const WindowReader& read_window,
                              const fs::path& directory, std::string begin,
                              const std::string& end) {
  fs::path path;
  pb::TableRows rows;
  while (begin < end) {
    TWINWARP_ASSIGN_OR_RETURN(const pb::TableWindow window, read_window(begin));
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
  const WindowReader read_window =
      std::bind_front(fetch_table_window, fetch_body);
  const absl::Status status = copy_table_range(
      read_window, backup_directory, "", get_prefix_end(kTokenRowPrefix));
  // The nodes of an earlier release lack the route.
  if (absl::IsNotFound(status)) return absl::OkStatus();
  TWINWARP_RETURN_IF_ERROR(status);
  TWINWARP_ASSIGN_OR_RETURN(std::set<Time> days,
                            list_audit_days(backup_directory));
  // Later files may be from a node whose clock was ahead.
  days.erase(days.upper_bound(commit_point), days.end());
  // An entry may get its status, or reach a quorum, after midnight.
  for (int count = 0; count < 2 && !days.empty(); ++count)
    days.erase(std::prev(days.end()));
  std::vector<Time> verified_days;
  std::ranges::sample(days, std::back_inserter(verified_days),
                      kVerifiedAuditDayCount,
                      std::mt19937(std::random_device()()));
  for (const Time day : verified_days) days.erase(day);
  Time begin_time = 0;
  for (const Time skipped_day : days) {
    TWINWARP_RETURN_IF_ERROR(copy_table_range(
        read_window, backup_directory, get_first_audit_key(begin_time),
        get_first_audit_key(skipped_day)));
    begin_time = skipped_day + kAuditFileDuration;
  }
  return copy_table_range(read_window, backup_directory,
                          get_first_audit_key(begin_time), kTableEnd);
}

absl::Status copy_stored_table(Storage& storage,
                               const fs::path& backup_directory) {
  TableStore store(storage);
  TWINWARP_RETURN_IF_ERROR(copy_table_range(
      [&store](const std::string& begin) {
        return store.read_window(begin, kTableEnd);
      },
      backup_directory, "", kTableEnd));
  pb::TableWindow outbox;
  outbox.set_end(kTableEnd);
  for (auto& [key, row] : read_outbox_rows(storage))
    *outbox.add_rows() = std::move(row);
  return copy_table_range([&outbox](const std::string&) { return outbox; },
                          backup_directory, "", kTableEnd);
}

absl::StatusOr<std::set<std::string>> list_table_files(
    const fs::path& backup_directory) {
  std::set<std::string> names;
  if (fs::exists(backup_directory / kTokenRowsFile))
    names.insert(kTokenRowsFile);
  TWINWARP_ASSIGN_OR_RETURN(const std::set<Time> days,
                            list_audit_days(backup_directory));
  for (const Time day : days) names.insert(get_audit_path("", day));
  return names;
}

absl::Status read_table_backup(
    const fs::path& backup_directory, bool is_voter,
    const std::function<absl::Status(const pb::TableRows&)>& store) {
  TWINWARP_ASSIGN_OR_RETURN(const std::set<std::string> names,
                            list_table_files(backup_directory));
  for (const std::string& name : names) {
    if (!is_voter && name != kTokenRowsFile) continue;
    pb::TableRows rows;
    const absl::Status status =
        read_backup_message(backup_directory / name, rows);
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
