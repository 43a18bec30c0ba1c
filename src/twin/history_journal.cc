#include "twin/history_journal.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cstring>

#include "absl/numeric/int128.h"

namespace twinwarp {
namespace {

// The processor does not prefetch for as many streams as a node has LPs.
constexpr std::size_t kJournalPrefetchBytes = 512;

}  // namespace

void HistoryJournal::add_state(const Transmission& event,
                               std::uint32_t position, std::size_t size,
                               std::span<const ChangedWord> words) {
  add_entry({event.time, event.serial, event.sender, 2 * position + 1,
             static_cast<std::uint32_t>(size),
             static_cast<std::uint32_t>(words.size_bytes())},
            words.data());
}

void HistoryJournal::add_event(const Transmission& event,
                               std::uint32_t position) {
  add_entry({event.send_time, event.serial, event.sender, 2 * position, 0,
             sizeof(Event)},
            static_cast<const Event*>(&event));
}

std::size_t HistoryJournal::get_entry_size(const Header& header) {
  return sizeof(Header) +
         packed::count_words(header.body_size) * sizeof(packed::Word);
}

inline void HistoryJournal::add_entry(const Header& header, const void* body) {
  const std::size_t size = get_entry_size(header);
  if (const std::size_t end = size_ + size + kJournalPrefetchBytes;
      end > bytes_.size()) {
    bytes_.reserve(end + end / 4);
    bytes_.resize(end + end / 4);
  }
  char* const entry = &bytes_[std::exchange(size_, size_ + size)];
  for (std::size_t offset = 0; offset < 256; offset += 64) {
    __builtin_prefetch(entry + size + kJournalPrefetchBytes - offset, 1);
  }
  new (entry) Header(header);
  std::memcpy(entry + sizeof(Header), body, header.body_size);
}

bool HistoryJournal::take_removal(const Header& header) {
  if (removal_counts_.empty()) return false;
  const auto removal = removal_counts_.find(
      {{header.sender, header.serial}, header.rank % 2 == 0});
  if (removal == removal_counts_.end()) return false;
  if (--removal->second == 0) removal_counts_.erase(removal);
  return true;
}

void HistoryJournal::pack_through(Time time, HistoryPacker& packer) {
  TWINWARP_CHECK(size_ <= UINT32_MAX);
  const auto get_header = [this](std::uint32_t offset) -> const Header& {
    return *reinterpret_cast<const Header*>(&bytes_[offset]);
  };
  // The time, the rank and the offset.
  std::vector<absl::int128> keys;
  std::vector<std::uint32_t> kept_offsets;
  keys.reserve(size_ / 96);
  for (std::uint32_t offset = 0; offset < size_;) {
    for (std::size_t line = 0; line < 3; ++line) {
      __builtin_prefetch(&bytes_[offset + kJournalPrefetchBytes - 64 * line]);
    }
    const Header& header = get_header(offset);
    if (header.time > time) {
      kept_offsets.push_back(offset);
    } else if (!take_removal(header)) {
      keys.push_back(absl::MakeInt128(
          header.time, std::uint64_t{header.rank} << 32 | offset));
    }
    offset += get_entry_size(header);
  }
  boost::sort::pdqsort_branchless(keys.begin(), keys.end());

  std::vector<HistoryPacker::Entry> entries;
  entries.reserve(keys.size());
  for (const absl::int128 key : keys) {
    const Header& header = get_header(static_cast<std::uint32_t>(key));
    const void* const body = &header + 1;
    const bool is_event = header.rank % 2 == 0;
    entries.push_back(
        {header.time,
         header.rank / 2,
         header.state_size,
         is_event ? static_cast<const Event*>(body) : nullptr,
         {static_cast<const ChangedWord*>(body),
          is_event ? 0 : header.body_size / sizeof(ChangedWord)}});
  }
  packer.pack_entries(entries);

  size_ = 0;
  for (const std::uint32_t offset : kept_offsets) {
    const std::size_t size = get_entry_size(get_header(offset));
    kept_time_ = std::max(kept_time_, get_header(offset).time);
    std::memmove(&bytes_[size_], &bytes_[offset], size);
    size_ += size;
  }
  kept_size_ = size_;
}

}  // namespace twinwarp
