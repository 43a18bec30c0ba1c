#include "storage/database.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <rocksdb/db.h>
#include <rocksdb/listener.h>
#include <rocksdb/sst_file_reader.h>
#include <unistd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <limits>
#include <map>

#include "storage/file_io.h"
#include "storage/log_reader.h"
#include "storage/rocksdb_support.h"
#include "storage/salvage.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

class DamageListener : public rocksdb::EventListener {
 public:
  explicit DamageListener(StatusCallback on_damage)
      : on_damage_(std::move(on_damage)) {}

  // Clearing `error` keeps RocksDB from refusing all further writes.
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason,
                         rocksdb::Status* error) override {
    const absl::Status status = convert_status(*error);
    if (reason == rocksdb::BackgroundErrorReason::kCompaction &&
        absl::IsDataLoss(status)) {
      *error = rocksdb::Status::OK();
      on_damage_(status);
    }
  }

 private:
  const StatusCallback on_damage_;
};

std::map<std::uint64_t, fs::path> list_live_tables(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::map<std::uint64_t, fs::path> tables;
  for (const rocksdb::LiveFileMetaData& file : files) {
    tables[file.file_number] =
        fs::path(file.directory) / file.relative_filename;
  }
  return tables;
}

absl::StatusOr<std::string> read_log(const fs::path& path) {
  TWINWARP_ASSIGN_OR_RETURN(
      const BlockReader log,
      BlockReader::open(path, BlockReader::Source::kPageCache));
  return log.read_range(0, log.get_size());
}

// Returns the largest number if the write-ahead logs have no record.
absl::StatusOr<std::uint64_t> read_first_logged_sequence(
    const fs::path& directory) {
  std::uint64_t first = std::numeric_limits<std::uint64_t>::max();
  TWINWARP_ASSIGN_OR_RETURN(const auto logs,
                            list_numbered_files(directory, ".log"));
  for (const auto& [number, path] : logs) {
    TWINWARP_ASSIGN_OR_RETURN(const std::string log, read_log(path));
    visit_log_records(log, [&](std::string record) {
      record.resize(sizeof(first));
      first = std::min(
          first, boost::endian::load_little_u64(
                     reinterpret_cast<const unsigned char*>(record.data())));
    });
  }
  return first;
}

// Because zeros follow it, RocksDB would take an interrupted write for damage.
absl::Status erase_torn_record(const fs::path& directory) {
  TWINWARP_ASSIGN_OR_RETURN(auto logs, list_numbered_files(directory, ".log"));
  for (; !logs.empty(); logs.pop_back()) {
    const fs::path& path = logs.back().second;
    TWINWARP_ASSIGN_OR_RETURN(const std::string log, read_log(path));
    const std::size_t end = visit_log_records(log, [](const std::string&) {});
    if (log.find_first_not_of('\0', end) != std::string::npos &&
        truncate(path.c_str(), static_cast<off_t>(end)) != 0) {
      return get_file_error("truncate", path);
    }
    if (!log.empty()) break;
  }
  return absl::OkStatus();
}

// RocksDB takes a truncated MANIFEST for an interrupted write, and would delete
// the tables that only the lost part lists.
absl::Status check_manifest(const fs::path& directory, rocksdb::DB& database) {
  const auto live = list_live_tables(database);
  TWINWARP_ASSIGN_OR_RETURN(const auto tables,
                            list_numbered_files(directory, ".sst"));
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::uint64_t last_listed_sequence = 0;
  for (const rocksdb::LiveFileMetaData& file : files) {
    last_listed_sequence = std::max(last_listed_sequence, file.largest_seqno);
  }
  TWINWARP_ASSIGN_OR_RETURN(const std::uint64_t first_logged_sequence,
                            read_first_logged_sequence(directory));
  for (const auto& [number, path] : tables) {
    if (!live.empty() && number <= live.rbegin()->first) continue;
    // An interrupted flush or compaction leaves a table that does not open, or
    // one whose entries the logs or the listed tables still have.
    if (const auto sequence = sample_table_sequence(path);
        sequence > last_listed_sequence && sequence < first_logged_sequence) {
      return absl::DataLossError(
          fmt::format("the MANIFEST does not list {}", path.string()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

Database::Database(rocksdb::DB* database) : database_(database) {}

Database::~Database() = default;

absl::StatusOr<std::unique_ptr<Database>> Database::create(
    const fs::path& directory) {
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(directory));
  rocksdb::Options options = create_rocksdb_options();
  options.create_if_missing = true;
  options.error_if_exists = true;
  rocksdb::DB* handle = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, directory, &handle);
  if (!status.ok()) return absl::UnavailableError(status.ToString());
  return std::unique_ptr<Database>(new Database(handle));
}

absl::StatusOr<std::unique_ptr<Database>> Database::open_read_only(
    const fs::path& directory, LogDamage log_damage) {
  rocksdb::Options options = create_rocksdb_options();
  if (log_damage == LogDamage::kEndsLog) {
    options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  }
  rocksdb::DB* handle = nullptr;
  TWINWARP_RETURN_IF_ERROR(convert_status(
      rocksdb::DB::OpenForReadOnly(options, directory, &handle)));
  std::unique_ptr<Database> database(new Database(handle));
  TWINWARP_RETURN_IF_ERROR(check_manifest(directory, *handle));
  return database;
}

absl::StatusOr<std::unique_ptr<Database>> Database::open(
    const fs::path& directory, StatusCallback on_damage) {
  TWINWARP_RETURN_IF_ERROR(erase_torn_record(directory));
  TWINWARP_RETURN_IF_ERROR(
      open_read_only(directory, LogDamage::kFails).status());
  rocksdb::Options options = create_rocksdb_options();
  options.listeners.push_back(
      std::make_shared<DamageListener>(std::move(on_damage)));
  rocksdb::DB* handle = nullptr;
  TWINWARP_RETURN_IF_ERROR(
      convert_status(rocksdb::DB::Open(options, directory, &handle)));
  return std::unique_ptr<Database>(new Database(handle));
}

absl::Status Database::write(
    std::span<const WriteBatch::Operation* const> operations) {
  rocksdb::WriteBatch merged;
  for (const WriteBatch::Operation* operation : operations) {
    const auto& [type, key, argument] = *operation;
    switch (type) {
      case WriteBatch::Operation::Type::kPut:
        TWINWARP_RETURN_IF_ERROR(convert_status(merged.Put(key, argument)));
        break;
      case WriteBatch::Operation::Type::kErase:
        merged.Delete(key);
        break;
      case WriteBatch::Operation::Type::kEraseRange:
        if (key < argument) merged.DeleteRange(key, argument);
        break;
    }
  }
  if (merged.Count() == 0) return absl::OkStatus();
  rocksdb::WriteOptions options;
  options.sync = true;
  return convert_status(database_->Write(options, &merged));
}

absl::Status Database::write(const WriteBatch& batch) {
  std::vector<const WriteBatch::Operation*> operations;
  operations.reserve(batch.operations.size());
  for (const auto& operation : batch.operations) {
    operations.push_back(&operation);
  }
  return write(operations);
}

absl::StatusOr<std::optional<std::string>> Database::read(
    std::string_view key) {
  std::string value;
  const rocksdb::Status status =
      database_->Get(rocksdb::ReadOptions(), key, &value);
  if (status.IsNotFound()) return std::nullopt;
  TWINWARP_RETURN_IF_ERROR(convert_status(status));
  return value;
}

absl::Status Database::scan(std::string_view begin, std::string_view end,
                            Visitor visit) {
  if (begin >= end) return absl::OkStatus();
  const rocksdb::Slice upper_bound(end);
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> iterator(
      database_->NewIterator(options));
  for (iterator->Seek(begin);
       iterator->Valid() &&
       visit(iterator->key().ToStringView(), iterator->value().ToStringView());
       iterator->Next()) {
  }
  return convert_status(iterator->status());
}

absl::StatusOr<std::uint64_t> Database::verify_next_table(
    std::uint64_t number) {
  const auto tables = list_live_tables(*database_);
  const auto table = tables.upper_bound(number);
  if (table == tables.end()) return 0;
  if (const auto file = open_file(table->second, O_RDONLY); file.ok()) {
    posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  rocksdb::SstFileReader reader(create_table_reader_options());
  rocksdb::Status status = reader.Open(table->second);
  if (status.ok()) status = reader.VerifyChecksum();
  // A compaction may have deleted the table meanwhile.
  if (list_live_tables(*database_).contains(table->first)) {
    TWINWARP_RETURN_IF_ERROR(convert_status(status));
  }
  return table->first;
}

}  // namespace twinwarp
