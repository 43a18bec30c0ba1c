#pragma once

// When the number of parts in an object first reaches a bound in a forecast.

#include <span>
#include <vector>

#include "kernel/reading.h"
#include "kernel/snapshot.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// The thresholds of the plant file have keys from 0, and those of a request
// from here on.
inline constexpr std::uint32_t kFirstRequestThresholdKey = kMaxThresholdCount;

// The readings apply after `time`.
std::vector<Reading> create_threshold_readings(
    std::span<const Threshold> thresholds, std::uint32_t first_key, Time time);
void apply_threshold_reading(Step& step, const Reading& reading);

// Ends each event of an object with the flag kHasThresholds.
void check_thresholds(Step& step);

struct ThresholdCrossing {
  std::uint32_t key = 0;
  Time time = 0;
};
std::vector<ThresholdCrossing> list_threshold_crossings(
    const Snapshot& snapshot);

}  // namespace twinwarp::plant
