#pragma once

#include "transport/network.h"

namespace twinwarp {

// Makes the default logger write {"time", "level", "node", "message"} lines to
// standard error, at the level that SPDLOG_LEVEL names (default: info).
void start_json_log(NodeIndex node);

}  // namespace twinwarp
