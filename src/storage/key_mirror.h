#pragma once

#include <filesystem>

#include "storage/database.h"

namespace twinwarp {

// A second copy, in one checksummed file, of the keys with kMirroredPrefix.
// Without them a node could not tell to which cluster its other data belongs.

// The file is a sequence of these, compressed.
std::string encode_mirror_entry(std::string_view key, std::string_view value);

// Gives the mirrored keys of `database` the values in the file at `path`,
// unless that is damaged. A write counts as durable only once it is in both.
absl::Status restore_mirrored_keys(const std::filesystem::path& path,
                                   Database& database);

// Rewrites the file unless, on the device, it equals the keys of `database`.
absl::Status update_mirror(const std::filesystem::path& path,
                           Database& database);

}  // namespace twinwarp
