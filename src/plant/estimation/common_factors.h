#pragma once

// A line that is mostly starved or blocked shows little of itself, but still
// sets how fast the plant's queues move. Until it has its own estimate, it gets
// the median factor of the other lines. One object of the plant collects them.
// See journal/common-factors.md.

#include "plant/estimation/records.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// Called in each survey of `line`. Reports its own `factors`, and returns them
// with the common ones where it has none.
LineFactors exchange_common_factors(Step& step, const LineRecord& line,
                                    LineFactors factors);
// Called for each reply to a survey. A value that has been corrected since the
// first survey has no common error.
void exclude_corrected_values(Step& step, bool has_new_cycle_model,
                              bool has_new_failure_model);
// Handles kCommonFactors.
void handle_common_factors_message(Step& step, const Event& event);

}  // namespace twinwarp::plant
