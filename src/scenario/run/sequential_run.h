#pragma once

#include <functional>
#include <memory>

#include "scenario/run/baseline.h"
#include "scenario/run/run_driver.h"

namespace twinwarp {

struct BaselineOptions {
  // Makes the run differential, in which case it loads no program. Requires:
  // the same plant, fork time and seed. The run continues as a full run from
  // its first sample time that is none of the baseline.
  SharedBaseline baseline;
  // Makes the run create a baseline, or extend `baseline`. Called just before
  // RunEnvironment::done. Requires: the run applies no changes.
  std::function<void(SharedBaseline)> on_recorded;
};

// Simulates the whole plant on this node.
std::unique_ptr<RunDriver> start_sequential_run(
    const RunEnvironment& environment, BaselineOptions options = {});

}  // namespace twinwarp
