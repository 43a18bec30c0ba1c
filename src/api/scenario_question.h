#pragma once

#include "api/field_parser.h"
#include "plant/model/clock_time.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// Parses what a what-if asks: "horizon", "window" or "shift", and "changes",
// "alternatives", "sweep" and "rank_by". Resolves clock times. Requires:
// `request` has its fork time.
absl::Status parse_question(const plant::Schedule& schedule,
                            FieldParser& fields, pb::ScenarioRequest& request);

}  // namespace twinwarp
