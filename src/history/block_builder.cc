#include "history/block_builder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "base/cooperative_yield.h"
#include "history/codec.h"
#include "history/entry_collector.h"
#include "history/segment_codec.h"

// journal/compaction.md has the measurements behind the limits.
namespace twinwarp {
namespace {

// These bound the time for which a query decodes a block.
constexpr std::size_t kMaxBlockReadingCount = 49'152;
constexpr std::size_t kBlockSizeFactor = 4;
constexpr std::size_t kMaxBlockEntryCount = 16'384;
// A segment with more has mostly readings, which a block would not shrink.
constexpr std::size_t kMaxSourceFrameCount = 16;
constexpr std::size_t kBlockPartReadingCount = 4096;
constexpr int kBlockCompressionLevel = 9;

// Returns nothing for a link, a span, a block or a large segment.
std::optional<Segment> decode_source(const std::string& encoded) {
  if (decode_segment_link(encoded)) return std::nullopt;
  const auto frames = split_frames(encoded);
  if (!frames.ok() || frames->size() > kMaxSourceFrameCount)
    return std::nullopt;
  absl::StatusOr<Segment> segment = decode_segment(encoded);
  if (!segment.ok() || !segment->packed_history.empty()) return std::nullopt;
  count_work_steps(segment->readings.size());
  return *std::move(segment);
}

// The order of the result does not depend on the stored one.
std::vector<StateChange> list_changes(const Segment& segment) {
  std::vector<StateChange> changes;
  segment.changes.visit_entries([&](std::span<const StateChange> chunk) {
    changes.insert(changes.end(), chunk.begin(), chunk.end());
  });
  std::ranges::stable_sort(changes, {}, [](const StateChange& change) {
    return change.state.object;
  });
  return changes;
}

// Likewise.
std::vector<Event> list_events(const Segment& segment) {
  std::vector<Event> events;
  segment.events.visit_entries([&](std::span<const Event> chunk) {
    events.insert(events.end(), chunk.begin(), chunk.end());
  });
  std::ranges::sort(events, {}, [](const Event& event) {
    return std::tuple(event.send_time, event.receiver, event.time, event.sender,
                      event.index);
  });
  return events;
}

bool are_states_equal(const LpState& left, const LpState& right) {
  return left.snapshot.time == right.snapshot.time &&
         left.snapshot.objects == right.snapshot.objects &&
         compute_digest(left.snapshot) == compute_digest(right.snapshot) &&
         left.last_readings == right.last_readings;
}

// Whether the checkpoint of `next` follows from `previous`, and can be omitted.
bool is_continuation(const Segment& previous, const Segment& next) {
  return previous.version == next.version &&
         are_states_equal(restore_lp(previous, next.checkpoint.snapshot.time),
                          next.checkpoint);
}

bool fits_into_block(const Segment& merged, const Segment& next) {
  return merged.readings.size() + next.readings.size() <=
             kMaxBlockReadingCount &&
         merged.changes.size() + merged.events.size() + next.changes.size() +
                 next.events.size() <=
             kMaxBlockEntryCount;
}

// Compresses the streams of a serialized pb::PackedHistory further.
std::string compress_streams(const std::string& packed_history) {
  pb::PackedHistory message;
  TWINWARP_CHECK(message.ParseFromString(packed_history));
  for (std::string& stream : *message.mutable_streams()) {
    stream = compress_bytes(decompress_bytes(stream).value(),
                            kBlockCompressionLevel);
  }
  return message.SerializeAsString();
}

// Returns "" if the entries cannot be packed.
std::string encode_span(const Segment& merged) {
  EntryCollector collector(merged.checkpoint.snapshot, kMaxTime,
                           kBlockSizeFactor);
  auto progress = EntryCollector::Progress::kPartial;
  while (progress == EntryCollector::Progress::kPartial)
    progress = collector.collect_part(merged);
  if (progress == EntryCollector::Progress::kUnsupported) return "";
  const Snapshot& snapshot = merged.checkpoint.snapshot;
  const Segment span{
      .checkpoint = merged.checkpoint,
      .readings = merged.readings,
      .version = merged.version,
      .packed_history = compress_streams(collector.pack_block()),
      .compressed_checkpoint = {
          snapshot.time, merged.version,
          compress_bytes(pack_snapshot(snapshot).SerializeAsString(),
                         kBlockCompressionLevel)}};
  SegmentEncoder encoder(kMaxTime);
  encoder.use_long_parts(kBlockPartReadingCount);
  while (encoder.encode_part(span)) count_work_steps(kBlockPartReadingCount);
  return encoder.finish_encoding(span);
}

bool has_equal_history(const std::string& span, const Segment& expected) {
  absl::StatusOr<Segment> actual = decode_segment(span);
  return actual.ok() && !actual->packed_history.empty() &&
         unpack_from_checkpoint(*actual).ok() &&
         actual->version == expected.version &&
         are_states_equal(actual->checkpoint, expected.checkpoint) &&
         std::ranges::equal(actual->readings, expected.readings) &&
         list_changes(*actual) == list_changes(expected) &&
         list_events(*actual) == list_events(expected);
}

}  // namespace

BuiltSpan build_span(std::span<const std::string> segments) {
  std::optional<Segment> previous = decode_source(segments.front());
  BuiltSpan result;
  if (!previous) {
    result.segment_count =
        std::find_if(segments.begin() + 1, segments.end(),
                     [](const std::string& encoded) {
                       return decode_source(encoded).has_value();
                     }) -
        segments.begin();
    return result;
  }
  Segment merged = *previous;
  std::size_t source_bytes = segments.front().size();
  for (const std::string& encoded : segments.subspan(1)) {
    std::optional<Segment> next = decode_source(encoded);
    if (!next || !fits_into_block(merged, *next) ||
        !is_continuation(*previous, *next)) {
      break;
    }
    merged.readings.insert(next->readings.begin(), next->readings.end());
    merged.changes.append_log(next->changes);
    merged.events.append_log(next->events);
    previous = std::move(next);
    source_bytes += encoded.size();
    ++result.segment_count;
  }
  if (result.segment_count == 1) return result;
  std::string span = encode_span(merged);
  if (span.empty() || span.size() >= source_bytes) return result;
  if (has_equal_history(span, merged)) {
    result.encoded = std::move(span);
  } else {
    spdlog::error("a block from time={} differs from its segments, which stay",
                  format_time(merged.checkpoint.snapshot.time));
  }
  return result;
}

}  // namespace twinwarp
