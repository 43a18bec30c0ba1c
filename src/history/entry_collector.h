#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "history/history_packer.h"
#include "history/segment.h"

namespace twinwarp {

// Converts the changes and events of a segment through `end_time` to a block of
// a HistoryPacker, in steps of bounded cost. Between the steps, those entries
// must stay the same.
class EntryCollector {
 public:
  // kUnsupported: the entries are too many or too large, or a block cannot
  // represent one, such as a second change of an object at one time.
  enum class Progress : std::uint8_t { kPartial, kComplete, kUnsupported };

  // `size_factor` multiplies the limits, which suit the protocol thread.
  EntryCollector(Snapshot checkpoint, Time end_time,
                 std::size_t size_factor = 1);
  EntryCollector(const EntryCollector&) = delete;
  EntryCollector& operator=(const EntryCollector&) = delete;

  // Must not be called after it has returned kUnsupported.
  Progress collect_part(const Segment& segment);
  bool has_entries() const { return !entries_.empty(); }
  // Requires: kComplete. Must be the last call.
  std::string pack_block();

 private:
  template <typename Entry>
  Progress collect_chunks(const EntryLog<Entry>& entries, std::size_t& index,
                          std::size_t& weight);
  // Both return false for an unsupported entry.
  bool add_entry(const Event& event);
  bool add_entry(const StateChange& change);
  std::optional<std::uint32_t> find_position(ObjectIndex object) const;

  Snapshot checkpoint_;
  const Time end_time_;
  const std::size_t size_factor_;
  // Of the next chunks.
  std::size_t change_index_ = 0;
  std::size_t event_index_ = 0;
  // By position.
  std::vector<StateChange> last_changes_;
  std::size_t state_bytes_ = 0;
  std::size_t word_count_ = 0;
  std::vector<HistoryPacker::Entry> entries_;
  // What entries_ points to.
  std::deque<Event> events_;
  std::deque<std::vector<ChangedWord>> words_;
};

}  // namespace twinwarp
