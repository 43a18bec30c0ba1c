#include "storage/database.h"

#include <fmt/format.h>

#include <utility>

#include "base/check.h"
#include "storage/file_bytes.h"
#include "storage/storage_key.h"

namespace twinwarp {

Database::Database(std::filesystem::path directory)
    : directory_(std::move(directory)),
      values_(directory_ / "values"),
      log_(directory_) {}

absl::Status Database::write(std::span<const OperationView> operations) {
  const std::lock_guard lock(write_mutex_);
  return append_record(operations);
}

absl::Status Database::write(const WriteBatch& batch) {
  std::vector<OperationView> operations;
  operations.reserve(batch.operations.size());
  for (const auto& [type, key, argument] : batch.operations) {
    operations.push_back({type, key, *argument});
  }
  return write(operations);
}

absl::Status Database::append_record(
    std::span<const OperationView> operations) {
  if (operations.empty() || !write_status_.ok()) return write_status_;
  for (const auto& [type, key, argument] : operations) {
    TWINWARP_CHECK(!key.empty() && key.size() <= ValueFiles::kMaxKeySize);
  }
  std::string record =
      encode_log_record(log_.get_end(), next_order_, operations);
  if (!log_.has_room(record.size())) {
    write_status_ = start_next_file();
    record = encode_log_record(log_.get_end(), next_order_, operations);
  }
  const RecordAddress address = log_.get_end();
  if (write_status_.ok()) write_status_ = log_.append_durably(record);
  if (write_status_.ok()) apply_record(parse_log_record(address, record));
  return write_status_;
}

absl::Status Database::start_next_file() {
  const std::uint64_t number = log_.get_end().file_number + 1;
  TWINWARP_RETURN_IF_ERROR(log_.open_end({number, 0}));
  const std::lock_guard lock(index_mutex_);
  files_[number].first_sequence = next_order_.sequence;
  return absl::OkStatus();
}

void Database::apply_record(const StoredRecord& record) {
  using Type = WriteBatch::Operation::Type;
  const auto [number, offset] = record.address;
  next_order_ = {record.order.generation, record.order.sequence + 1};
  const std::lock_guard lock(index_mutex_);
  FileUsage& file = files_.at(number);
  ++file.record_count;
  file.size = offset + record.bytes.size();
  for (const auto& [type, key, argument] : record.operations) {
    const auto first = index_.lower_bound(key);
    const auto last = type == Type::kEraseRange
                          ? index_.lower_bound(std::max(key, argument))
                          : index_.upper_bound(key);
    for (auto entry = first; entry != last; ++entry) {
      if (!entry->first.starts_with(kLogPrefix)) continue;
      files_.at(entry->second.address.file_number).transient_bytes -=
          entry->first.size() + entry->second.size;
    }
    const auto next = index_.erase(first, last);
    if (type != Type::kPut) continue;
    index_.try_emplace(
        next, std::string(key),
        Location{{number, offset + (argument.data() - record.bytes.data())},
                 argument.size(),
                 hash_bytes(argument)});
    if (key.starts_with(kLogPrefix))
      file.transient_bytes += key.size() + argument.size();
  }
}

std::optional<Database::Location> Database::find_location(
    std::string_view key) {
  const std::lock_guard lock(index_mutex_);
  const auto entry = index_.find(key);
  return entry == index_.end() ? std::nullopt : std::optional(entry->second);
}

absl::StatusOr<std::string> Database::read_location(
    std::string_view key, const Location& location) const {
  const auto [number, offset] = location.address;
  if (number == 0)
    return values_.read_value(key, BlockReader::Source::kPageCache);
  const std::filesystem::path path = log_.get_file_path(number);
  // A read-ahead that overlaps a direct write can leave an outdated page.
  for (const auto source :
       {BlockReader::Source::kPageCache, BlockReader::Source::kDevice}) {
    TWINWARP_ASSIGN_OR_RETURN(const BlockReader file,
                              BlockReader::open(path, source));
    std::string value = file.read_range(offset, location.size);
    if (hash_bytes(value) == location.checksum) return value;
  }
  return absl::DataLossError(
      fmt::format("{} is damaged at offset={}", path.string(), offset));
}

absl::StatusOr<std::optional<std::string>> Database::read(
    std::string_view key) {
  const std::shared_lock lock(readers_mutex_);
  const std::optional<Location> location = find_location(key);
  if (!location) return std::nullopt;
  return read_location(key, *location);
}

std::vector<std::string> Database::list_keys(std::string_view begin,
                                             std::string_view end) {
  std::vector<std::string> keys;
  const std::lock_guard lock(index_mutex_);
  for (auto entry = index_.lower_bound(begin);
       entry != index_.end() && entry->first < end; ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

absl::Status Database::scan(std::string_view begin, std::string_view end,
                            EntryVisitor visit) {
  for (const std::string& key : list_keys(begin, end)) {
    TWINWARP_ASSIGN_OR_RETURN(const auto value, read(key));
    if (value && !visit(key, *value)) break;
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
