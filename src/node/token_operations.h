#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "node/cluster_config.h"

// Each command changes the credentials directory and the running cluster.
namespace twinwarp {

struct TokenCommand {
  // Must have a credentials_directory.
  ClusterConfig config;
  // Changes only the files.
  bool is_offline = false;
  Duration timeout = 0;
};

// Writes a new token to tokens/NAME.token. Returns whether a cluster has it,
// which is false if no node responds as a member of one. After a timeout, the
// same call finishes the work.
absl::StatusOr<bool> add_token(const TokenCommand& command,
                               const std::string& name, const std::string& role,
                               const std::vector<std::string>& areas);

// May be repeated.
absl::Status revoke_token(const TokenCommand& command, const std::string& name);

// Returns the response to GET /v1/tokens.
absl::StatusOr<nlohmann::json> list_tokens(const TokenCommand& command);

}  // namespace twinwarp
