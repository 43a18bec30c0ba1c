#include "storage/database.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdarg>

#include "absl/strings/match.h"
#include "base/files.h"
#include "storage/zero_filled_log.h"

// journal/storage-engine.md has the measurements behind the options.
namespace twinwarp {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;

// History segments are large and permanent, everything else is small and mostly
// short-lived. Separate column families keep compactions of the second kind
// from rewriting the first.
constexpr std::string_view kSegmentKeysBegin = "s";
constexpr std::string_view kSegmentKeysEnd = "t";
constexpr std::size_t kLogFamily = 0;
constexpr std::size_t kSegmentFamily = 1;

// Replaces RocksDB's LOG file, which would grow in the data directory.
class WarningLogger : public rocksdb::Logger {
 public:
  WarningLogger() : Logger(rocksdb::InfoLogLevel::WARN_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::warn("rocksdb: {}", text.data());
  }
};

rocksdb::DBOptions get_database_options() {
  rocksdb::DBOptions options;
  options.env = get_zero_filled_log_environment();
  options.info_log = std::make_shared<WarningLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.max_open_files = 256;
  options.max_file_opening_threads = 1;
  options.allow_fallocate = false;
  options.max_total_wal_size = 32 * kMebibyte;
  options.max_manifest_file_size = 16 * kMebibyte;
  // Starts writeback early, so that a flush does not delay a log sync.
  options.bytes_per_sync = kMebibyte;
  options.track_and_verify_wals_in_manifest = true;
  options.avoid_unnecessary_blocking_io = true;
  // The owner recovers from a write error by reopening.
  options.max_bgerror_resume_count = 0;
  return options;
}

std::vector<rocksdb::ColumnFamilyDescriptor> get_family_descriptors() {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(16 * kMebibyte, 0);
  table.cache_index_and_filter_blocks = true;
  table.block_size = 16 * 1024;

  rocksdb::ColumnFamilyOptions log;
  log.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  log.compression = rocksdb::kNoCompression;
  log.write_buffer_size = 8 * kMebibyte;
  log.max_write_buffer_number = 3;
  log.level_compaction_dynamic_level_bytes = true;
  log.target_file_size_base = 16 * kMebibyte;
  // A throttled write would delay a commit round; a compaction backlog only
  // slows the rare reads.
  log.level0_slowdown_writes_trigger = 200;
  log.level0_stop_writes_trigger = 400;
  log.soft_pending_compaction_bytes_limit = 0;
  log.hard_pending_compaction_bytes_limit = 0;

  rocksdb::ColumnFamilyOptions segments = log;
  segments.target_file_size_base = 64 * kMebibyte;
  segments.max_bytes_for_level_base = 64 * kMebibyte;
  // Most log records are erased before their first compaction.
  log.level0_file_num_compaction_trigger = 16;
  return {{rocksdb::kDefaultColumnFamilyName, log}, {"segments", segments}};
}

absl::Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  const std::string text = status.ToString();
  // RocksDB reports any failure to open a table as corruption, even a lack of
  // file descriptors or of permission.
  const bool is_access_error = absl::StrContains(text, "While open a file") &&
                               !absl::StrContains(text, "No such file");
  // A missing CURRENT file or column family is reported as InvalidArgument.
  const bool is_damaged = status.IsCorruption() || status.IsPathNotFound() ||
                          status.IsNotFound() || status.IsInvalidArgument();
  return is_damaged && !is_access_error ? absl::DataLossError(text)
                                        : absl::UnavailableError(text);
}

}  // namespace

// The rename makes creation atomic. So a directory that lacks a file is known
// to be damaged, and RocksDB never initializes it and deletes the other files.
absl::Status Database::create(const std::filesystem::path& directory) {
  const std::filesystem::path temporary = directory.string() + ".new";
  std::error_code ignored;
  std::filesystem::remove_all(temporary, ignored);
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(temporary));
  {
    rocksdb::DBOptions options = get_database_options();
    options.create_if_missing = true;
    options.create_missing_column_families = true;
    Database created;
    rocksdb::DB* handle = nullptr;
    const rocksdb::Status status =
        rocksdb::DB::Open(options, temporary, get_family_descriptors(),
                          &created.families_, &handle);
    created.database_.reset(handle);
    if (!status.ok()) return absl::UnavailableError(status.ToString());
  }
  return rename_durably(temporary, directory);
}

absl::StatusOr<std::unique_ptr<Database>> Database::open(
    const std::filesystem::path& directory) {
  std::error_code error;
  if (!std::filesystem::exists(directory, error) && !error) {
    TWINWARP_RETURN_IF_ERROR(create(directory));
  }
  std::unique_ptr<Database> result(new Database);
  const auto open_with = [&](rocksdb::WALRecoveryMode mode) {
    rocksdb::DBOptions options = get_database_options();
    options.wal_recovery_mode = mode;
    rocksdb::DB* handle = nullptr;
    rocksdb::Status status =
        rocksdb::DB::Open(options, directory, get_family_descriptors(),
                          &result->families_, &handle);
    result->database_.reset(handle);
    return status;
  };
  rocksdb::Status status =
      open_with(rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords);
  if (status.IsCorruption()) {
    // A power loss can tear the last record on every node at once, so a bad
    // checksum must not cost the whole database. The records before it are a
    // past state of the disk, which the protocol tolerates.
    spdlog::warn("database {}: {}; recovering the writes before the damage",
                 directory.string(), status.ToString());
    status = open_with(rocksdb::WALRecoveryMode::kPointInTimeRecovery);
  }
  TWINWARP_RETURN_IF_ERROR(convert_status(status));
  return result;
}

Database::~Database() {
  if (!database_) return;
  for (rocksdb::ColumnFamilyHandle* family : families_) {
    database_->DestroyColumnFamilyHandle(family);
  }
}

rocksdb::ColumnFamilyHandle* Database::get_family(std::string_view key) const {
  return families_[key.starts_with(kSegmentKeysBegin) ? kSegmentFamily
                                                      : kLogFamily];
}

std::vector<Database::KeyRange> Database::split_by_family(
    std::string_view begin, std::string_view end) const {
  std::vector<KeyRange> ranges;
  for (const std::string_view limit : {std::min(end, kSegmentKeysBegin),
                                       std::min(end, kSegmentKeysEnd), end}) {
    if (begin >= limit) continue;
    ranges.push_back({get_family(begin), begin, limit});
    begin = limit;
  }
  return ranges;
}

absl::Status Database::write(std::span<const WriteBatch> batches) {
  rocksdb::WriteBatch merged;
  for (const WriteBatch& batch : batches) {
    for (const auto& [type, key, argument] : batch.operations) {
      switch (type) {
        case WriteBatch::Operation::Type::kPut:
          TWINWARP_RETURN_IF_ERROR(
              convert_status(merged.Put(get_family(key), key, argument)));
          break;
        case WriteBatch::Operation::Type::kErase:
          merged.Delete(get_family(key), key);
          break;
        case WriteBatch::Operation::Type::kEraseRange:
          for (const KeyRange& range : split_by_family(key, argument)) {
            merged.DeleteRange(range.family, range.begin, range.end);
          }
          break;
      }
    }
  }
  if (merged.Count() == 0) return absl::OkStatus();
  rocksdb::WriteOptions options;
  options.sync = true;
  return convert_status(database_->Write(options, &merged));
}

absl::StatusOr<std::optional<std::string>> Database::read(
    std::string_view key) {
  std::string value;
  const rocksdb::Status status =
      database_->Get(rocksdb::ReadOptions(), get_family(key), key, &value);
  if (status.IsNotFound()) return std::nullopt;
  TWINWARP_RETURN_IF_ERROR(convert_status(status));
  return value;
}

absl::Status Database::scan(
    std::string_view begin, std::string_view end,
    absl::FunctionRef<bool(std::string_view, std::string_view)> visit) {
  for (const KeyRange& range : split_by_family(begin, end)) {
    const rocksdb::Slice upper_bound(range.end);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(
        database_->NewIterator(options, range.family));
    for (iterator->Seek(range.begin); iterator->Valid(); iterator->Next()) {
      if (!visit(iterator->key().ToStringView(),
                 iterator->value().ToStringView())) {
        return absl::OkStatus();
      }
    }
    TWINWARP_RETURN_IF_ERROR(convert_status(iterator->status()));
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
