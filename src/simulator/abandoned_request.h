#pragma once

#include "simulator/faults.h"

namespace twinwarp::simulator {

// An operator sets the max_hold of a new source through `node`, whose messages
// are delayed from its last check of the request. The operator abandons it, and
// corrects the value through other nodes. The messages then arrive.
FaultEnd begin_abandoned_request(FaultContext& context, NodeIndex node);

// Throws Violation if an abandoned request has undone an acknowledged
// correction.
void verify_corrected_sources(const FaultContext& context);

}  // namespace twinwarp::simulator
