#pragma once

#include <vector>

#include "plant/state/step.h"

namespace twinwarp::plant {

// Rebuilds the link states of the object of `step`, whose definition was
// `former` in `former_plant`, and the link indexes in its records and its
// pending `events`. A link that has changed starts without credits, and its
// messages are dropped.
//
// A part in transit on such a link gets the link kNoIndex. Returns the
// components whose input no longer exists.
std::vector<Slot> migrate_links(const PlantDefinition& former_plant,
                                const ObjectDefinition& former, Step& step,
                                std::vector<Event>& events);

}  // namespace twinwarp::plant
