#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/http_client.h"

namespace twinwarp {

// Lets every node check the program that is installed at its path, and then
// switch to it. Blocks until the cluster commits again. If a check fails, no
// node switches. Returns {"program", "lost_nodes"}.
absl::StatusOr<nlohmann::json> upgrade_cluster(const ClientOptions& options,
                                               Duration timeout);

}  // namespace twinwarp
