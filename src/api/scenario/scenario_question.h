#pragma once

#include "api/field_parser.h"
#include "plant/definition/clock_time.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// Parses what a what-if asks: "horizon", "window" or "shift", and "changes",
// "alternatives", "sweep" and "rank_by". Requires: `request` has its fork time.
absl::Status parse_question(const plant::Schedule& schedule,
                            FieldParser& fields, pb::ScenarioRequest& request);

// Resolves the clock times of the changes, and sets the UTC offset. Requires:
// `request` has its final window.
absl::Status resolve_clock_times(const plant::Schedule& schedule,
                                 pb::ScenarioRequest& request);

}  // namespace twinwarp
