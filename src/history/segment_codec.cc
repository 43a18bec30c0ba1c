#include "history/segment_codec.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/compression.h"
#include "base/record_codec.h"
#include "base/status.h"
#include "history/change_codec.h"
#include "history/codec.h"
#include "history/entry_collector.h"
#include "history/sensor_columns.h"

namespace twinwarp {
namespace {

// Fewer readings take less space in the last frame than in one of their own.
constexpr std::size_t kMinPartReadingCount = 64;
// About 6 MiB of readings.
constexpr std::size_t kMaxUnpackedPartCount = 64;
constexpr std::size_t kReservedBytesPerReading = 24;
// No zstd frame starts with these.
constexpr std::string_view kLinkMagic = "link";
constexpr std::string_view kBlockMagic = "blck";
constexpr std::size_t kBlockHeaderSize =
    kBlockMagic.size() + sizeof(BlockRange);

// Packs the entries through `end_time`, and advances the chunk `index` to
// `end_index`.
template <typename Entry>
void pack_entries(const EntryLog<Entry>& entries, Time end_time,
                  std::size_t& index, std::size_t end_index,
                  pb::Segment& part) {
  ChangeEncoder encoder;
  for (; index < end_index; ++index)
    entries.get_chunks()[index].encode_entries(end_time, encoder, part);
}

class SegmentReader {
 public:
  // Decodes the last frame.
  absl::Status open_segment(std::string_view encoded) {
    TWINWARP_ASSIGN_OR_RETURN(frames_,
                              split_frames(remove_block_header(encoded)));
    TWINWARP_RETURN_IF_ERROR(parse_frame(frames_.back(), last_part_));
    if (!last_part_.has_checkpoint() ||
        last_part_.preceding_part_count() != frames_.size() - 1) {
      return absl::DataLossError("segment lacks some of its frames");
    }
    if (last_part_.has_packed_history() && frames_.size() > 1) {
      packed_frame_ = frames_.end()[-2];
      frames_.erase(frames_.end() - 2);
    }
    return absl::OkStatus();
  }

  absl::StatusOr<std::string> read_packed_history() const {
    if (!last_part_.has_packed_history()) return "";
    return decompress_bytes(packed_frame_);
  }

  const pb::Segment& get_last_part() const { return last_part_; }
  // May be called once.
  absl::StatusOr<LpState> unpack_checkpoint() {
    pb::Snapshot* checkpoint = last_part_.mutable_checkpoint();
    if (!last_part_.compressed_checkpoint().empty()) {
      auto* const parsed = Arena::CreateMessage<pb::Snapshot>(&arena_);
      TWINWARP_RETURN_IF_ERROR(
          parse_frame(last_part_.compressed_checkpoint(), *parsed));
      parsed->set_reading_digest(checkpoint->reading_digest());
      checkpoint = parsed;
    }
    return LpState{take_snapshot(*checkpoint),
                   unpack_readings(last_part_.last_readings())};
  }
  std::size_t get_part_count() const { return frames_.size(); }

  std::string_view get_frame(std::size_t index) const { return frames_[index]; }

  // Returns a lower bound for the times of the readings in the part.
  Time get_first_reading_time(std::size_t index) const {
    const auto& times = last_part_.reading_part_end_times();
    const int preceding_count = std::min<int>(index, times.size());
    return preceding_count == 0 ? kMinTime : times[preceding_count - 1];
  }
  // Whether the part has nothing but readings.
  bool is_reading_part(std::size_t index) const {
    return std::cmp_less(index, last_part_.reading_part_end_times_size());
  }

  // The result is valid until the next call.
  absl::StatusOr<const pb::Segment*> read_part(std::size_t index) {
    if (index == frames_.size() - 1) return &last_part_;
    // A message that is parsed again would leave its fields in the arena.
    part_arena_.Reset();
    auto* const part = Arena::CreateMessage<pb::Segment>(&part_arena_);
    TWINWARP_RETURN_IF_ERROR(parse_frame(frames_[index], *part));
    return part;
  }

 private:
  using Arena = google::protobuf::Arena;

  static absl::Status parse_frame(std::string_view frame,
                                  google::protobuf::MessageLite& part) {
    TWINWARP_ASSIGN_OR_RETURN(const std::string bytes, decompress_bytes(frame));
    if (part.ParseFromString(bytes)) return absl::OkStatus();
    return absl::DataLossError("segment is not a valid Protobuf message");
  }

  std::vector<std::string_view> frames_;
  std::string_view packed_frame_;
  Arena arena_;
  pb::Segment& last_part_ = *Arena::CreateMessage<pb::Segment>(&arena_);
  Arena part_arena_;
};

// Returns them in ReadingOrder.
absl::StatusOr<std::vector<Reading>> list_part_readings(
    const pb::Segment& part, const ColumnSelection& selection) {
  if (part.has_sensor_columns())
    return unpack_sensor_columns(part.sensor_columns(), selection);
  std::vector<Reading> readings = unpack_readings(part.readings());
  std::erase_if(readings, [&](const Reading& reading) {
    return !selection.contains_reading(reading);
  });
  return readings;
}

absl::Status visit_part_readings(const pb::Segment& part,
                                 const SegmentSelection& selection,
                                 SegmentVisitor& visitor) {
  if (selection.needs_only_reading_digest && part.has_sensor_columns()) {
    TWINWARP_ASSIGN_OR_RETURN(
        const std::uint64_t digest,
        hash_sensor_columns(part.sensor_columns(), selection.to));
    visitor.visit_reading_digest(digest);
    return absl::OkStatus();
  }
  TWINWARP_ASSIGN_OR_RETURN(
      std::vector<Reading> readings,
      list_part_readings(part,
                         {selection.sensor, selection.from, selection.to}));
  if (readings.empty()) return absl::OkStatus();
  ReadingChunk chunk;
  chunk.modify_readings() = std::move(readings);
  visitor.visit_readings({{&chunk, 0}, {&chunk + 1, 0}});
  return absl::OkStatus();
}

std::vector<StateChange> unpack_part_changes(
    const pb::Segment& part, const SegmentSelection& selection) {
  if (selection.changes == SegmentSelection::Changes::kNone) return {};
  return selection.changes == SegmentSelection::Changes::kAll
             ? unpack_changes(part.changes())
             : unpack_last_changes(part.changes(), selection.to);
}

bool has_compressed_checkpoint(const Segment& segment) {
  const auto& [time, version, bytes] = segment.compressed_checkpoint;
  return !bytes.empty() && time == segment.checkpoint.snapshot.time &&
         version == segment.version;
}

}  // namespace

ReadingRange SegmentEncoder::get_remaining_readings(
    const Segment& segment) const {
  ReadingRange remaining = get_readings_through(segment.readings, end_time_);
  if (last_encoded_reading_) {
    remaining.first = segment.readings.upper_bound(*last_encoded_reading_);
  }
  return remaining;
}

template <typename Entry>
std::string SegmentEncoder::encode_entry_part(const EntryLog<Entry>& entries,
                                              std::size_t& index) const {
  const auto& chunks = entries.get_chunks();
  std::size_t end_index = index;
  for (std::size_t weight = 0; weight < kFullChunkWeight; ++end_index) {
    if (end_index == chunks.size()) return "";
    const ChunkSummary& summary = chunks[end_index].get_summary();
    if (summary.min_time > entry_end_time_) continue;
    if (chunks[end_index].is_packed() && summary.max_time <= entry_end_time_) {
      if (weight > 0) break;
      index = end_index + 1;
      return chunks[end_index].read_frame();
    }
    weight += summary.weight;
  }
  pb::Segment part;
  pack_entries(entries, entry_end_time_, index, end_index, part);
  return compress_bytes(part.SerializeAsString(), compression_level_);
}

void SegmentEncoder::pack_changes_and_events(const Segment& segment) {
  collector_ =
      std::make_shared<EntryCollector>(segment.checkpoint.snapshot, end_time_);
}

bool SegmentEncoder::collect_entry_part(const Segment& segment) {
  const EntryCollector::Progress progress = collector_->collect_part(segment);
  if (progress == EntryCollector::Progress::kUnsupported ||
      (progress == EntryCollector::Progress::kComplete &&
       !collector_->has_entries())) {
    collector_.reset();
  }
  return progress == EntryCollector::Progress::kPartial;
}

bool SegmentEncoder::encode_part(const Segment& segment) {
  if ((part_count_ + 1) % kMaxUnpackedPartCount == 0)
    segment.readings.drop_caches();
  std::string frame = encode_reading_part(segment);
  if (frame.empty() && collector_) {
    // Without the collector, further steps encode the entries as parts.
    return collect_entry_part(segment) || !collector_;
  }
  if (frame.empty()) frame = encode_entry_part(segment.changes, change_index_);
  if (frame.empty()) frame = encode_entry_part(segment.events, event_index_);
  if (frame.empty()) return false;
  // A reallocation would copy all earlier parts in one step.
  if (part_count_++ == 0) {
    encoded_.reserve(
        std::min(max_reserved_bytes_,
                 kReservedBytesPerReading *
                     segment.readings.count_before(
                         find_reading_after(segment.readings, end_time_))));
  }
  encoded_ += frame;
  return true;
}

bool SegmentEncoder::skip_part(const Segment& segment) {
  if (++part_count_ % kMaxUnpackedPartCount == 0)
    segment.readings.drop_caches();
  const auto [first, last] = get_remaining_readings(segment);
  const auto end = first.skip_readings(kPartReadingCount, last);
  if (end == last) return false;
  last_encoded_reading_ = *std::prev(end);
  return true;
}

std::string SegmentEncoder::encode_reading_part(const Segment& segment) {
  auto [next, last] = get_remaining_readings(segment);
  std::vector<Reading> readings;
  if (next != last) readings.reserve(kPartReadingCount);
  for (; next != last && readings.size() < part_reading_count_; ++next)
    readings.push_back(*next);
  if (readings.size() < kMinPartReadingCount) return "";
  last_encoded_reading_ = readings.back();
  reading_part_end_times_.push_back(readings.back().time);
  if (part_reading_count_ > kPartReadingCount) {
    std::uint64_t& digest = reading_part_digests_.emplace_back();
    for (const Reading& reading : readings) digest += hash_reading(reading);
  }
  pb::Segment part;
  *part.mutable_sensor_columns() = pack_sensor_columns(readings);
  return compress_bytes(part.SerializeAsString(), kNoCompressionLevel);
}

std::string SegmentEncoder::finish_encoding(const Segment& segment) {
  pb::Segment part;
  part.set_version(segment.version);
  while (collector_ && collect_entry_part(segment)) {
  }
  part.set_is_packed_segment(collector_ != nullptr);
  if (collector_ || !segment.packed_history.empty()) {
    encoded_ += compress_bytes(
        collector_ ? collector_->pack_block() : segment.packed_history,
        kNoCompressionLevel);
    ++part_count_;
    part.set_has_packed_history(true);
  }
  part.set_preceding_part_count(part_count_);
  part.mutable_reading_part_end_times()->Add(reading_part_end_times_.begin(),
                                             reading_part_end_times_.end());
  part.mutable_reading_part_digests()->Add(reading_part_digests_.begin(),
                                           reading_part_digests_.end());
  const Snapshot& snapshot = segment.checkpoint.snapshot;
  if (has_compressed_checkpoint(segment)) {
    part.set_compressed_checkpoint(segment.compressed_checkpoint.bytes);
    part.mutable_checkpoint()->set_reading_digest(snapshot.reading_digest);
  } else if (collector_) {
    // A scan of the readings alone so does not decode it.
    part.set_compressed_checkpoint(compress_bytes(
        pack_snapshot(snapshot).SerializeAsString(), compression_level_));
    part.mutable_checkpoint()->set_reading_digest(snapshot.reading_digest);
  } else {
    *part.mutable_checkpoint() = pack_snapshot(snapshot);
  }
  for (const Reading& reading : segment.checkpoint.last_readings) {
    append_reading(reading, *part.mutable_last_readings());
  }
  for (const Reading& reading : get_remaining_readings(segment)) {
    append_reading(reading, *part.mutable_readings());
  }
  if (!collector_) {
    pack_entries(segment.changes, entry_end_time_, change_index_,
                 segment.changes.get_chunks().size(), part);
    pack_entries(segment.events, entry_end_time_, event_index_,
                 segment.events.get_chunks().size(), part);
  }
  // The rest is a small share of a span, and a catch-up lacks CPU time.
  return std::move(encoded_) +
         compress_bytes(part.SerializeAsString(),
                        collector_ || part.compressed_checkpoint().empty()
                            ? compression_level_
                            : kFastCompressionLevel);
}

void compress_checkpoint(Segment& segment, int compression_level) {
  if (has_compressed_checkpoint(segment)) return;
  const Snapshot& snapshot = segment.checkpoint.snapshot;
  segment.compressed_checkpoint = {
      snapshot.time, segment.version,
      compress_bytes(pack_snapshot(snapshot).SerializeAsString(),
                     compression_level)};
}

std::string encode_segment(const Segment& segment, Time end_time) {
  SegmentEncoder encoder(end_time);
  while (encoder.encode_part(segment)) {
  }
  return encoder.finish_encoding(segment);
}

absl::StatusOr<Segment> decode_segment(std::string_view encoded,
                                       Storage* spill_storage) {
  SegmentReader reader;
  TWINWARP_RETURN_IF_ERROR(reader.open_segment(encoded));
  Segment segment{.version = reader.get_last_part().version()};
  TWINWARP_ASSIGN_OR_RETURN(segment.checkpoint, reader.unpack_checkpoint());
  for (std::size_t index = 0; index < reader.get_part_count(); ++index) {
    TWINWARP_ASSIGN_OR_RETURN(const pb::Segment* part, reader.read_part(index));
    TWINWARP_ASSIGN_OR_RETURN(const std::vector<Reading> readings,
                              list_part_readings(*part, {}));
    segment.readings.insert(readings.begin(), readings.end());
    if (spill_storage != nullptr && index >= kMaxUnpackedPartCount &&
        reader.is_reading_part(index)) {
      std::size_t chunk_allowance = SIZE_MAX;
      segment.readings.pack_through(kMaxTime, chunk_allowance, spill_storage);
    }
    if (part == &reader.get_last_part()) {
      decode_changes(part->changes(), [&](const StateChange& change) {
        segment.changes.push_back(change);
      });
      std::ranges::copy(unpack_events(part->events()),
                        std::back_inserter(segment.events));
    } else if (part->has_changes()) {
      segment.changes.append_chunk(
          {*part, std::string(reader.get_frame(index))});
    } else if (part->has_events()) {
      segment.events.append_chunk(
          {*part, std::string(reader.get_frame(index))});
    }
  }
  TWINWARP_ASSIGN_OR_RETURN(segment.packed_history,
                            reader.read_packed_history());
  if (reader.get_last_part().is_packed_segment())
    TWINWARP_RETURN_IF_ERROR(unpack_from_checkpoint(segment));
  return segment;
}

struct EncodedSegmentScan::State {
  std::string encoded;
  SegmentReader reader;
  std::size_t part_index = 0;
  // Present if the selection needs it.
  std::optional<PackedHistoryScan> packed_scan;
};

EncodedSegmentScan::EncodedSegmentScan(std::string encoded)
    : state_(std::make_unique<State>()) {
  state_->encoded = std::move(encoded);
}

EncodedSegmentScan::~EncodedSegmentScan() = default;

absl::StatusOr<VersionIndex> EncodedSegmentScan::open_segment() {
  TWINWARP_RETURN_IF_ERROR(state_->reader.open_segment(state_->encoded));
  return state_->reader.get_last_part().version();
}

bool EncodedSegmentScan::is_span() const {
  const pb::Segment& part = state_->reader.get_last_part();
  return part.has_packed_history() && !part.is_packed_segment();
}

std::string EncodedSegmentScan::take_encoded() {
  return std::move(state_->encoded);
}

absl::StatusOr<bool> EncodedSegmentScan::scan_part(SegmentVisitor& visitor) {
  SegmentReader& reader = state_->reader;
  std::size_t& index = state_->part_index;
  std::optional<PackedHistoryScan>& packed_scan = state_->packed_scan;
  if (index == reader.get_part_count()) return packed_scan->scan_part(visitor);
  SegmentSelection selection = visitor.get_selection();
  const bool is_packed = reader.get_last_part().has_packed_history() &&
                         selection.has_changes_or_events();
  if (is_packed) {
    selection.changes = std::max(selection.changes,
                                 SegmentSelection::Changes::kLastOfEachObject);
  }
  if (index == 0 && (selection.has_checkpoint || is_packed)) {
    TWINWARP_ASSIGN_OR_RETURN(LpState checkpoint, reader.unpack_checkpoint());
    if (is_packed) packed_scan.emplace(checkpoint.snapshot.objects, selection);
    if (selection.has_checkpoint)
      visitor.take_checkpoint(std::move(checkpoint));
  }
  for (const auto& digests = reader.get_last_part().reading_part_digests();
       selection.needs_only_reading_digest &&
       std::cmp_less(index, digests.size()) &&
       reader.get_first_reading_time(index + 1) <= selection.to;
       ++index) {
    visitor.visit_reading_digest(digests[static_cast<int>(index)]);
  }
  while (reader.is_reading_part(index) &&
         (!selection.has_readings ||
          reader.get_first_reading_time(index) > selection.to ||
          reader.get_first_reading_time(index + 1) <= selection.from)) {
    ++index;
  }
  if (!reader.is_reading_part(index) && !selection.has_changes_or_events()) {
    index = reader.get_part_count() - 1;
  }
  TWINWARP_ASSIGN_OR_RETURN(const pb::Segment* part, reader.read_part(index));
  if (selection.has_readings)
    TWINWARP_RETURN_IF_ERROR(visit_part_readings(*part, selection, visitor));
  const std::vector<StateChange> changes =
      unpack_part_changes(*part, selection);
  visitor.visit_changes(changes);
  if (selection.has_events) visitor.visit_events(unpack_events(part->events()));
  const bool is_last = ++index == reader.get_part_count();
  if (!is_packed) return !is_last;
  packed_scan->apply_changes(changes);
  if (is_last) {
    TWINWARP_ASSIGN_OR_RETURN(const std::string history,
                              reader.read_packed_history());
    TWINWARP_RETURN_IF_ERROR(packed_scan->open_history(history, selection));
  }
  return true;
}

absl::StatusOr<ReadingSet> find_encoded_readings(std::string_view encoded,
                                                 const ReadingSet& keys) {
  SegmentReader reader;
  TWINWARP_RETURN_IF_ERROR(reader.open_segment(encoded));
  ReadingSet found;
  for (std::size_t index = 0; index < reader.get_part_count(); ++index) {
    if (!reader.is_reading_part(index)) index = reader.get_part_count() - 1;
    const auto key = keys.lower_bound({reader.get_first_reading_time(index)});
    if (key == keys.end()) break;
    if (reader.is_reading_part(index) &&
        key->time > reader.get_first_reading_time(index + 1)) {
      continue;
    }
    TWINWARP_ASSIGN_OR_RETURN(const pb::Segment* part, reader.read_part(index));
    TWINWARP_ASSIGN_OR_RETURN(
        const auto readings,
        list_part_readings(
            *part, {.from = key->time - 1, .to = std::prev(keys.end())->time}));
    for (const Reading& reading : readings) {
      const auto match = keys.lower_bound({reading.time, reading.sensor});
      if (match != keys.end() && match->time == reading.time &&
          match->sensor == reading.sensor) {
        found.insert(reading);
      }
    }
  }
  return found;
}

absl::StatusOr<Segment> extract_segment(std::string encoded, Time begin_time,
                                        Time end_time) {
  SegmentCopier copier({.to = end_time, .compacted_time = begin_time});
  Segment& tail = copier.get_copy();
  EncodedSegmentScan scan(std::move(encoded));
  TWINWARP_ASSIGN_OR_RETURN(tail.version, scan.open_segment());
  for (bool has_parts = true; has_parts;) {
    TWINWARP_ASSIGN_OR_RETURN(has_parts, scan.scan_part(copier));
  }
  advance_checkpoint(tail, begin_time);
  return std::move(tail);
}

std::string encode_segment_link(std::uint64_t target_index) {
  return std::string(kLinkMagic) + encode_record(target_index);
}

std::optional<std::uint64_t> decode_segment_link(std::string_view encoded) {
  const auto target_index = remove_trailer<std::uint64_t>(encoded);
  return encoded == kLinkMagic ? target_index : std::nullopt;
}

std::string encode_block(BlockRange range, std::string_view span) {
  return (std::string(kBlockMagic) + encode_record(range)).append(span);
}

std::optional<BlockRange> decode_block_range(std::string_view encoded) {
  if (encoded.size() < kBlockHeaderSize || !encoded.starts_with(kBlockMagic))
    return std::nullopt;
  return decode_record<BlockRange>(encoded.substr(kBlockMagic.size()));
}

std::string_view remove_block_header(std::string_view encoded) {
  return encoded.substr(decode_block_range(encoded) ? kBlockHeaderSize : 0);
}

absl::Status check_encoded_segment(std::string_view encoded) {
  if (decode_segment_link(encoded)) return absl::OkStatus();
  SegmentReader reader;
  TWINWARP_RETURN_IF_ERROR(reader.open_segment(encoded));
  for (std::size_t index = 0; index < reader.get_part_count(); ++index) {
    TWINWARP_RETURN_IF_ERROR(reader.read_part(index).status());
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
