#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/status/statusor.h"
#include "kernel/reading.h"
#include "kernel/snapshot.h"

namespace twinwarp {

using LpIndex = std::uint32_t;
// The number of version switches that precede a part of history.
using VersionIndex = std::uint32_t;

// The committed state of one logical process (LP) at snapshot.time.
struct LpState {
  Snapshot snapshot;
  // For each sensor that has one, its last reading with a valid value, followed
  // by its last reading if that has bad quality. Sorted by sensor.
  std::vector<Reading> last_readings;
};

struct StateChange {
  Time time = 0;
  ObjectState state;
};

using ReadingSet = absl::btree_set<Reading, ReadingOrder>;

// A self-contained interval of one LP's history: a checkpoint and what followed
// it. The newest segment of an LP also holds entries after the commit point.
struct Segment {
  LpState checkpoint;
  ReadingSet readings;
  // In time order for each object.
  std::vector<StateChange> changes;
  // Events to the LP that were sent after the checkpoint with a positive delay.
  std::vector<Event> events;
  // Determines the layout of the states and events.
  VersionIndex version = 0;
};

// Erases the changes made, and the events sent, at the times that match.
template <typename Predicate>
void erase_batches(Segment& tail, Predicate matches) {
  std::erase_if(tail.changes, [&](const StateChange& change) {
    return matches(change.time);
  });
  std::erase_if(tail.events,
                [&](const Event& event) { return matches(event.send_time); });
}

// Returns the first reading after `time`.
ReadingSet::const_iterator find_reading_after(const ReadingSet& readings,
                                              Time time);

// A range of a ReadingSet.
struct ReadingRange {
  ReadingSet::const_iterator begin() const { return first; }
  ReadingSet::const_iterator end() const { return last; }

  ReadingSet::const_iterator first;
  ReadingSet::const_iterator last;
};

inline ReadingRange get_readings_after(const ReadingSet& readings, Time time) {
  return {find_reading_after(readings, time), readings.end()};
}

// Returns the wrapping sum of hash_reading.
std::uint64_t hash_readings(ReadingRange readings);

// Returns the state at `time`, which is within the segment and committed. Runs
// no model code.
LpState restore_lp(const Segment& segment, Time time);
// The same without the last readings.
Snapshot restore_snapshot(const Segment& segment, Time time);

}  // namespace twinwarp
