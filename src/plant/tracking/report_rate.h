#pragma once

// Each part that a gate's sensor reports is moved through the whole line, so
// their rate has a limit.

#include "plant/state/step.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {

// Returns the modeled time between two parts, by which readings are judged.
Duration get_part_interval(const ObjectDefinition& object,
                           const Parameters& current);

// Returns how many bodies this object's reader can plausibly report at once:
// as many as the objects around it hold.
std::uint32_t compute_max_lot_size(const Step& step);

// Returns whether the gate may count `count` parts that its sensor reports for
// the time since `start_time`. If not, records Discrepancy::kExcessReadings.
bool admit_reported_parts(Step& step, GateKind kind, std::int64_t count,
                          Time start_time);

}  // namespace twinwarp::plant
