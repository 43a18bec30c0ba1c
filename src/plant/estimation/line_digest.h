#pragma once

// The observations of a gate's line or section end with its set of objects.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Called at each survey.
void record_line_digest(Step& step);
// Called after an edit. Discards the observations of a line that has gained or
// lost an object, and the reported factors of lines without a gate.
void erase_former_lines(Step& step);

}  // namespace twinwarp::plant
