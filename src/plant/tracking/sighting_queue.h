#pragma once

// A reader may report a whole lot at once. Each SightingRecord makes the events
// of its object slower, so the IDs beyond kMaxSightingCount wait in pages,
// which become sightings one after the other.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Adds a sighting of `id` to this object's reader gate, now or behind the
// queued ones. Returns false if `id` is already sighted or exceeds a limit.
bool add_sighting(Step& step, PartId id);

// Turns the oldest page into sightings if it is due and no sighting waits.
// Returns whether it has done so.
bool dequeue_sightings(Step& step);

}  // namespace twinwarp::plant
