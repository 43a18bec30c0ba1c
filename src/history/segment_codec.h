#pragma once

#include <cstddef>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/compression.h"
#include "history/segment_scan.h"

// An encoded segment is a sequence of checksummed zstd frames, each with a
// pb::Segment. Parts of readings come first, and then parts of either
// changes or events. The last frame has the checkpoint and the remainder.
// Packed history has a frame of its own, before the last. It is a span's, or
// replaces all changes and events of one sealed segment.
//
// A span is stored as its last segment. Each earlier one is a link to that.
// A block is a span with a header, and is stored as each of its segments.
namespace twinwarp {

namespace pb {
class Segment;
}
class EntryCollector;

// journal/sealing.md has the time and the compression ratio of a part.
inline constexpr std::size_t kPartReadingCount = 2048;

// Encodes a segment through `end_time` in steps of bounded cost. Between the
// steps, the entries through `end_time` must stay the same.
class SegmentEncoder {
 public:
  explicit SegmentEncoder(Time end_time,
                          int compression_level = kDefaultCompressionLevel)
      : end_time_(end_time), compression_level_(compression_level) {}

  Time get_end_time() const { return end_time_; }
  ReadingRange get_remaining_readings(const Segment& segment) const;
  // For a caller that takes the frames before they reach about `bytes`.
  void limit_reservation(std::size_t bytes) { max_reserved_bytes_ = bytes; }
  // For a block: enlarges the parts of readings, and stores their digests.
  void use_long_parts(std::size_t reading_count) {
    part_reading_count_ = reading_count;
  }
  void omit_changes_and_events() { entry_end_time_ = kMinTime; }
  // Stores the changes and events as packed history if EntryCollector supports
  // them. Must precede all steps. Requires: the segment has no packed history.
  void pack_changes_and_events(const Segment& segment);

  // Returns false, and does nothing, if only finish_encoding remains.
  bool encode_part(const Segment& segment);
  // Omits the readings of one part. Returns false, like encode_part.
  bool skip_part(const Segment& segment);
  std::string_view get_frames() const { return encoded_; }
  // Returns the frames so far, which finish_encoding then omits.
  std::string take_frames() { return std::exchange(encoded_, {}); }
  // Must be the last call.
  std::string finish_encoding(const Segment& segment);

 private:
  // Returns whether another call must follow. Resets collector_ if it does not
  // support the entries.
  bool collect_entry_part(const Segment& segment);
  // Both return an empty frame if too little for a part remains.
  std::string encode_reading_part(const Segment& segment);
  template <typename Entry>
  std::string encode_entry_part(const EntryLog<Entry>& entries,
                                std::size_t& index) const;

  Time end_time_;
  // For the changes and events.
  Time entry_end_time_ = end_time_;
  int compression_level_;
  std::string encoded_;
  std::size_t max_reserved_bytes_ = std::numeric_limits<std::size_t>::max();
  std::size_t part_reading_count_ = kPartReadingCount;
  std::size_t part_count_ = 0;
  std::vector<Time> reading_part_end_times_;
  std::vector<std::uint64_t> reading_part_digests_;
  std::optional<Reading> last_encoded_reading_;
  // Of the next chunks.
  std::size_t change_index_ = 0;
  std::size_t event_index_ = 0;
  // Null unless the changes and events are being packed.
  std::shared_ptr<EntryCollector> collector_;
};

// Sets Segment::compressed_checkpoint, which all later encodings then share.
void compress_checkpoint(Segment& segment, int compression_level);

// Runs all steps of a SegmentEncoder.
std::string encode_segment(const Segment& segment, Time end_time);

// Spills the readings of a large segment, unless `spill_storage` is null.
absl::StatusOr<Segment> decode_segment(std::string_view encoded,
                                       Storage* spill_storage = nullptr);

// Visits an encoded segment, one frame in each step.
class EncodedSegmentScan {
 public:
  explicit EncodedSegmentScan(std::string encoded);
  ~EncodedSegmentScan();

  // Must be the first step. Returns Segment::version.
  absl::StatusOr<VersionIndex> open_segment();
  // Returns whether another step must follow.
  absl::StatusOr<bool> scan_part(SegmentVisitor& visitor);
  bool is_span() const;
  // Must be the last call.
  std::string take_encoded();

 private:
  struct State;
  const std::unique_ptr<State> state_;
};

// Returns the part of a segment or span from its checkpoint at `begin_time`
// through `end_time`.
absl::StatusOr<Segment> extract_segment(std::string encoded, Time begin_time,
                                        Time end_time);

// Returns the stored readings with the time and sensor of one of `keys`.
// Decodes only the parts that could have them.
absl::StatusOr<ReadingSet> find_encoded_readings(std::string_view encoded,
                                                 const ReadingSet& keys);

std::string encode_segment_link(std::uint64_t target_index);
// Returns nothing unless `encoded` is a link.
std::optional<std::uint64_t> decode_segment_link(std::string_view encoded);

// The segments [first_index, last_index] of a block.
struct BlockRange {
  bool contains_index(std::uint64_t index) const {
    return first_index <= index && index <= last_index;
  }

  std::uint64_t first_index = 0;
  std::uint64_t last_index = 0;
};
std::string encode_block(BlockRange range, std::string_view span);
// Returns nothing unless `encoded` is a block.
std::optional<BlockRange> decode_block_range(std::string_view encoded);
// Returns the span of a block, and any other `encoded` itself.
std::string_view remove_block_header(std::string_view encoded);

// Verifies that all frames are present and match their checksums.
absl::Status check_encoded_segment(std::string_view encoded);

}  // namespace twinwarp
