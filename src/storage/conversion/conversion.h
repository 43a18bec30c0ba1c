#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "storage/conversion/rocksdb_reader.h"
#include "storage/segment_directory.h"

// Creates the Database in a DiskStorage's `directory` from nothing, or from the
// RocksDB database of format 1 or 2. An interrupted call can be repeated.
namespace twinwarp {

// Entries of `directory`.
inline constexpr std::string_view kDatabaseName = "log";
inline constexpr std::string_view kMirrorName = "mirror";
inline constexpr std::string_view kSegmentsName = "segments";

// Afterwards the earlier releases refuse the directory.
absl::Status prepare_database(const std::filesystem::path& directory,
                              SegmentDirectory& segments);

// Fails with kNotFound if there is no RocksDB database, or prepare_database has
// converted it.
absl::StatusOr<std::unique_ptr<RocksDbReader>> open_earlier_layout(
    const std::filesystem::path& directory);

}  // namespace twinwarp
