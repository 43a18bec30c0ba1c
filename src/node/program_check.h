#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "node/cluster_config.h"
#include "transport/network.h"

namespace twinwarp {

// Returns {"version", "format_version", "wire_version", "model_version"}.
nlohmann::json describe_program();

// Fails unless this program could run node `index` of the cluster that has the
// serialized `genesis`. Changes nothing. Earlier releases call it, as
// `twinwarp node --check`, so its input and output must stay as they are.
absl::Status check_program(const ClusterConfig& config, NodeIndex index,
                           std::string_view genesis);

}  // namespace twinwarp
