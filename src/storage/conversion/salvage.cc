#include "storage/conversion/salvage.h"

#include <fcntl.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/write_batch.h>
#include <spdlog/spdlog.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "storage/conversion/log_reader.h"
#include "storage/conversion/rocksdb_support.h"
#include "storage/file_io.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

// Keys that differ within this many bytes are told apart after a damaged block.
constexpr int kSearchKeySize = 48;
constexpr int kSequenceBitCount = 56;

// Returns `key` + 2^`exponent`, taking it as a big-endian number.
std::optional<std::string> add_power_of_two(std::string key, int exponent) {
  key.resize(kSearchKeySize);
  unsigned carry = 1U << (exponent % 8);
  for (int index = kSearchKeySize - 1 - exponent / 8; index >= 0; --index) {
    carry += static_cast<unsigned char>(key[index]);
    key[index] = static_cast<char>(carry);
    carry >>= 8;
  }
  if (carry != 0) return std::nullopt;
  key.erase(key.find_last_not_of('\0') + 1);
  return key;
}

// An iterator that has met a damaged block may repeat the error for an intact
// one, so each seek needs a new iterator.
std::unique_ptr<rocksdb::Iterator> seek_key(
    rocksdb::SstFileReader& table, std::string_view key,
    const rocksdb::ReadOptions& options = {}) {
  std::unique_ptr<rocksdb::Iterator> iterator(table.NewIterator(options));
  iterator->Seek(key);
  return iterator;
}

// Returns the lowest key after the damaged block that follows `key`, by
// exponential and then binary search of the key space. `error` identifies the
// block, because it contains the offset.
std::optional<std::string> find_key_after_damage(rocksdb::SstFileReader& table,
                                                 std::string key,
                                                 const std::string& error) {
  std::optional<std::string> later_key;
  const auto probe_key = [&](int exponent) {
    std::optional<std::string> target = add_power_of_two(key, exponent);
    if (!target) return true;
    if (seek_key(table, *target)->status().ToString() == error) {
      key = *std::move(target);
      return false;
    }
    later_key = std::move(target);
    return true;
  };
  int exponent = 0;
  while (exponent < 8 * kSearchKeySize && !probe_key(exponent)) ++exponent;
  while (exponent > 0) probe_key(--exponent);
  // As numbers, keys that differ in trailing zeros are equal.
  key.push_back('\0');
  if (seek_key(table, key)->status().ToString() != error) return key;
  return later_key;
}

class SequenceBound : public rocksdb::Snapshot {
 public:
  explicit SequenceBound(std::uint64_t sequence) : sequence_(sequence) {}

  std::uint64_t GetSequenceNumber() const override { return sequence_; }
  std::int64_t GetUnixTime() const override { return 0; }
  std::uint64_t GetTimestamp() const override { return 0; }

 private:
  std::uint64_t sequence_;
};

// Fails if `error` is a read error of the table at `path`, and no bad sector
// explains it. The conversion deletes a table after it has skipped its damage.
absl::Status confirm_table_damage(const fs::path& path,
                                  const rocksdb::Status& error) {
  if (!is_read_error(error)) return absl::OkStatus();
  constexpr auto kSource = BlockReader::Source::kDevice;
  TWINWARP_ASSIGN_OR_RETURN(const std::string bytes,
                            read_blocks(path, kSource, UnreadableFile::kFails));
  TWINWARP_ASSIGN_OR_RETURN(const BlockReader file,
                            BlockReader::open(path, kSource));
  if (file.read_range(0, bytes.size()) == bytes && !file.check_reads().ok()) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(error.ToString());
}

// Returns null if the table is unreadable or belongs to another column family.
absl::StatusOr<std::unique_ptr<rocksdb::SstFileReader>> open_table(
    const fs::path& path, std::string_view family) {
  auto table =
      std::make_unique<rocksdb::SstFileReader>(create_table_reader_options());
  const rocksdb::Status open_status = table->Open(path);
  TWINWARP_RETURN_IF_ERROR(confirm_table_damage(path, open_status));
  const absl::Status status = convert_status(open_status);
  if (absl::IsDataLoss(status)) {
    spdlog::warn("skipping the unreadable table {}: {}", path.string(),
                 std::string(status.message()));
    return nullptr;
  }
  TWINWARP_RETURN_IF_ERROR(status);
  if (table->GetTableProperties()->column_family_name != family) return nullptr;
  return table;
}

// Returns the sequence number of the newest version of `key`. A table's
// iterator does not expose it, so it is the lowest snapshot that sees that
// value.
std::uint64_t find_sequence(rocksdb::SstFileReader& table,
                            std::string_view key) {
  const auto read_at = [&](std::uint64_t sequence) {
    const SequenceBound snapshot(sequence);
    rocksdb::ReadOptions options;
    options.snapshot = &snapshot;
    const std::string end = std::string(key) + '\0';
    const rocksdb::Slice upper_bound(end);
    options.iterate_upper_bound = &upper_bound;
    const auto entry = seek_key(table, key, options);
    return entry->Valid() ? std::optional(entry->value().ToString())
                          : std::nullopt;
  };
  std::uint64_t sequence = (std::uint64_t{1} << kSequenceBitCount) - 1;
  const std::optional<std::string> value = read_at(sequence);
  for (int bit = kSequenceBitCount - 1; bit >= 0; --bit) {
    const std::uint64_t lower = sequence - (std::uint64_t{1} << bit);
    if (read_at(lower) == value) sequence = lower;
  }
  return sequence;
}

absl::Status drain_iterator(rocksdb::Iterator& iterator, std::string& last_key,
                            EntrySink sink) {
  for (; iterator.Valid(); iterator.Next()) {
    last_key = iterator.key().ToString();
    TWINWARP_RETURN_IF_ERROR(sink(last_key, iterator.value().ToStringView()));
  }
  return absl::OkStatus();
}

absl::Status read_table(const fs::path& path, rocksdb::SstFileReader& table,
                        EntrySink sink) {
  for (std::optional<std::string> key = ""; key;) {
    const auto iterator = seek_key(table, *key);
    TWINWARP_RETURN_IF_ERROR(drain_iterator(*iterator, *key, sink));
    if (iterator->status().ok()) break;
    TWINWARP_RETURN_IF_ERROR(confirm_table_damage(path, iterator->status()));
    const std::string error = iterator->status().ToString();
    spdlog::warn("skipping a damaged block: {}", error);
    key = find_key_after_damage(table, *key, error);
  }
  return absl::OkStatus();
}

// Applies the operations of write batches on one column family to `entries`.
struct BatchReplayer : rocksdb::WriteBatch::Handler {
  explicit BatchReplayer(std::string_view family)
      : family_id(family == kSegmentFamily ? 1 : 0) {}

  rocksdb::Status PutCF(std::uint32_t id, const rocksdb::Slice& key,
                        const rocksdb::Slice& value) override {
    if (id == family_id) entries[key.ToString()] = value.ToString();
    return rocksdb::Status::OK();
  }

  rocksdb::Status DeleteCF(std::uint32_t id,
                           const rocksdb::Slice& key) override {
    if (id == family_id) entries.erase(key.ToString());
    return rocksdb::Status::OK();
  }

  rocksdb::Status DeleteRangeCF(std::uint32_t id, const rocksdb::Slice& begin,
                                const rocksdb::Slice& end) override {
    if (id == family_id && begin.compare(end) < 0) {
      entries.erase(entries.lower_bound(begin.ToString()),
                    entries.lower_bound(end.ToString()));
    }
    return rocksdb::Status::OK();
  }

  std::uint32_t family_id;
  std::map<std::string, std::string> entries;
};

}  // namespace

absl::Status salvage_table(const fs::path& path, std::string_view family,
                           EntrySink sink) {
  TWINWARP_ASSIGN_OR_RETURN(const auto table, open_table(path, family));
  return table ? read_table(path, *table, sink) : absl::OkStatus();
}

absl::Status salvage_logs(const fs::path& directory, std::string_view family,
                          EntrySink sink) {
  TWINWARP_ASSIGN_OR_RETURN(const auto logs,
                            list_numbered_files(directory, ".log"));
  BatchReplayer replayer(family);
  for (const auto& [number, path] : logs) {
    TWINWARP_ASSIGN_OR_RETURN(const std::string log,
                              read_blocks(path, BlockReader::Source::kPageCache,
                                          UnreadableFile::kFails));
    const auto replay_record = [&](std::string record) {
      const rocksdb::Status status =
          rocksdb::WriteBatch(std::move(record)).Iterate(&replayer);
      if (status.ok()) return;
      spdlog::warn("skipping the rest of a log record: {}", status.ToString());
    };
    visit_log_records(log, replay_record);
  }
  for (const auto& [key, value] : replayer.entries) {
    TWINWARP_RETURN_IF_ERROR(sink(key, value));
  }
  return absl::OkStatus();
}

absl::Status salvage_database(const fs::path& directory, EntrySink sink) {
  TWINWARP_ASSIGN_OR_RETURN(const auto files,
                            list_numbered_files(directory, ".sst"));
  // File numbers do not order the versions of a key: a compaction writes old
  // versions to a new file.
  std::map<std::string, std::shared_ptr<rocksdb::SstFileReader>> newest_tables;
  for (const auto& [number, path] : files) {
    TWINWARP_ASSIGN_OR_RETURN(
        const std::shared_ptr<rocksdb::SstFileReader> table,
        open_table(path, rocksdb::kDefaultColumnFamilyName));
    if (!table) continue;
    const auto add_version = [&](std::string_view key, std::string_view value) {
      auto& newest = newest_tables[std::string(key)];
      if (newest && find_sequence(*newest, key) > find_sequence(*table, key)) {
        return absl::OkStatus();
      }
      newest = table;
      return sink(key, value);
    };
    TWINWARP_RETURN_IF_ERROR(read_table(path, *table, add_version));
  }
  return salvage_logs(directory, rocksdb::kDefaultColumnFamilyName, sink);
}

}  // namespace twinwarp
