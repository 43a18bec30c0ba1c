#pragma once

// A reader announces each body that follows a gap to the next readers. If such
// a gap leader still follows a gap there, no queue has delayed it. Its transit
// time gives a factor for the section's travel and dwell times. See
// journal/gap-leaders.md.

#include "plant/estimation/records.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// Called for each sighting, before its part arrives.
void observe_gap(Step& step, const PartId& id);
// Handles kTransitSurvey.
void handle_transit_message(Step& step, const Event& event);

}  // namespace twinwarp::plant
