#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace twinwarp {

// Returns a non-zero number from the cryptographic generator.
std::uint64_t generate_random_id();

// Returns 64 random hexadecimal digits.
std::string generate_token();

// Returns 64 hexadecimal digits.
std::string compute_sha256(std::string_view bytes);

}  // namespace twinwarp
