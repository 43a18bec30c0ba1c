#pragma once

#include "node/cluster_config.h"
#include "node/program_switch.h"
#include "transport/network.h"

namespace twinwarp {

// Runs node `index` on the calling thread until SIGTERM or SIGINT. SIGHUP
// reloads the token hashes. Replaces the process's default logger.
absl::Status run_node(const ClusterConfig& config, NodeIndex index,
                      ProgramSwitch& program_switch);

}  // namespace twinwarp
