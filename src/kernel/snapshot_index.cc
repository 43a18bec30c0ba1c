#include "kernel/snapshot_index.h"

#include <algorithm>
#include <utility>

namespace twinwarp {

SnapshotIndex::SnapshotIndex(std::vector<Time> times, std::size_t object_count)
    : times_(std::move(times)), entries_(times_.empty() ? 0 : object_count) {}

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
    entries_[index].push_back(
        {event, previous_time,
         std::string(needs_state ? state.get_bytes() : "")});
    memory_bytes_ += sizeof(Entry) + entries_[index].back().state.size();
  }
}

template <typename Predicate>
void SnapshotIndex::erase_entries_if(std::vector<Entry>& entries,
                                     Predicate should_erase) {
  std::erase_if(entries, [&](const Entry& entry) {
    if (!should_erase(entry.event)) return false;
    memory_bytes_ -= sizeof(Entry) + entry.state.size();
    return true;
  });
}

void SnapshotIndex::remove_execution(std::uint32_t index,
                                     const Transmission& event) {
  if (times_.empty()) return;
  erase_entries_if(entries_[index], [&](const Transmission& other) {
    return other.get_id() == event.get_id();
  });
}

void SnapshotIndex::release_through(Time committed_time) {
  if (times_.empty() || times_.front() >= committed_time) return;
  times_.erase(times_.begin(),
               std::ranges::lower_bound(times_, committed_time));
  const Time next_time = times_.empty() ? kMaxTime : times_.front();
  for (std::vector<Entry>& entries : entries_) {
    erase_entries_if(
        entries, [&](const Event& event) { return event.time <= next_time; });
  }
}

}  // namespace twinwarp
