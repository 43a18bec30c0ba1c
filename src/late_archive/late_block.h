#pragma once

// The stored form of late readings. Thread-safe. See journal/late-archive.md.

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/numeric/int128.h"
#include "base/status.h"
#include "kernel/reading.h"
#include "late_archive/late_archive.pb.h"

namespace twinwarp {

// A reading's time, its sensor, and a hash of its sequence and value.
using LatePosition = absl::uint128;

// Returns the lowest position with this `time`, which must not be negative.
inline LatePosition get_first_position(Time time) {
  return absl::MakeUint128(time, 0);
}
LatePosition compute_position(const Reading& reading);
pb::LatePosition pack_position(LatePosition position);
inline LatePosition unpack_position(const pb::LatePosition& packed) {
  return absl::MakeUint128(packed.high(), packed.low());
}

// The 2^level positions from `begin`, which is a multiple of that number.
struct LateRange {
  // The level of the largest page: 2^42 ns, or 73 minutes.
  static constexpr int kRootLevel = 64 + 42;

  static LateRange create_around(LatePosition position, int level) {
    return {position >> level << level, level};
  }
  LatePosition get_end() const { return begin + (LatePosition(1) << level); }

  LatePosition begin = 0;
  int level = 0;
};

// The range of a block that is not a page. It has all valid positions.
inline constexpr LateRange kUnmergedRange = {0, 127};
inline constexpr std::size_t kMaxLatePageReadingCount = 32'768;
// In readings. A smaller block counts as this many, which bounds the number of
// blocks that one merge reads.
inline constexpr std::size_t kSmallLateBlockSize = 128;
inline constexpr char kLateBlockPrefix = 'a';

struct LateBlockId {
  static constexpr std::size_t kKeySize = 41;

  // Requires: key.size() == kKeySize.
  static LateBlockId parse_key(std::string_view key);
  std::string get_key() const;
  bool is_page() const { return range.level <= LateRange::kRootLevel; }

  LateRange range;
  std::uint64_t reading_count = 0;
  // Of the range and the readings.
  std::uint64_t digest = 0;
};

// By the end of each page's range.
using LatePageIndex = std::map<LatePosition, LateBlockId>;

pb::LateBlock encode_late_block(std::span<const Reading> readings,
                                LateRange range = kUnmergedRange);
// Fails with kDataLoss unless the readings are those that the key describes.
absl::StatusOr<std::vector<Reading>> decode_late_block(
    const pb::LateBlock& block);

// The order in a page: ReadingOrder, and then the bytes of the value without
// its provenance.
bool is_archived_before(const Reading& left, const Reading& right);
// Sorts in that order, and merges equal readings. Each field of the provenance
// becomes its maximum, so that the order of merges does not matter.
void sort_distinct_readings(std::vector<Reading>& readings);

// Halves `range` until no part has over kMaxLatePageReadingCount distinct
// `readings`, and returns the pages that are not empty. Equal sets of readings
// so have equal pages, in whichever order they were merged.
std::vector<pb::LateBlock> encode_late_pages(std::vector<Reading> readings,
                                             LateRange range);

// Returns a read from `begin` for what `known_pages` lack. It ends before `end`
// if it would list too many pages.
pb::LateRead create_late_read(LatePosition begin, LatePosition end,
                              const LatePageIndex& known_pages = {});

}  // namespace twinwarp
