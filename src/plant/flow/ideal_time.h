#pragma once

// The time that a station's jobs would have taken at the modeled cycle time.
// It follows from their number, so a hand-off does not update it.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Includes the part of the current job that is done at `time`. `object` comes
// from CurrentObject.
Duration compute_ideal_time(const ObjectDefinition& object,
                            const StateView& state, Time time);

// Must precede a change of the ideal cycle time.
void checkpoint_ideal_time(Step& step);

// Sets kIsRemoved. The ideal time is constant while a station is removed.
void set_removed_condition(Step& step, bool is_removed);

// Must follow an increment of UnaccountedRecord::count. The number of jobs
// excludes that count, because model version 2 included it in the scrap.
void offset_unaccounted_part(Step& step);

// Called when the job at position 0 ends, if the station has_variant_times.
void add_variant_ideal_time(Step& step);

}  // namespace twinwarp::plant
