#pragma once

// Inventories and manual corrections of the live plant. Their readings only
// register requests at the home objects of the IDs. A census then finds the
// holders and moves the parts, in one instant in which nothing else happens. So
// no cut has an ID twice, and hand-offs need not report locations. See
// journal/inventory.md.

#include "plant/definition/parameters.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

void request_correction(Step& step, const PartCorrection& correction);

// Handles MessageKind::kInventory. Requires: advance_clocks has not been called
// for this event.
void handle_inventory_message(Step& step, const Event& event);

}  // namespace twinwarp::plant
