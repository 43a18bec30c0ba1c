#pragma once

// A part is a job of an area at its first exit from it. Its ExitMarks identify
// the later exits, which RepeatedExitRecord counts.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Called when a part with `marks` ships, or leaves the object's area.
void count_repeated_exit(Step& step, ExitMarks marks);

// Calls count_repeated_exit, and returns the marks with which the part arrives
// at `receiver`.
ExitMarks record_area_exit(Step& step, ExitMarks marks, ObjectIndex receiver);

}  // namespace twinwarp::plant
