#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "kernel/state_buffer.h"
#include "kernel/transmission.h"

namespace twinwarp {

// Lists for each object the executions that span one of some times that are
// known in advance. A snapshot at such a time then needs no other execution
// records, however far the engine has run ahead.
class SnapshotIndex {
 public:
  // Requires: `times` is sorted.
  SnapshotIndex(std::vector<Time> times, std::size_t object_count);

  bool contains_time(Time time) const;

  // Call before `event` executes on `state`.
  void add_execution(std::uint32_t index, const Transmission& event,
                     Time previous_time, const StateBuffer& state) {
    if (times_.empty()) return;
    if (event.time > interval_end_ || previous_time <= interval_start_ ||
        event.send_time <= interval_start_ || event.is_reading()) [[unlikely]] {
      add_if_spanning(index, event, previous_time, state);
    }
  }
  void remove_execution(std::uint32_t index, const Transmission& event);

  // Drops what no snapshot at or after `committed_time` needs.
  void release_through(Time committed_time);

  // Visits the executions after `time` that a snapshot at `time` needs. `state`
  // is the object's state at `time`, or empty.
  void visit_executions(
      Time time, absl::FunctionRef<void(std::uint32_t index, const Event& event,
                                        std::string_view state)>
                     visit) const;
  std::size_t get_memory_bytes() const {
    return entries_.size() * sizeof(Entry) + states_.size();
  }

 private:
  static constexpr std::uint32_t kNoEntry = ~std::uint32_t{0};

  struct Entry {
    // Its time is kMinTime once the execution is removed.
    Transmission event;
    // The time of the object's preceding execution.
    Time previous_time = 0;
    // The state before `event`, if a snapshot time lies in
    // [previous_time, event.time).
    std::size_t state_offset = 0;
    std::uint32_t state_size = 0;
    std::uint32_t object_index = 0;
    // Of the same object.
    std::uint32_t previous_entry = kNoEntry;
  };

  // An object's list of entries, and their latest event time.
  struct EntryList {
    std::uint32_t last_entry = kNoEntry;
    Time max_time = kMinTime;
  };

  void add_if_spanning(std::uint32_t index, const Transmission& event,
                       Time previous_time, const StateBuffer& state);
  void link_entry(std::uint32_t entry_index);
  void compact_entries();

  // Without those before the committed time.
  std::vector<Time> times_;
  // No snapshot time lies strictly between these two.
  Time interval_start_ = kMinTime;
  Time interval_end_ = kMinTime;
  std::vector<Entry> entries_;
  std::string states_;
  std::vector<EntryList> entry_lists_;
  // The part of get_memory_bytes() that removed executions have.
  std::size_t removed_bytes_ = 0;
};

}  // namespace twinwarp
