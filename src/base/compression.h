#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace twinwarp {

// Returns a zstd frame with a checksum.
std::string compress_bytes(std::string_view bytes);

// Fails with kDataLoss if `compressed` is damaged.
absl::StatusOr<std::string> decompress_bytes(std::string_view compressed);

// Splits concatenated results of compress_bytes, without decompressing them.
absl::StatusOr<std::vector<std::string_view>> split_frames(
    std::string_view frames);

}  // namespace twinwarp
