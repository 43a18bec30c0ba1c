#pragma once

#include "simulator/faults.h"

namespace twinwarp::simulator {

// Restarts a primary with a new disk, and stops it again in the first
// recovery that includes it, before the activation. Another member of its log
// is absent meanwhile, and returns with a tail of the ended term.
FaultEnd begin_failed_replacement(FaultContext& context,
                                  NodeIndex preferred_node);

}  // namespace twinwarp::simulator
