#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "history/history_packer.h"
#include "kernel/transmission.h"

namespace twinwarp {

// Buffers the history of one LP in execution order, until it is final and there
// is enough of it to pack with a warm cache. A `position` is as in
// HistoryPacker::Entry; otherwise the calls are those of an ExecutionObserver.
class HistoryJournal {
 public:
  void add_state(const Transmission& event, std::uint32_t position,
                 std::size_t size, std::span<const ChangedWord> words);
  void add_event(const Transmission& event, std::uint32_t position);
  // Removes the oldest such entry.
  void remove_entry(const TransmissionId& id, bool is_event) {
    ++removal_counts_[{id, is_event}];
  }

  // Moves the entries through `time` to `packer`.
  void pack_through(Time time, HistoryPacker& packer);

  std::size_t get_size_bytes() const { return size_; }
  // Omits what the last packing left, until all of that is final.
  std::size_t estimate_final_bytes(Time final_time) const {
    return final_time < kept_time_ ? size_ - kept_size_ : size_;
  }
  std::size_t get_capacity_bytes() const { return bytes_.size(); }

 private:
  // Followed by the Event, or by the changed words, padded to its alignment.
  struct Header {
    Time time;
    std::uint64_t serial;
    std::uint32_t sender;
    // 2 * position, plus 1 for a state. An event so precedes the state, whose
    // timer is then a known operand.
    std::uint32_t rank;
    std::uint32_t state_size;
    std::uint32_t body_size;
  };

  static std::size_t get_entry_size(const Header& header);
  void add_entry(const Header& header, const void* body);
  bool take_removal(const Header& header);

  // Filled up to size_.
  std::vector<char> bytes_;
  std::size_t size_ = 0;
  // The size and the latest time of what the last packing left.
  std::size_t kept_size_ = 0;
  Time kept_time_ = kMinTime;
  absl::flat_hash_map<std::pair<TransmissionId, bool>, std::uint32_t>
      removal_counts_;
};

}  // namespace twinwarp
