#include "kernel/snapshot_index.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace twinwarp {

SnapshotIndex::SnapshotIndex(std::vector<Time> times, std::size_t object_count)
    : times_(std::move(times)),
      entry_lists_(times_.empty() ? 0 : object_count) {}

bool SnapshotIndex::contains_time(Time time) const {
  return std::ranges::binary_search(times_, time);
}

void SnapshotIndex::add_if_spanning(std::uint32_t index,
                                    const Transmission& event,
                                    Time previous_time,
                                    const StateBuffer& state) {
  const auto end = std::ranges::lower_bound(times_, event.time);
  interval_end_ = end == times_.end() ? kMaxTime : *end;
  interval_start_ = end == times_.begin() ? kMinTime : end[-1];
  if (end == times_.begin()) return;
  const bool needs_state = previous_time <= interval_start_;
  if (needs_state || event.send_time <= interval_start_ || event.is_reading()) {
    const std::string_view bytes = needs_state ? state.get_bytes() : "";
    entries_.push_back({event, previous_time, states_.size(),
                        static_cast<std::uint32_t>(bytes.size()), index});
    states_.append(bytes);
    link_entry(entries_.size() - 1);
  }
}

void SnapshotIndex::link_entry(std::uint32_t entry_index) {
  Entry& entry = entries_[entry_index];
  EntryList& list = entry_lists_[entry.object_index];
  entry.previous_entry = std::exchange(list.last_entry, entry_index);
  list.max_time = std::max(list.max_time, entry.event.time);
}

void SnapshotIndex::remove_execution(std::uint32_t index,
                                     const Transmission& event) {
  if (times_.empty() || entry_lists_[index].max_time < event.time) return;
  std::uint32_t* link = &entry_lists_[index].last_entry;
  while (*link != kNoEntry && entries_[*link].event.get_id() != event.get_id())
    link = &entries_[*link].previous_entry;
  if (*link == kNoEntry) return;
  Entry& entry = entries_[*link];
  *link = entry.previous_entry;
  entry.event.time = kMinTime;
  removed_bytes_ += sizeof(Entry) + entry.state_size;
  if (removed_bytes_ > get_memory_bytes() / 2) compact_entries();
}

void SnapshotIndex::release_through(Time committed_time) {
  if (times_.empty() || times_.front() >= committed_time) return;
  times_.erase(times_.begin(),
               std::ranges::lower_bound(times_, committed_time));
  compact_entries();
}

void SnapshotIndex::compact_entries() {
  const Time next_time = times_.empty() ? kMaxTime : times_.front();
  std::erase_if(entries_, [&](const Entry& entry) {
    entry_lists_[entry.object_index] = {};
    return entry.event.time <= next_time;
  });
  std::size_t size = 0;
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    std::memmove(&states_[size], &states_[entry.state_offset],
                 entry.state_size);
    entry.state_offset = std::exchange(size, size + entry.state_size);
    link_entry(index);
  }
  states_.resize(size);
  removed_bytes_ = 0;
}

void SnapshotIndex::visit_executions(
    Time time,
    absl::FunctionRef<void(std::uint32_t, const Event&, std::string_view)>
        visit) const {
  for (const Entry& entry : entries_) {
    if (entry.event.time <= time) continue;
    visit(entry.object_index, entry.event,
          {&states_[entry.state_offset],
           entry.previous_time <= time ? entry.state_size : 0});
  }
}

}  // namespace twinwarp
