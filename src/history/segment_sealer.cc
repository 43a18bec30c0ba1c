#include "history/segment_sealer.h"

#include <algorithm>
#include <utility>

#include "base/compression.h"
#include "history/codec.h"

namespace twinwarp {
namespace {

constexpr std::size_t kSpilledPieceBytes = 1 << 20;

// The checksums of the log and the network protect a span.
Snapshot decode_end_snapshot(const pb::Span& span) {
  pb::Snapshot packed;
  const bool is_valid =
      packed.ParseFromString(decompress_bytes(span.end_snapshot()).value());
  TWINWARP_CHECK(is_valid && packed.time() == span.end_time());
  return unpack_snapshot(packed);
}

}  // namespace

SegmentSealer::SegmentSealer(Segment& tail, Time end_time,
                             int compression_level, const pb::Span* span)
    : encoder_(end_time, compression_level),
      reading_digest_(tail.checkpoint.snapshot.reading_digest),
      last_readings_(tail.checkpoint.last_readings) {
  if (span != nullptr && span->repeats_remainder()) {
    encoder_.omit_changes_and_events();
    return;
  }
  unpack_remainder(tail);
  if (span == nullptr) encoder_.pack_changes_and_events(tail);
}

bool SegmentSealer::seal_part(const Segment& tail, Storage* spill_storage) {
  if (spill_storage != nullptr)
    encoder_.limit_reservation(2 * kSpilledPieceBytes);
  const auto first = encoder_.get_remaining_readings(tail).first;
  if (!(is_discarding_ ? encoder_.skip_part(tail) : encoder_.encode_part(tail)))
    return false;
  apply_readings({first, encoder_.get_remaining_readings(tail).first});
  if (spill_storage != nullptr &&
      encoder_.get_frames().size() >= kSpilledPieceBytes) {
    if (auto piece = spill_storage->spill_bytes(encoder_.get_frames())) {
      prefix_.push_back(std::move(piece));
      encoder_.take_frames();
    }
  }
  return true;
}

SegmentSealer::Result SegmentSealer::finish_sealing(Segment& tail,
                                                    const pb::Span* span) {
  const Time end_time = encoder_.get_end_time();
  const ReadingRange remaining = encoder_.get_remaining_readings(tail);
  apply_readings(remaining);
  if (span != nullptr) tail.packed_history = span->history();
  std::string encoded = is_discarding_ ? "" : encoder_.finish_encoding(tail);
  // Also frees the buffer.
  std::string().swap(tail.packed_history);
  tail.checkpoint = {span != nullptr
                         ? decode_end_snapshot(*span)
                         : Snapshot{end_time, restore_objects(tail, end_time),
                                    restore_pending_events(tail, end_time)},
                     std::move(last_readings_)};
  TWINWARP_CHECK(tail.checkpoint.snapshot.time == end_time);
  tail.checkpoint.snapshot.reading_digest = reading_digest_;
  tail.compressed_checkpoint =
      span != nullptr
          ? CompressedSnapshot{end_time, tail.version, span->end_snapshot()}
          : CompressedSnapshot();
  tail.changes.erase_through(end_time);
  tail.events.erase_through(end_time);
  if (span != nullptr) tail.packed_history = span->remainder();
  if (!tail.changes.empty() || !tail.events.empty()) unpack_remainder(tail);
  return {std::move(prefix_), std::move(encoded),
          tail.readings.erase_prefix(remaining.last), std::move(resends_)};
}

void SegmentSealer::apply_readings(ReadingRange readings) {
  if (readings.first == readings.last) return;
  const ReadingTotals totals = readings.first.compute_totals(readings.last);
  reading_digest_ += totals.digest;
  if (totals.resend_count > 0) keep_recent_resends(readings, resends_);
  update_last_readings(readings, last_readings_);
}

}  // namespace twinwarp
