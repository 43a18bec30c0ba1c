#include "storage/conversion/rocksdb_reader.h"

#include <fmt/format.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_reader.h>

#include <algorithm>
#include <map>

#include "storage/conversion/rocksdb_support.h"
#include "storage/file_io.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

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

// RocksDB takes a truncated MANIFEST for an interrupted write, and would delete
// the tables that only the lost part lists.
absl::Status check_manifest(const fs::path& directory, rocksdb::DB& database) {
  const auto live = list_live_tables(database);
  TWINWARP_ASSIGN_OR_RETURN(const auto tables,
                            list_numbered_files(directory, ".sst"));
  for (const auto& [number, path] : tables) {
    if (!live.empty() && number <= live.rbegin()->first) continue;
    // An interrupted flush or compaction leaves a table that does not open.
    rocksdb::SstFileReader table(create_table_reader_options());
    if (table.Open(path).ok() &&
        table.GetTableProperties()->column_family_id == 0) {
      return absl::DataLossError(
          fmt::format("the MANIFEST does not list {}", path.string()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

RocksDbReader::RocksDbReader(rocksdb::DB* database) : database_(database) {}

RocksDbReader::~RocksDbReader() = default;

absl::StatusOr<std::unique_ptr<RocksDbReader>> RocksDbReader::open(
    const fs::path& directory, LogDamage log_damage) {
  rocksdb::Options options = create_rocksdb_options();
  if (log_damage == LogDamage::kEndsLog) {
    options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  }
  rocksdb::DB* handle = nullptr;
  TWINWARP_RETURN_IF_ERROR(convert_status(
      rocksdb::DB::OpenForReadOnly(options, directory, &handle)));
  std::unique_ptr<RocksDbReader> database(new RocksDbReader(handle));
  TWINWARP_RETURN_IF_ERROR(check_manifest(directory, *handle));
  return database;
}

absl::StatusOr<std::optional<std::string>> RocksDbReader::read(
    std::string_view key) {
  std::string value;
  const rocksdb::Status status =
      database_->Get(rocksdb::ReadOptions(), key, &value);
  if (status.IsNotFound()) return std::nullopt;
  TWINWARP_RETURN_IF_ERROR(convert_status(status));
  return value;
}

absl::Status RocksDbReader::scan(std::string_view begin, std::string_view end,
                                 EntryVisitor visit) {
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

}  // namespace twinwarp
