#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "history/reading_set.h"

// The identity of a reading of line protocol is its sensor, time, value, and
// the occurrence index of that value within its request. A run is the values of
// one sensor and time. See journal/line-protocol-identity.md.
namespace twinwarp {

// Replaces the sequence of each reading with its occurrence index. A reading
// that equals the preceding one gets the same index, and so does an event that
// returns after bad quality. Requires: the readings of each run are
// consecutive.
void assign_occurrence_indexes(
    std::span<Reading> readings,
    absl::FunctionRef<bool(SensorIndex)> is_event_sensor);

// A run of a request whose last value may not be the last stored one.
struct MergedRun {
  // The index of the run's last reading.
  std::size_t last_index = 0;
  // Of the last reading or resend that was stored before, or else of the run's
  // last reading.
  Value previous_value;
  bool has_new_values = false;
};

// Replaces the occurrence index of each reading with the sequence under which
// it is, or is to be, stored. Returns the runs that may need a resend.
// `is_superseded` tells whether the stored readings of a sensor are from a
// later request. Requires: the readings of each run are consecutive.
std::vector<MergedRun> assign_sequences(
    std::span<Reading> readings,
    absl::FunctionRef<const ReadingSet&(SensorIndex)> get_stored_readings,
    absl::FunctionRef<bool(SensorIndex)> is_superseded);

// Returns the readings and resends with the sensor and time of `key`.
ReadingRange find_stored_run(const ReadingSet& stored, const Reading& key);

}  // namespace twinwarp
