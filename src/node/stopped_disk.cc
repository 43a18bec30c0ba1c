#include "node/stopped_disk.h"

#include <fmt/format.h>

#include <algorithm>

#include "storage/conversion/conversion.h"
#include "storage/file_io.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

// A bad sector becomes zeros, as it does for a node.
absl::Status copy_readable_blocks(const fs::path& source,
                                  const fs::path& target) {
  if (!fs::is_directory(source)) {
    TWINWARP_ASSIGN_OR_RETURN(
        const std::string bytes,
        read_blocks(source, BlockReader::Source::kPageCache));
    return write_file_durably(target, bytes);
  }
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(target));
  TWINWARP_ASSIGN_OR_RETURN(const auto paths, list_directory(source));
  for (const fs::path& path : paths) {
    if (path.filename() == kSegmentsName) continue;
    TWINWARP_RETURN_IF_ERROR(
        copy_readable_blocks(path, target / path.filename()));
  }
  return absl::OkStatus();
}

bool has_damaged_value(DiskStorage& storage) {
  try {
    storage.scan("", "\xff", [](auto, auto) { return true; });
    return false;
  } catch (const StorageError&) {
    return true;
  }
}

}  // namespace

bool is_database(const fs::path& directory) {
  // Formats 1 and 2 lack some of them.
  return fs::exists(directory / kMirrorName) ||
         fs::exists(directory / kSegmentsName) ||
         fs::exists(directory / "LOCK");
}

absl::StatusOr<std::vector<fs::path>> find_databases(
    const fs::path& directory) {
  if (is_database(directory)) return std::vector{directory};
  TWINWARP_ASSIGN_OR_RETURN(std::vector<fs::path> data_directories,
                            list_directory(directory / "data"));
  data_directories.push_back(directory);
  std::vector<fs::path> databases;
  for (const fs::path& data_directory : data_directories) {
    if (!fs::is_directory(data_directory)) continue;
    TWINWARP_ASSIGN_OR_RETURN(const auto paths, list_directory(data_directory));
    std::ranges::copy_if(
        paths, std::back_inserter(databases), [](const fs::path& path) {
          // The other two were set aside.
          const std::string name = path.filename();
          return (name == "database" || name.starts_with("lost-") ||
                  name.starts_with("damaged-")) &&
                 is_database(path);
        });
  }
  return databases;
}

StoppedDisk::StoppedDisk(const fs::path& database)
    : OfflineDisk(database.string()), segments_(database / kSegmentsName) {}

absl::StatusOr<std::unique_ptr<StoppedDisk>> StoppedDisk::open(
    const fs::path& database, const fs::path& copy_directory) {
  // Segments are immutable, so a node that starts later does no harm.
  const auto lock = lock_directory(database / "..", 0);
  if (absl::IsAlreadyExists(lock.status())) {
    return absl::AlreadyExistsError(
        fmt::format("a node runs on \"{}\"; stop it first", database.string()));
  }
  TWINWARP_RETURN_IF_ERROR(lock.status());
  TWINWARP_RETURN_IF_ERROR(copy_readable_blocks(database, copy_directory));
  std::unique_ptr<StoppedDisk> disk(new StoppedDisk(database));
  TWINWARP_ASSIGN_OR_RETURN(disk->copy_,
                            DiskStorage::open(copy_directory, [](auto) {}));
  if (!has_damaged_value(*disk->copy_)) return disk;
  // The failed read makes the next opening salvage the copy.
  disk->copy_.reset();
  TWINWARP_ASSIGN_OR_RETURN(disk->copy_,
                            DiskStorage::open(copy_directory, [](auto) {}));
  return disk;
}

std::optional<std::string> StoppedDisk::read(std::string_view key) {
  if (key.starts_with(kSegmentPrefix)) {
    auto segment = segments_.read_segment(key);
    if (!segment.ok()) {
      fmt::print(stderr, "warning: {}\n",
                 std::string(segment.status().message()));
      return std::nullopt;
    }
    if (segment->has_value()) return *std::move(segment);
  }
  // The conversion of format 1 moves its segments into the copy.
  return copy_->read(key);
}

}  // namespace twinwarp
