#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "storage/storage.h"

namespace rocksdb {
class ColumnFamilyHandle;
class DB;
}  // namespace rocksdb

namespace twinwarp {

// A RocksDB database tuned for a node's workload, with blocking calls.
// Thread-safe. An error is kDataLoss if the files are damaged, and kUnavailable
// if a later attempt may succeed, as on a full disk.
class Database {
 public:
  // Creates the database only if `directory` does not exist.
  static absl::StatusOr<std::unique_ptr<Database>> open(
      const std::filesystem::path& directory);
  ~Database();

  // Applies `batches` atomically, with one sync.
  absl::Status write(std::span<const WriteBatch> batches);

  absl::StatusOr<std::optional<std::string>> read(std::string_view key);

  // As Storage::scan.
  absl::Status scan(
      std::string_view begin, std::string_view end,
      absl::FunctionRef<bool(std::string_view key, std::string_view value)>
          visit);

 private:
  struct KeyRange {
    rocksdb::ColumnFamilyHandle* family;
    std::string_view begin;
    std::string_view end;
  };

  Database() = default;
  static absl::Status create(const std::filesystem::path& directory);
  rocksdb::ColumnFamilyHandle* get_family(std::string_view key) const;
  // Returns the non-empty parts of [begin, end) in key order.
  std::vector<KeyRange> split_by_family(std::string_view begin,
                                        std::string_view end) const;

  std::unique_ptr<rocksdb::DB> database_;
  std::vector<rocksdb::ColumnFamilyHandle*> families_;
};

}  // namespace twinwarp
