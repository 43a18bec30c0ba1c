#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "history/entry_log.h"
#include "history/reading_set.h"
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

// A checkpoint as a span delivered it or the log has it, which saves
// compressing it again.
struct CompressedSnapshot {
  Time time = kMinTime;
  VersionIndex version = 0;
  std::string bytes;
};

// A self-contained interval of one LP's history: a checkpoint and what followed
// it. The newest segment of an LP also holds entries after the commit point.
struct Segment {
  LpState checkpoint;
  ReadingSet readings;
  // In time order for each object.
  EntryLog<StateChange> changes;
  // Events to the LP that were sent after the checkpoint with a positive delay.
  EntryLog<Event> events;
  // Determines the layout of the states and events.
  VersionIndex version = 0;
  // A block of a HistoryPacker that follows `changes` and `events`. Only the
  // scans read it. A tail has one only between bulk steps, and then has no
  // other changes and events.
  std::string packed_history;
  // Valid while the checkpoint has its time and version.
  CompressedSnapshot compressed_checkpoint;
};

// Erases the changes made, and the events sent, at the times that match.
// Requires: `matches` is monotonic.
template <typename Predicate>
void erase_batches(Segment& tail, Predicate matches) {
  tail.changes.erase_times(matches);
  tail.events.erase_times(matches);
}

// Returns the wrapping sum of hash_reading.
std::uint64_t hash_readings(ReadingRange readings);

// Updates LpState::last_readings with the later `readings`.
void update_last_readings(ReadingRange readings,
                          std::vector<Reading>& last_readings);

// Returns the state at `time`, which is within the segment and committed. Runs
// no model code.
LpState restore_lp(const Segment& segment, Time time);
// The same without the last readings.
Snapshot restore_snapshot(const Segment& segment, Time time);
// LpState::last_readings alone.
std::vector<Reading> restore_last_readings(const Segment& segment, Time time);
// The same for some sensors, which reads only the readings that matter.
std::vector<Reading> restore_last_readings(
    const Segment& segment, Time time,
    absl::FunctionRef<bool(SensorIndex)> is_selected);
// Replaces the history through `time` by a checkpoint.
void advance_checkpoint(Segment& segment, Time time);
// The parts of a snapshot that do not depend on the readings.
std::vector<ObjectState> restore_objects(const Segment& segment, Time time);
std::vector<Event> restore_pending_events(const Segment& segment, Time time);
// Into the order of restore_pending_events.
void sort_pending_events(std::vector<Event>& events);

}  // namespace twinwarp
