#pragma once

// With each count, a counter asks whether its line has supply, carriers and
// space. Only an object that may hold the line up replies.

#include "plant/state/step.h"

namespace twinwarp::plant {

bool leads_to_reader(const Step& step, const Link& output);

// Sends the kSupplyQuery messages of this counter.
void query_line_neighbors(Step& step);
// Handles kSupplyQuery. Returns whether it is a reply to this counter.
bool handle_neighbor_query(Step& step, const Event& event);

}  // namespace twinwarp::plant
