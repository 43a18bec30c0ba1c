#pragma once

#include "simulator/faults.h"
#include "simulator/invariant_checker.h"

namespace twinwarp::simulator {

// Gives `checker` the states that `backup --data-dir` would save from a subset
// of the current and the copied disks. Does not affect the simulation.
void record_offline_states(FaultContext& context, InvariantChecker& checker);

// Throws Violation unless all current disks together have all history through
// the commit point.
void check_offline_completeness(SimulatedCluster& cluster,
                                InvariantChecker& checker);

}  // namespace twinwarp::simulator
