// The part of Database that frees and verifies its files.

#include <fmt/format.h>

#include <deque>

#include "storage/database.h"
#include "storage/storage.pb.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

// A node without replicas never erases its last entries with kLogPrefix. They
// are appended again once the log exceeds their size by this factor and margin.
constexpr std::uint64_t kMaxLogGrowthFactor = 4;
constexpr std::uint64_t kLogMarginBytes = 4 * LogFiles::kMaxFileSize;
// Bounds how long a write waits for append_again.
constexpr std::size_t kAppendAgainBytes = 256 << 10;
// Bounds how long other maintenance and a shutdown wait. A move has two syncs.
constexpr std::size_t kMaxMovedValueCount = 128;
constexpr std::size_t kVerifiedValueBytes = 16 << 20;
constexpr std::size_t kMinVerifiedBytesPerFile = 256 << 10;

}  // namespace

absl::Status Database::maintain_files() {
  absl::Status status;
  if (const auto retirement = std::exchange(retirement_, std::nullopt)) {
    status = continue_retirement(*retirement);
  } else if (const auto end_number = find_retirable_end()) {
    status = continue_retirement({*end_number});
  }
  status.Update(log_.prepare_next_file());
  return status;
}

std::optional<std::uint64_t> Database::find_retirable_end() {
  const std::lock_guard lock(index_mutex_);
  std::uint64_t size = 0;
  std::uint64_t max_size = kLogMarginBytes;
  for (const auto& [number, file] : files_) {
    size += file.size;
    max_size += kMaxLogGrowthFactor * file.transient_bytes;
  }
  auto kept = files_.begin();
  for (; std::next(kept) != files_.end() &&
         (kept->second.transient_bytes == 0 || size > max_size);
       ++kept) {
    size -= kept->second.size;
  }
  return kept == files_.begin() ? std::nullopt : std::optional(kept->first);
}

absl::Status Database::continue_retirement(const Retirement& retirement) {
  std::vector<std::pair<std::string, Location>> entries;
  {
    const std::lock_guard lock(index_mutex_);
    for (auto entry = index_.upper_bound(retirement.last_key);
         entry != index_.end() && entries.size() < kMaxMovedValueCount;
         ++entry) {
      const std::uint64_t number = entry->second.address.file_number;
      if (number > 0 && number < retirement.end_number &&
          !entry->first.starts_with(kLogPrefix))
        entries.emplace_back(*entry);
    }
  }
  if (entries.size() < kMaxMovedValueCount)
    return retire_files(retirement.end_number);
  for (const auto& [key, location] : entries)
    TWINWARP_RETURN_IF_ERROR(move_to_value_file(key, location));
  retirement_ = {retirement.end_number, entries.back().first};
  return absl::OkStatus();
}

absl::Status Database::retire_files(std::uint64_t end_number) {
  std::vector<std::string> transient_keys;
  std::vector<std::string> lasting_keys;
  pb::Manifest manifest;
  manifest.set_first_file_number(end_number);
  {
    const std::lock_guard lock(index_mutex_);
    manifest.set_first_sequence(files_.at(end_number).first_sequence);
    for (const auto& [key, location] : index_) {
      if (location.address.file_number >= end_number) continue;
      (key.starts_with(kLogPrefix) ? transient_keys : lasting_keys)
          .push_back(key);
    }
  }
  TWINWARP_RETURN_IF_ERROR(append_again(transient_keys));
  // A key that is written or erased meanwhile has a record in a kept file.
  std::set<std::string> obsolete_keys = value_file_keys_;
  for (const std::string& key : lasting_keys) {
    const std::optional<Location> location = find_location(key);
    if (!location || location->address.file_number >= end_number) continue;
    TWINWARP_RETURN_IF_ERROR(move_to_value_file(key, *location));
    manifest.add_keys(key);
    obsolete_keys.erase(key);
  }
  TWINWARP_RETURN_IF_ERROR(write_manifest(directory_, manifest));

  {
    const std::lock_guard readers_lock(readers_mutex_);
    const std::lock_guard lock(index_mutex_);
    files_.erase(files_.begin(), files_.find(end_number));
  }
  for (const std::string& key : obsolete_keys) {
    TWINWARP_RETURN_IF_ERROR(values_.remove_value(key));
    value_file_keys_.erase(key);
  }
  return log_.recycle_files(end_number);
}

absl::Status Database::append_again(std::span<const std::string> keys) {
  for (auto key = keys.begin(); key != keys.end();) {
    const std::lock_guard lock(write_mutex_);
    std::deque<std::string> values;
    std::vector<OperationView> operations;
    for (std::size_t size = 0; key != keys.end() && size < kAppendAgainBytes;
         ++key) {
      TWINWARP_ASSIGN_OR_RETURN(auto value, read(*key));
      if (!value) continue;
      size += round_up_to_block(value->size());
      operations.push_back({WriteBatch::Operation::Type::kPut, *key,
                            values.emplace_back(*std::move(value))});
    }
    TWINWARP_RETURN_IF_ERROR(append_record(operations));
  }
  return absl::OkStatus();
}

absl::Status Database::move_to_value_file(const std::string& key,
                                          const Location& location) {
  const std::uint64_t number = location.address.file_number;
  if (number == 0) return absl::OkStatus();
  TWINWARP_ASSIGN_OR_RETURN(const std::string value,
                            read_location(key, location));
  value_file_keys_.insert(key);
  TWINWARP_RETURN_IF_ERROR(values_.write_value(key, value));
  const std::lock_guard lock(index_mutex_);
  if (const auto entry = index_.find(key);
      entry != index_.end() && entry->second.address.file_number == number) {
    entry->second = {};
  }
  return absl::OkStatus();
}

absl::Status Database::verify_next_files() {
  TWINWARP_RETURN_IF_ERROR(verify_next_log_file());
  auto key = value_file_keys_.lower_bound(next_verified_key_);
  for (std::size_t size = 0;
       key != value_file_keys_.end() && size < kVerifiedValueBytes; ++key) {
    const std::optional<Location> location = find_location(*key);
    if (!location || location->address.file_number != 0) continue;
    TWINWARP_ASSIGN_OR_RETURN(
        const std::string value,
        values_.read_value(*key, BlockReader::Source::kDevice));
    size += std::max(value.size(), kMinVerifiedBytesPerFile);
  }
  next_verified_key_ = key == value_file_keys_.end() ? "" : *key;
  return absl::OkStatus();
}

absl::Status Database::verify_next_log_file() {
  FileUsage usage;
  {
    const std::lock_guard lock(index_mutex_);
    const auto next = files_.upper_bound(verified_file_number_);
    std::tie(verified_file_number_, usage) =
        *(next == files_.end() ? files_.begin() : next);
  }
  const std::filesystem::path path = log_.get_file_path(verified_file_number_);
  TWINWARP_ASSIGN_OR_RETURN(
      const BlockReader file,
      BlockReader::open(path, BlockReader::Source::kDevice));
  std::uint64_t intact_count = 0;
  visit_intact_records(verified_file_number_, file.read_range(0, usage.size),
                       [&](const StoredRecord&) { ++intact_count; });
  if (intact_count == usage.record_count) return absl::OkStatus();
  return absl::DataLossError(fmt::format("{} has {} damaged records",
                                         path.string(),
                                         usage.record_count - intact_count));
}

}  // namespace twinwarp
