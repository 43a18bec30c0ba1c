#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "storage/database.h"

namespace rocksdb {
class DB;
}

namespace twinwarp {

// Reads the default column family of a RocksDB database, and changes no file.
// The calls and their errors are those of Database.
class RocksDbReader {
 public:
  // The effect of a bad checksum in a write-ahead log.
  enum class LogDamage : std::uint8_t { kFails, kEndsLog };

  static absl::StatusOr<std::unique_ptr<RocksDbReader>> open(
      const std::filesystem::path& directory, LogDamage log_damage);
  ~RocksDbReader();

  absl::StatusOr<std::optional<std::string>> read(std::string_view key);
  absl::Status scan(std::string_view begin, std::string_view end,
                    EntryVisitor visit);

 private:
  explicit RocksDbReader(rocksdb::DB* database);

  const std::unique_ptr<rocksdb::DB> database_;
};

}  // namespace twinwarp
