#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

#define XXH_INLINE_ALL
#include <xxhash.h>

// What the layouts of the files in this directory share.
namespace twinwarp {

template <typename Structure>
std::string_view view_bytes(const Structure& structure) {
  return {reinterpret_cast<const char*>(&structure), sizeof(structure)};
}

template <typename Structure>
Structure load_structure(std::string_view bytes) {
  Structure structure;
  std::memcpy(&structure, bytes.data(), sizeof(structure));
  return structure;
}

inline std::uint64_t hash_bytes(std::string_view bytes,
                                std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace twinwarp
