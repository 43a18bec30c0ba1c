#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace twinwarp {

// Decompresses gzip or zlib data. Fails with kResourceExhausted if the result
// exceeds `max_bytes`, and with kInvalidArgument if `input` is damaged.
absl::StatusOr<std::string> inflate_bytes(std::string_view input,
                                          std::size_t max_bytes);

// The same for zstd frames.
absl::StatusOr<std::string> inflate_zstd_bytes(std::string_view input,
                                               std::size_t max_bytes);

}  // namespace twinwarp
