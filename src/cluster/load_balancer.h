#pragma once

#include <cstdint>
#include <vector>

#include "cluster/cluster.pb.h"

namespace twinwarp {

// Swaps the homes of busy and quiet LPs, if that lowers the highest load of a
// home node by a quarter or more. Returns whether it did. `loads` has one entry
// for each LP.
bool balance_homes(const std::vector<std::uint64_t>& loads,
                   pb::Configuration& configuration);

}  // namespace twinwarp
