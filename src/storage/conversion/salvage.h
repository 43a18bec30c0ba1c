#pragma once

#include <filesystem>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "base/status.h"

// Reads the files of a closed RocksDB database without its MANIFEST, and skips
// damaged blocks. Erased entries may reappear. No source file is changed.
// journal/disk-damage.md says why RocksDB's own repair is not used.
namespace twinwarp {

using EntrySink = absl::FunctionRef<absl::Status(std::string_view key,
                                                 std::string_view value)>;

// Passes the readable entries of the table at `path`, if it belongs to the
// column family `family`, to `sink`.
absl::Status salvage_table(const std::filesystem::path& path,
                           std::string_view family, EntrySink sink);

// The same for the write-ahead logs in `directory`.
absl::Status salvage_logs(const std::filesystem::path& directory,
                          std::string_view family, EntrySink sink);

// The same for all files of the default column family. The last call for a key
// has its newest readable value.
absl::Status salvage_database(const std::filesystem::path& directory,
                              EntrySink sink);

// The second column family of the databases that held sealed segments.
inline constexpr std::string_view kSegmentFamily = "segments";

}  // namespace twinwarp
