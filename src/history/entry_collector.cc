#include "history/entry_collector.h"

#include <algorithm>
#include <cstring>
#include <tuple>
#include <utility>

#include "kernel/event_context.h"

namespace twinwarp {
namespace {

// These bound the time of pack_block, and the memory of the unpacked block.
constexpr std::size_t kMaxCollectedEntryCount = 4096;
constexpr std::size_t kMaxCollectedStateBytes = 8 << 20;
// Beyond it, long queues have shifted, which a ChangeEncoder encodes as copies.
constexpr std::size_t kMaxMeanChangedWordCount = 64;

// The bytes after the end of `state` are 0.
packed::Word read_state_word(std::string_view state, std::uint32_t offset) {
  packed::Word word = 0;
  const std::size_t begin = offset * sizeof(word);
  if (begin + sizeof(word) <= state.size()) {
    std::memcpy(&word, &state[begin], sizeof(word));
  } else if (begin < state.size()) {
    std::memcpy(&word, &state[begin], state.size() - begin);
  }
  return word;
}

}  // namespace

EntryCollector::EntryCollector(Snapshot checkpoint, Time end_time,
                               std::size_t size_factor)
    : checkpoint_(std::move(checkpoint)),
      end_time_(end_time),
      size_factor_(size_factor) {
  last_changes_.reserve(checkpoint_.objects.size());
  for (const ObjectState& state : checkpoint_.objects)
    last_changes_.push_back({checkpoint_.time, state});
}

EntryCollector::Progress EntryCollector::collect_part(const Segment& segment) {
  std::size_t weight = 0;
  Progress progress = collect_chunks(segment.changes, change_index_, weight);
  if (progress == Progress::kComplete)
    progress = collect_chunks(segment.events, event_index_, weight);
  if (progress != Progress::kComplete) return progress;
  return word_count_ <= kMaxMeanChangedWordCount * entries_.size()
             ? Progress::kComplete
             : Progress::kUnsupported;
}

std::string EntryCollector::pack_block() {
  std::ranges::stable_sort(entries_, {}, [](const auto& entry) {
    return std::tuple(entry.time, entry.position, entry.event == nullptr);
  });
  HistoryPacker packer(std::move(checkpoint_));
  packer.pack_entries(entries_);
  return packer.encode_block();
}

template <typename Entry>
EntryCollector::Progress EntryCollector::collect_chunks(
    const EntryLog<Entry>& entries, std::size_t& index, std::size_t& weight) {
  std::vector<Entry> buffer;
  for (; index < entries.get_chunks().size(); ++index) {
    const EntryChunk<Entry>& chunk = entries.get_chunks()[index];
    if (chunk.get_summary().min_time > end_time_) continue;
    if (weight >= kFullChunkWeight) return Progress::kPartial;
    weight += chunk.get_summary().weight;
    for (const Entry& entry : chunk.read_entries(buffer)) {
      if (get_entry_time(entry) > end_time_) continue;
      if (entries_.size() == size_factor_ * kMaxCollectedEntryCount ||
          !add_entry(entry))
        return Progress::kUnsupported;
    }
  }
  return Progress::kComplete;
}

bool EntryCollector::add_entry(const Event& event) {
  const std::optional<std::uint32_t> position = find_position(event.receiver);
  if (!position || event.send_time <= checkpoint_.time) return false;
  entries_.push_back({.time = event.send_time,
                      .position = *position,
                      .event = &events_.emplace_back(event)});
  return true;
}

bool EntryCollector::add_entry(const StateChange& change) {
  const std::optional<std::uint32_t> position =
      find_position(change.state.object);
  const std::string& bytes = change.state.bytes;
  state_bytes_ += bytes.size();
  if (!position || change.time <= last_changes_[*position].time ||
      bytes.size() > kStateHeaderSize + kMaxStateSize ||
      state_bytes_ > size_factor_ * kMaxCollectedStateBytes) {
    return false;
  }
  StateChange& previous = last_changes_[*position];
  std::vector<ChangedWord>& words = words_.emplace_back();
  for (std::uint32_t offset = 0; offset < packed::count_words(bytes.size());
       ++offset) {
    const packed::Word word = read_state_word(bytes, offset);
    if (word != read_state_word(previous.state.bytes, offset))
      words.push_back({.offset = offset, .value = word});
  }
  word_count_ += words.size();
  previous = change;
  entries_.push_back({.time = change.time,
                      .position = *position,
                      .state_size = static_cast<std::uint32_t>(bytes.size()),
                      .words = words});
  return true;
}

std::optional<std::uint32_t> EntryCollector::find_position(
    ObjectIndex object) const {
  const std::vector<ObjectState>& states = checkpoint_.objects;
  const auto found =
      std::ranges::lower_bound(states, object, {}, &ObjectState::object);
  if (found == states.end() || found->object != object) return std::nullopt;
  return found - states.begin();
}

}  // namespace twinwarp
