#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "history/segment.h"
#include "history/segment_codec.h"
#include "storage/storage.h"

namespace twinwarp {

namespace pb {
class Span;
}

// Appends the resends among `readings` to `resends`, which keeps the newest
// 256.
template <typename Readings>
void keep_recent_resends(const Readings& readings,
                         std::deque<Reading>& resends) {
  constexpr std::size_t kMaxResendCount = 256;
  for (const Reading& reading : readings) {
    if (!reading.value.is_resent()) continue;
    if (resends.size() == kMaxResendCount) resends.pop_front();
    resends.push_back(reading);
  }
}

// Splits the history through `end_time`, which is committed, off a tail, in
// steps of bounded cost. Between the steps, the tail stays readable, and its
// entries after `end_time` may be inserted and erased.
class SegmentSealer {
 public:
  // If not null, `span` has the rest of the changes and events through
  // `end_time`.
  SegmentSealer(Segment& tail, Time end_time,
                int compression_level = kDefaultCompressionLevel,
                const pb::Span* span = nullptr);

  // Only moves the checkpoint, and leaves Result::encoded empty. Must precede
  // the first step.
  void discard_history() { is_discarding_ = true; }

  // Returns false, and does nothing, if only finish_sealing remains.
  // The frames of a large segment move to `spill_storage`, unless it is null.
  bool seal_part(const Segment& tail, Storage* spill_storage = nullptr);

  struct Result {
    // Precedes `encoded`.
    SpilledPrefix prefix;
    std::string encoded;
    // See ReadingSet::erase_prefix.
    std::vector<ReadingChunk> erased_chunks;
    // See keep_recent_resends.
    std::deque<Reading> resends;
  };
  // Moves the checkpoint of `tail` to `end_time`. Must be the last call, with
  // the same `span`.
  Result finish_sealing(Segment& tail, const pb::Span* span = nullptr);

 private:
  void apply_readings(ReadingRange readings);

  SegmentEncoder encoder_;
  SpilledPrefix prefix_;
  bool is_discarding_ = false;
  // These include the readings that are encoded so far.
  std::uint64_t reading_digest_;
  std::vector<Reading> last_readings_;
  std::deque<Reading> resends_;
};

}  // namespace twinwarp
