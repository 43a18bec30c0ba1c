#pragma once

#include <cstdint>

#include "simulator/simulation.h"

namespace twinwarp::simulator {

struct SeedRunOptions {
  // Holds the first seed.
  SimulationOptions simulation;
  std::uint64_t seed_count = 1;
  std::uint32_t job_count = 1;
  // No further seed starts once this many have failed.
  std::uint64_t max_failure_count = 10;
  // A seed that needs more CPU time fails, so that an endless loop is found.
  std::uint32_t cpu_limit_seconds = 300;
};

// Runs consecutive seeds, each in a child process so that an abort fails only
// its seed. Prints each failure and a summary. Returns whether all passed.
bool run_seeds(const SeedRunOptions& options);

}  // namespace twinwarp::simulator
