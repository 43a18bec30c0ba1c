#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "history/history_packer.h"
#include "kernel/transmission.h"

namespace twinwarp {

// Buffers the history of one LP in execution order, until it is final and there
// is enough of it to pack with a warm cache.
class HistoryJournal {
 public:
  // `entry.words` and `entry.size` are ignored.
  void add_entry(HistoryPacker::Entry entry, const TransmissionId& id,
                 std::string_view bytes);
  // Removes the oldest such entry.
  void remove_entry(const TransmissionId& id, bool is_event) {
    ++removal_counts_[{id, is_event}];
  }

  // Moves the entries through `time` to `packer`.
  void pack_through(Time time, HistoryPacker& packer);

  std::size_t get_memory_bytes() const {
    return word_count_ * sizeof(packed::Word) + items_.size() * sizeof(Item);
  }

 private:
  struct Item {
    HistoryPacker::Entry entry;
    TransmissionId id;
  };
  struct Chunk {
    std::unique_ptr<packed::Word[]> words;
    std::size_t word_count = 0;
    std::size_t used_count = 0;
    Time max_time = kMinTime;
  };

  bool take_removal(const Item& item);

  std::vector<Item> items_;
  std::vector<Chunk> chunks_;
  std::size_t word_count_ = 0;
  absl::flat_hash_map<std::pair<TransmissionId, bool>, std::uint32_t>
      removal_counts_;
};

}  // namespace twinwarp
