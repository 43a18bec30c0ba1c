#pragma once

#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "history/history.pb.h"
#include "kernel/reading.h"

// A lossless encoding of readings by sensor, in which a regular period and a
// value that changes little take few bits. See journal/long-history.md.
namespace twinwarp {

// Requires: `readings` are in ReadingOrder.
pb::SensorColumns pack_sensor_columns(std::span<const Reading> readings);

// The readings in (from, to]; only those of `sensor`, if it is set.
struct ColumnSelection {
  bool contains_reading(const Reading& reading) const {
    return reading.sensor == sensor.value_or(reading.sensor) &&
           from < reading.time && reading.time <= to;
  }

  std::optional<SensorIndex> sensor;
  Time from = kMinTime;
  Time to = kMaxTime;
};

// Returns the readings in ReadingOrder. Errors are kDataLoss.
absl::StatusOr<std::vector<Reading>> unpack_sensor_columns(
    const pb::SensorColumns& columns, const ColumnSelection& selection);

// Returns the wrapping sum of hash_reading over the readings through `time`.
absl::StatusOr<std::uint64_t> hash_sensor_columns(
    const pb::SensorColumns& columns, Time time);

}  // namespace twinwarp
