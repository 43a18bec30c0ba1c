#include "history/segment_codec.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "base/compression.h"
#include "base/record_codec.h"
#include "base/status.h"
#include "history/codec.h"

namespace twinwarp {
namespace {

// journal/sealing.md has the time and the compression ratio of a part.
constexpr std::size_t kPartReadingCount = 2048;
constexpr std::size_t kPartBytes = 64 << 10;
constexpr std::size_t kReservedBytesPerReading = 24;
// No zstd frame starts with it.
constexpr std::string_view kLinkMagic = "link";

std::size_t get_entry_bytes(const StateChange& change) {
  return sizeof(change) + change.state.bytes.size();
}
std::size_t get_entry_bytes(const Event& event) { return sizeof(event); }

void append_entry(const StateChange& change, pb::Segment& part) {
  append_change(change, *part.mutable_changes());
}
void append_entry(const Event& event, pb::Segment& part) {
  append_event(event, *part.mutable_events());
}

// Packs the entries through `end_time`, and advances `index` to `end_index`.
template <typename Entry>
void pack_entries(const std::vector<Entry>& entries, Time end_time,
                  std::size_t& index, std::size_t end_index,
                  pb::Segment& part) {
  for (; index < end_index; ++index) {
    if (get_entry_time(entries[index]) <= end_time) {
      append_entry(entries[index], part);
    }
  }
}

// Returns false, and does nothing, if fewer than kPartBytes remain.
template <typename Entry>
bool pack_full_part(const std::vector<Entry>& entries, Time end_time,
                    std::size_t& index, pb::Segment& part) {
  std::size_t end_index = index;
  for (std::size_t bytes = 0; bytes < kPartBytes; ++end_index) {
    if (end_index == entries.size()) return false;
    if (get_entry_time(entries[end_index]) <= end_time) {
      bytes += get_entry_bytes(entries[end_index]);
    }
  }
  pack_entries(entries, end_time, index, end_index, part);
  return true;
}

// Returns the last change of each object at or before `time`.
std::vector<StateChange> unpack_last_changes(const pb::Changes& columns,
                                             Time time) {
  std::vector<StateChange> changes;
  absl::flat_hash_set<ObjectIndex> objects;
  Time change_time = columns.last_time();
  for (int index = columns.objects_size() - 1; index >= 0; --index) {
    if (change_time <= time && objects.insert(columns.objects(index)).second) {
      changes.push_back(
          {change_time, {columns.objects(index), columns.states(index)}});
    }
    change_time -= columns.time_deltas(index);
  }
  return changes;
}

class SegmentReader {
 public:
  // Decodes the last frame.
  absl::Status open_segment(std::string_view encoded) {
    TWINWARP_ASSIGN_OR_RETURN(frames_, split_frames(encoded));
    TWINWARP_RETURN_IF_ERROR(parse_frame(frames_.back(), last_part_));
    if (!last_part_.has_checkpoint() ||
        last_part_.preceding_part_count() != frames_.size() - 1) {
      return absl::DataLossError("segment lacks some of its frames");
    }
    if (last_part_.has_packed_history() && frames_.size() > 1) {
      packed_frame_ = frames_.end()[-2];
      frames_.erase(frames_.end() - 2);
    }
    if (last_part_.compressed_checkpoint().empty()) return absl::OkStatus();
    pb::Snapshot& checkpoint = *last_part_.mutable_checkpoint();
    const std::uint64_t reading_digest = checkpoint.reading_digest();
    absl::Status status =
        parse_frame(last_part_.compressed_checkpoint(), checkpoint);
    checkpoint.set_reading_digest(reading_digest);
    return status;
  }

  absl::StatusOr<std::string> read_packed_history() const {
    if (!last_part_.has_packed_history()) return "";
    return decompress_bytes(packed_frame_);
  }

  const pb::Segment& get_last_part() const { return last_part_; }
  LpState unpack_checkpoint() const {
    return {unpack_snapshot(last_part_.checkpoint()),
            unpack_readings(last_part_.last_readings())};
  }
  std::size_t get_part_count() const { return frames_.size(); }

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
    TWINWARP_RETURN_IF_ERROR(parse_frame(frames_[index], part_));
    return &part_;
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
  pb::Segment& part_ = *Arena::CreateMessage<pb::Segment>(&arena_);
};

template <typename Entry>
void move_entries(std::vector<Entry> source, std::vector<Entry>& target) {
  target.insert(target.end(), std::make_move_iterator(source.begin()),
                std::make_move_iterator(source.end()));
}

void unpack_part(const pb::Segment& part, const SegmentSelection& selection,
                 Segment& segment) {
  if (selection.has_readings) {
    for (const Reading& reading : unpack_readings(part.readings())) {
      if (selection.from < reading.time && reading.time <= selection.to) {
        segment.readings.insert(reading);
      }
    }
  }
  if (selection.changes == SegmentSelection::Changes::kAll) {
    move_entries(unpack_changes(part.changes()), segment.changes);
  } else if (selection.changes != SegmentSelection::Changes::kNone) {
    move_entries(unpack_last_changes(part.changes(), selection.to),
                 segment.changes);
  }
  if (selection.has_events) {
    move_entries(unpack_events(part.events()), segment.events);
  }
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

bool SegmentEncoder::encode_part(const Segment& segment) {
  pb::Segment part;
  if (!pack_reading_part(segment, part) &&
      !pack_full_part(segment.changes, entry_end_time_, change_index_, part) &&
      !pack_full_part(segment.events, entry_end_time_, event_index_, part)) {
    return false;
  }
  // A reallocation would copy all earlier parts in one step.
  if (part_count_++ == 0) {
    encoded_.reserve(kReservedBytesPerReading *
                     segment.readings.count_before(
                         find_reading_after(segment.readings, end_time_)));
  }
  encoded_ += compress_bytes(part.SerializeAsString(), compression_level_);
  return true;
}

bool SegmentEncoder::pack_reading_part(const Segment& segment,
                                       pb::Segment& part) {
  const auto [first, last] = get_remaining_readings(segment);
  auto end = first;
  for (std::size_t count = 0; count < kPartReadingCount; ++count, ++end) {
    if (end == last) return false;
  }
  pb::Readings& columns = *part.mutable_readings();
  for (const Reading& reading : ReadingRange{first, end}) {
    append_reading(reading, columns);
    last_encoded_reading_ = reading;
  }
  reading_part_end_times_.push_back(columns.last_time());
  return true;
}

std::string SegmentEncoder::finish_encoding(const Segment& segment) {
  pb::Segment part;
  part.set_version(segment.version);
  if (!segment.packed_history.empty()) {
    encoded_ += compress_bytes(segment.packed_history, kNoCompressionLevel);
    ++part_count_;
    part.set_has_packed_history(true);
  }
  part.set_preceding_part_count(part_count_);
  part.mutable_reading_part_end_times()->Add(reading_part_end_times_.begin(),
                                             reading_part_end_times_.end());
  const Snapshot& snapshot = segment.checkpoint.snapshot;
  if (const auto& [time, version, bytes] = segment.compressed_checkpoint;
      !bytes.empty() && time == snapshot.time && version == segment.version) {
    part.set_compressed_checkpoint(bytes);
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
  pack_entries(segment.changes, entry_end_time_, change_index_,
               segment.changes.size(), part);
  pack_entries(segment.events, entry_end_time_, event_index_,
               segment.events.size(), part);
  // The rest is a small share of a span, and a catch-up lacks CPU time.
  return std::move(encoded_) +
         compress_bytes(part.SerializeAsString(),
                        part.compressed_checkpoint().empty()
                            ? compression_level_
                            : kFastCompressionLevel);
}

std::string encode_segment(const Segment& segment, Time end_time) {
  SegmentEncoder encoder(end_time);
  while (encoder.encode_part(segment)) {
  }
  return encoder.finish_encoding(segment);
}

absl::StatusOr<Segment> decode_segment(std::string_view encoded) {
  SegmentReader reader;
  TWINWARP_RETURN_IF_ERROR(reader.open_segment(encoded));
  Segment segment{.checkpoint = reader.unpack_checkpoint(),
                  .version = reader.get_last_part().version()};
  for (std::size_t index = 0; index < reader.get_part_count(); ++index) {
    TWINWARP_ASSIGN_OR_RETURN(const pb::Segment* part, reader.read_part(index));
    unpack_part(*part, {}, segment);
  }
  TWINWARP_ASSIGN_OR_RETURN(segment.packed_history,
                            reader.read_packed_history());
  return segment;
}

struct EncodedSegmentScan::State {
  std::string encoded;
  SegmentReader reader;
  std::size_t part_index = 0;
  // The input of packed_scan, if the selection needs that.
  Segment span;
  PackedHistoryScan packed_scan;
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

absl::StatusOr<bool> EncodedSegmentScan::scan_part(SegmentVisitor& visitor) {
  SegmentReader& reader = state_->reader;
  std::size_t& index = state_->part_index;
  Segment& span = state_->span;
  if (index == reader.get_part_count()) {
    return state_->packed_scan.scan_part(span, visitor);
  }
  SegmentSelection selection = visitor.get_selection();
  const bool is_packed = reader.get_last_part().has_packed_history() &&
                         selection.has_changes_or_events();
  if (is_packed) {
    selection.changes = std::max(selection.changes,
                                 SegmentSelection::Changes::kLastOfEachObject);
  }
  if (index == 0 && (selection.has_checkpoint || is_packed)) {
    span.checkpoint = reader.unpack_checkpoint();
    if (selection.has_checkpoint) visitor.visit_checkpoint(span.checkpoint);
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
  Segment entries;
  unpack_part(*part, selection, entries);
  if (!entries.readings.empty()) {
    visitor.visit_readings({entries.readings.begin(), entries.readings.end()});
  }
  visitor.visit_changes(entries.changes);
  visitor.visit_events(entries.events);
  const bool is_last = ++index == reader.get_part_count();
  if (!is_packed) return !is_last;
  move_entries(std::move(entries.changes), span.changes);
  if (is_last) {
    TWINWARP_ASSIGN_OR_RETURN(span.packed_history,
                              reader.read_packed_history());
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
    for (const Reading& reading : unpack_readings(part->readings())) {
      if (keys.contains(reading)) found.insert(reading);
    }
  }
  return found;
}

std::string encode_segment_link(std::uint64_t target_index) {
  return std::string(kLinkMagic) + encode_record(target_index);
}

std::optional<std::uint64_t> decode_segment_link(std::string_view encoded) {
  const auto target_index = remove_trailer<std::uint64_t>(encoded);
  return encoded == kLinkMagic ? target_index : std::nullopt;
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
