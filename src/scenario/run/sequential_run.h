#pragma once

#include <memory>

#include "scenario/run/run_driver.h"

namespace twinwarp {

// Simulates the whole plant on this node.
std::unique_ptr<RunDriver> start_sequential_run(
    const RunEnvironment& environment);

}  // namespace twinwarp
