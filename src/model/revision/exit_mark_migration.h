#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// Returns the new marks of a part, given the object that holds it.
using ExitMarkMapper = absl::FunctionRef<ExitMarks(ObjectIndex, const Slot&)>;

// These apply `map_marks` to the parts of an object, or to those in transit.
void replace_exit_marks(Step& step, ExitMarkMapper map_marks);
void replace_exit_marks(std::vector<Event>& events, ExitMarkMapper map_marks);

// Whether the marks of a part in `holder` tell if it has left `area`.
bool is_exit_marked(const PlantDefinition& plant, ObjectIndex holder,
                    AreaIndex area);

// Converts the `marks` of a part in `holder` from the revision `former` to
// `next`. Where they are silent, it has left the dominators of its area.
ExitMarks convert_exit_marks(const PlantDefinition& former,
                             const PlantDefinition& next, ObjectIndex holder,
                             ExitMarks marks);

}  // namespace twinwarp::plant
