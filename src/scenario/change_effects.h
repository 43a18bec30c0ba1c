#pragma once

#include <vector>

#include "kernel/reading.h"
#include "plant/definition/lead_time.h"

namespace twinwarp {

// When the changes of a request act, from their readings. The times are
// kMinTime without such a change.
struct ChangeEffects {
  // Adds the changes of one alternative, which are sorted by time. Returns
  // whether all of them may end: stops, repairs, and parameters set twice.
  bool add_changes(const plant::PlantDefinition& plant,
                   const std::vector<Reading>& changes);

  // Once each change has begun, and each stop and repair has ended.
  Time end_time = kMinTime;
  // Likewise for the stops, the repairs, and the parameters that are set twice.
  Time temporary_end_time = kMinTime;
  // Once each change of a schedule has first altered the working time.
  Time schedule_effect_time = kMinTime;
  plant::ProcessTimes longest_times;
};

}  // namespace twinwarp
