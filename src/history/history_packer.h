#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "history/packed_format.h"
#include "kernel/execution_observer.h"

namespace twinwarp {

// Delta-encodes the changes and events of one LP as a sequence of blocks. Each
// can be decoded from the object states at its start.
class HistoryPacker {
 public:
  // The effect of an execution, as an ExecutionObserver receives it, or an
  // event with a positive delay at its send time.
  struct Entry {
    Time time = 0;
    // The index of the object, or the receiver, in Snapshot::objects.
    std::uint32_t position = 0;
    std::uint32_t state_size = 0;
    // Null for an execution.
    const Event* event = nullptr;
    std::span<const ChangedWord> words;
  };

  explicit HistoryPacker(Snapshot start);

  // Merges the executions of an object at one time into one change.
  // Requires: `entries` are later than those of earlier calls, and sorted by
  // time and position, with events first and executions in their order.
  void pack_entries(std::span<const Entry> entries);
  // In the current block.
  std::size_t get_entry_count() const { return block_.entry_count; }
  Time get_begin_time() const { return block_.begin_time; }

  // Returns the current block as a serialized pb::PackedHistory.
  std::string encode_block() const;
  // Starts the next block. Returns the state at `time`, without a reading
  // digest. Requires: all entries through `time` are packed.
  Snapshot start_block(Time time);
  // With their states after the packed entries.
  std::span<const packed::Object> get_objects() const { return objects_; }

 private:
  class EntryEncoder;
  using TemplateHash = std::pair<std::uint64_t, std::uint64_t>;

  struct Block {
    Time begin_time = 0;
    // Of the last entry.
    Time time = begin_time;
    std::uint32_t position = 0;
    std::size_t entry_count = 0;
    std::array<std::string, packed::kStreamCount> streams;
    packed::RecentWords recent;
    // A hash table of indexes in `recent`.
    std::array<std::uint8_t, 1024> recent_indexes{};
    absl::flat_hash_map<TemplateHash, std::uint32_t> template_ids;
  };

  void load_objects(std::span<const ObjectState> states);

  // Keeps the states of a block on few pages.
  std::unique_ptr<std::pmr::monotonic_buffer_resource> arena_;
  std::vector<packed::Object> objects_;
  // Also has some that are no longer pending.
  std::vector<Event> pending_events_;
  Block block_;
};

}  // namespace twinwarp
