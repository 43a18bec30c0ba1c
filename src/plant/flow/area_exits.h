#pragma once

// A part is a job of an area at its first exit from it. Its ExitMarks identify
// the later exits, which RepeatedExitRecord counts.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Called when a part with `marks` ships, or leaves the object's area.
void count_repeated_exit(Step& step, ExitMarks marks);

// Calls count_repeated_exit for the part at `position`, and gives it the marks
// with which it arrives at `receiver`.
void record_area_exit(Step& step, std::uint32_t position, ObjectIndex receiver);

}  // namespace twinwarp::plant
