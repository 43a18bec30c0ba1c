#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "kernel/state_buffer.h"
#include "kernel/transmission.h"

namespace twinwarp {

// Lists for each object the executions that span one of some times that are
// known in advance. A snapshot at such a time then needs no other execution
// records, however far the engine has run ahead.
class SnapshotIndex {
 public:
  struct Entry {
    Transmission event;
    // The time of the object's preceding execution.
    Time previous_time = 0;
    // The state before `event`, if a snapshot time lies in
    // [previous_time, event.time).
    std::string state;
  };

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

  std::span<const Entry> get_entries(std::uint32_t index) const {
    return entries_[index];
  }
  std::size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  void add_if_spanning(std::uint32_t index, const Transmission& event,
                       Time previous_time, const StateBuffer& state);
  template <typename Predicate>
  void erase_entries_if(std::vector<Entry>& entries, Predicate should_erase);

  // Without those before the committed time.
  std::vector<Time> times_;
  // No snapshot time lies strictly between these two.
  Time interval_start_ = kMinTime;
  Time interval_end_ = kMinTime;
  std::vector<std::vector<Entry>> entries_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace twinwarp
