#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace twinwarp {

// Returns a zstd frame with a checksum.
std::string compress_bytes(std::string_view bytes);

// Fails with kDataLoss if `compressed` is damaged.
absl::StatusOr<std::string> decompress_bytes(std::string_view compressed);

}  // namespace twinwarp
