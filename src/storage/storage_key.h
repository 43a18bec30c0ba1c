#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

namespace twinwarp {

// Returns a key that sorts by `prefix` and then by `numbers`.
inline std::string encode_key(char prefix,
                              std::initializer_list<std::uint64_t> numbers) {
  std::string key(1, prefix);
  for (std::uint64_t number : numbers) {
    boost::endian::native_to_big_inplace(number);
    key.append(reinterpret_cast<const char*>(&number), sizeof(number));
  }
  return key;
}

// Returns the exclusive end of the keys that start with `prefix`.
inline std::string get_prefix_end(char prefix) {
  return {static_cast<char>(prefix + 1)};
}

// Returns the number at `position` of a key from encode_key.
inline std::uint64_t decode_key(std::string_view key,
                                std::size_t position = 0) {
  return boost::endian::load_big_u64(
      reinterpret_cast<const unsigned char*>(key.data()) + 1 +
      position * sizeof(std::uint64_t));
}

// The key of a sealed segment is encode_key(kSegmentPrefix, {lp, index}).
inline constexpr char kSegmentPrefix = 's';
// The segments of an LP with equal index / kSegmentsPerFile share a file.
inline constexpr std::uint64_t kSegmentsPerFile = 128;
// The records of the replica log, which are erased in the order of writing.
inline constexpr char kLogPrefix = 'l';
// Keys with this prefix are stored twice. They must be few and rarely written.
inline constexpr char kMirroredPrefix = 'g';
// Present after a salvage, until ScenarioStore, the last owner to start, has
// checked its records.
inline constexpr std::string_view kSalvagedKey = "r";

}  // namespace twinwarp
