#include "twin/history_journal.h"

#include <algorithm>
#include <cstring>

namespace twinwarp {
namespace {

constexpr std::size_t kChunkWordCount = 1024;

// An event precedes the state, whose timer is then a known operand.
std::pair<Time, std::uint32_t> get_sort_key(const HistoryPacker::Entry& entry) {
  return {entry.time, 2 * std::uint32_t{entry.position} + 1 - entry.is_event};
}

}  // namespace

void HistoryJournal::add_entry(HistoryPacker::Entry entry,
                               const TransmissionId& id,
                               std::string_view bytes) {
  const std::size_t count = packed::count_words(bytes.size());
  if (chunks_.empty() ||
      chunks_.back().word_count - chunks_.back().used_count < count) {
    const std::size_t chunk_count = std::max(count, kChunkWordCount);
    chunks_.push_back(
        {std::make_unique_for_overwrite<packed::Word[]>(chunk_count),
         chunk_count});
    word_count_ += chunk_count;
  }
  Chunk& chunk = chunks_.back();
  packed::Word* const words = &chunk.words[chunk.used_count];
  words[count - 1] = 0;
  std::memcpy(words, bytes.data(), bytes.size());
  chunk.used_count += count;
  chunk.max_time = std::max(chunk.max_time, entry.time);
  entry.words = words;
  entry.size = bytes.size();
  items_.push_back({entry, id});
}

bool HistoryJournal::take_removal(const Item& item) {
  if (removal_counts_.empty()) return false;
  const auto removal =
      removal_counts_.find({item.id, item.entry.is_event != 0});
  if (removal == removal_counts_.end()) return false;
  if (--removal->second == 0) removal_counts_.erase(removal);
  return true;
}

void HistoryJournal::pack_through(Time time, HistoryPacker& packer) {
  using Entry = HistoryPacker::Entry;
  std::vector<Entry> entries;
  entries.reserve(items_.size());
  std::size_t kept_count = 0;
  for (const Item& item : items_) {
    if (item.entry.time > time) {
      items_[kept_count++] = item;
    } else if (!take_removal(item)) {
      entries.push_back(item.entry);
    }
  }
  items_.resize(kept_count);
  std::ranges::stable_sort(entries, [](const Entry& left, const Entry& right) {
    return get_sort_key(left) < get_sort_key(right);
  });
  // Keeps the last state of each object and instant.
  const auto first = std::unique(
      entries.rbegin(), entries.rend(),
      [](const Entry& later, const Entry& entry) {
        return !entry.is_event && get_sort_key(entry) == get_sort_key(later);
      });
  packer.pack_entries({first.base(), entries.end()});
  std::erase_if(chunks_, [&](const Chunk& chunk) {
    if (chunk.max_time <= time) word_count_ -= chunk.word_count;
    return chunk.max_time <= time;
  });
}

}  // namespace twinwarp
