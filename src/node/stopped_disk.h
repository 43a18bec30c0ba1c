#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "replication/offline_history.h"
#include "storage/disk_storage.h"

namespace twinwarp {

bool is_database(const std::filesystem::path& directory);

// Returns the databases in `directory`, which is one itself, a node's data_dir,
// or the --data-dir of `cluster up`.
absl::StatusOr<std::vector<std::filesystem::path>> find_databases(
    const std::filesystem::path& directory);

// Reads the database of a stopped node without changing it. Opening converts
// and salvages a database, so that is done to a copy without the segments.
class StoppedDisk : public OfflineDisk {
 public:
  // Fails with kAlreadyExists if a node runs on `database`. The caller deletes
  // `copy_directory`.
  static absl::StatusOr<std::unique_ptr<StoppedDisk>> open(
      const std::filesystem::path& database,
      const std::filesystem::path& copy_directory);

  bool is_salvaged() const { return copy_->is_salvaged(); }

  std::optional<std::string> read(std::string_view key) override;
  void scan(std::string_view begin, std::string_view end,
            EntryVisitor visit) override {
    copy_->scan(begin, end, visit);
  }
  std::vector<std::string> list_keys(char prefix) override {
    return copy_->list_keys(prefix);
  }

 private:
  explicit StoppedDisk(const std::filesystem::path& database);

  SegmentDirectory segments_;
  std::unique_ptr<DiskStorage> copy_;
};

}  // namespace twinwarp
