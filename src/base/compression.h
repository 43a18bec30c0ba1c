#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace twinwarp {

// zstd levels. journal/storage-engine.md compares them.
inline constexpr int kDefaultCompressionLevel = 3;
inline constexpr int kFastCompressionLevel = -1;
// For bytes that are compressed already.
inline constexpr int kNoCompressionLevel = -1000;

// Returns a zstd frame with a checksum.
std::string compress_bytes(std::string_view bytes,
                           int level = kDefaultCompressionLevel);

// Fails with kDataLoss if `compressed` is damaged.
absl::StatusOr<std::string> decompress_bytes(std::string_view compressed);

// The same for `bytes` that resemble `base`, whose common parts take no space.
std::string compress_delta(std::string_view base, std::string_view bytes);
absl::StatusOr<std::string> decompress_delta(std::string_view base,
                                             std::string_view compressed);

// Splits concatenated results of compress_bytes, without decompressing them.
absl::StatusOr<std::vector<std::string_view>> split_frames(
    std::string_view frames);

}  // namespace twinwarp
