#pragma once

#include "simulator/faults.h"

namespace twinwarp::simulator {

// Replaces or clones a machine that keeps running, so that two processes have
// one index. Two control nodes then reach only the former machine, and are cut
// off with it. The fault ends by itself.
FaultEnd begin_duplicate_machine(FaultContext& context,
                                 NodeIndex preferred_node);

}  // namespace twinwarp::simulator
