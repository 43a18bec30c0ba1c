#include "history/entry_log.h"

#include <algorithm>
#include <iterator>
#include <type_traits>
#include <utility>

#include "base/compression.h"
#include "history/change_codec.h"
#include "history/codec.h"

namespace twinwarp {
namespace {

// Most revocations reach only the entries that this leaves unpacked.
constexpr std::size_t kMaxUnpackedBytes = 4 << 20;
// A larger part, or one that is spilled, is compressed with
// kFastCompressionLevel.
constexpr std::size_t kMaxDefaultLevelBytes = 256 << 10;

template <typename Entry>
constexpr bool kIsChange = std::is_same_v<Entry, StateChange>;

void summarize_entry(Time time, std::size_t weight, ChunkSummary& summary) {
  ++summary.entry_count;
  summary.weight += weight;
  summary.min_time = std::min(summary.min_time, time);
  summary.max_time = std::max(summary.max_time, time);
}

// Most bytes of a large state are only compared and copied.
std::size_t get_change_weight(std::size_t state_size) {
  return sizeof(StateChange) + std::min<std::size_t>(state_size, 256) +
         state_size / 128;
}

void summarize_event(const Event& event, ChunkSummary& summary) {
  summarize_entry(event.send_time, sizeof(event), summary);
  summary.max_receive_time = std::max(summary.max_receive_time, event.time);
}

}  // namespace

template <typename Entry>
EntryChunk<Entry>::EntryChunk(const pb::Segment& part, std::string frame)
    : content_bytes_(frame.size()), frame_(std::move(frame)) {
  if constexpr (kIsChange<Entry>) {
    Time time = 0;
    for (const Duration delta : part.changes().time_deltas())
      summarize_entry(time += delta, 0, summary_);
    summary_.weight = kFullChunkWeight;
    objects_.assign(part.changes().objects().begin(),
                    part.changes().objects().end());
  } else {
    for (const Event& event : unpack_events(part.events())) {
      summarize_event(event, summary_);
      objects_.push_back(event.receiver);
    }
  }
  std::ranges::sort(objects_);
  objects_.erase(std::unique(objects_.begin(), objects_.end()), objects_.end());
  objects_.shrink_to_fit();
}

template <typename Entry>
std::size_t EntryChunk<Entry>::get_memory_bytes() const {
  return sizeof(*this) + objects_.size() * sizeof(ObjectIndex) +
         (entries_.capacity() - entries_.size()) * sizeof(Entry) +
         (spilled_frame_ ? 0 : content_bytes_);
}

template <typename Entry>
std::span<const Entry> EntryChunk<Entry>::read_entries(
    std::vector<Entry>& buffer) const {
  if (!is_packed()) return entries_;
  buffer.clear();
  if constexpr (kIsChange<Entry>) {
    buffer = unpack_changes(parse_frame().changes());
  } else {
    buffer = unpack_events(parse_frame().events());
  }
  return buffer;
}

template <typename Entry>
std::span<const Entry> EntryChunk<Entry>::read_entries_at(
    Time time, std::vector<Entry>& buffer) const {
  if (summary_.min_time > time) return {};
  if constexpr (kIsChange<Entry>) {
    if (!is_packed()) return entries_;
    buffer = unpack_last_changes(parse_frame().changes(), time);
    return buffer;
  } else {
    if (summary_.max_receive_time <= time) return {};
    return read_entries(buffer);
  }
}

template <typename Entry>
std::string EntryChunk<Entry>::read_frame() const {
  return spilled_frame_ ? spilled_frame_->read_bytes() : frame_;
}

// The frame was valid when the chunk was created.
template <typename Entry>
pb::Segment EntryChunk<Entry>::parse_frame() const {
  pb::Segment part;
  const bool is_valid =
      part.ParseFromString(decompress_bytes(read_frame()).value());
  TWINWARP_CHECK(is_valid);
  return part;
}

template <typename Entry>
void EntryChunk<Entry>::encode_entries(Time end_time, ChangeEncoder& encoder,
                                       pb::Segment& part) const {
  if (summary_.min_time > end_time) return;
  std::vector<Entry> buffer;
  for (const Entry& entry : read_entries(buffer)) {
    if (get_entry_time(entry) > end_time) continue;
    if constexpr (kIsChange<Entry>) {
      encoder.append_state(entry.time, entry.state.object, entry.state.bytes,
                           *part.mutable_changes());
    } else {
      append_event(entry, *part.mutable_events());
    }
  }
}

template <typename Entry>
void EntryChunk<Entry>::count_entry(const Entry& entry) {
  content_bytes_ += sizeof(entry);
  if constexpr (kIsChange<Entry>) {
    content_bytes_ += entry.state.bytes.size();
    summarize_entry(entry.time, get_change_weight(entry.state.bytes.size()),
                    summary_);
  } else {
    summarize_event(entry, summary_);
  }
}

template <typename Entry>
void EntryChunk<Entry>::add_entry(Entry entry) {
  count_entry(entry);
  entries_.push_back(std::move(entry));
}

template <typename Entry>
void EntryChunk<Entry>::erase_entries(
    absl::FunctionRef<bool(const Entry&)> matches) {
  const bool was_packed = is_packed();
  std::vector<Entry> entries;
  if (was_packed) {
    read_entries(entries);
    if (std::erase_if(entries, matches) == 0) return;
  } else {
    if (std::erase_if(entries_, matches) == 0) return;
    entries = std::move(entries_);
  }
  // An assignment would keep the buffer of the frame.
  std::exchange(*this, {});
  for (const Entry& entry : entries) count_entry(entry);
  if (!entries.empty()) entries_ = std::move(entries);
  if (was_packed) pack_in_place(nullptr);
}

template <typename Entry>
bool EntryChunk<Entry>::pack_in_place(Storage* storage) {
  const bool has_entries = !entries_.empty();
  if (has_entries) {
    pb::Segment part;
    ChangeEncoder encoder;
    encode_entries(kMaxTime, encoder, part);
    const std::string bytes = part.SerializeAsString();
    const std::size_t weight = summary_.weight;
    *this = {part,
             compress_bytes(bytes, storage != nullptr ||
                                           bytes.size() > kMaxDefaultLevelBytes
                                       ? kFastCompressionLevel
                                       : kDefaultCompressionLevel)};
    summary_.weight = weight;
  }
  if (storage == nullptr || frame_.empty()) return has_entries;
  spilled_frame_ = storage->spill_bytes(frame_);
  if (spilled_frame_) std::string().swap(frame_);
  return has_entries || spilled_frame_;
}

template <typename Entry>
std::size_t EntryLog<Entry>::size() const {
  std::size_t count = 0;
  for (const Chunk& chunk : chunks_) count += chunk.get_summary().entry_count;
  return count;
}

template <typename Entry>
std::size_t EntryLog<Entry>::get_memory_bytes() const {
  std::size_t bytes = 0;
  for (const Chunk& chunk : chunks_) bytes += chunk.get_memory_bytes();
  return bytes;
}

template <typename Entry>
void EntryLog<Entry>::visit_entries(
    absl::FunctionRef<void(std::span<const Entry>)> visit_chunk) const {
  std::vector<Entry> buffer;
  for (const Chunk& chunk : chunks_) visit_chunk(chunk.read_entries(buffer));
}

template <typename Entry>
void EntryLog<Entry>::push_back(Entry entry) {
  if (chunks_.empty() || chunks_.back().is_packed() ||
      chunks_.back().get_summary().weight >= kFullChunkWeight) {
    start_chunk();
  }
  chunks_.back().add_entry(std::move(entry));
}

template <typename Entry>
void EntryLog<Entry>::start_chunk() {
  std::size_t unpacked_bytes = 0;
  for (auto chunk = chunks_.rbegin(); chunk != chunks_.rend(); ++chunk) {
    if (chunk->is_packed()) continue;
    unpacked_bytes += chunk->get_content_bytes();
    if (unpacked_bytes > kMaxUnpackedBytes) chunk->pack_in_place(nullptr);
  }
  chunks_.emplace_back();
}

template <typename Entry>
void EntryLog<Entry>::append_log(EntryLog later) {
  std::ranges::move(later.chunks_, std::back_inserter(chunks_));
}

template <typename Entry>
void EntryLog<Entry>::erase_entries(
    absl::FunctionRef<bool(const Chunk&)> may_match,
    absl::FunctionRef<bool(const Entry&)> matches) {
  for (Chunk& chunk : chunks_) {
    if (may_match(chunk)) chunk.erase_entries(matches);
  }
}

template <typename Entry>
void EntryLog<Entry>::erase_times(absl::FunctionRef<bool(Time)> matches) {
  for (Chunk& chunk : chunks_) {
    const bool matches_first = matches(chunk.get_summary().min_time);
    if (matches_first != matches(chunk.get_summary().max_time)) {
      chunk.erase_entries(
          [&](const Entry& entry) { return matches(get_entry_time(entry)); });
    } else if (matches_first) {
      // An assignment would keep the buffer of the frame.
      std::exchange(chunk, {});
    }
  }
}

template <typename Entry>
void EntryLog<Entry>::erase_through(Time time) {
  erase_times([time](Time entry_time) { return entry_time <= time; });
  std::erase_if(chunks_, [](const Chunk& chunk) {
    return chunk.get_summary().entry_count == 0;
  });
}

template <typename Entry>
void EntryLog<Entry>::pack_through(Time time, std::size_t min_bytes,
                                   std::size_t& weight_allowance,
                                   Storage* storage) {
  if (chunks_.empty() || weight_allowance == 0) return;
  if (chunks_.back().get_content_bytes() >= min_bytes) chunks_.emplace_back();
  for (Chunk& chunk : std::span(chunks_).first(chunks_.size() - 1)) {
    if (chunk.get_summary().max_time > time || !chunk.pack_in_place(storage))
      continue;
    weight_allowance -= std::min(weight_allowance, chunk.get_summary().weight);
    if (weight_allowance == 0) return;
  }
}

template class EntryChunk<StateChange>;
template class EntryChunk<Event>;
template class EntryLog<StateChange>;
template class EntryLog<Event>;

}  // namespace twinwarp
