#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "client/http_client.h"
#include "http/router.h"
#include "node/cluster_config.h"
#include "transport/tcp_network.h"

// The credentials directory; docs/security.md lists its files.
namespace twinwarp {

// Creates whatever `config` needs and its credentials directory lacks: the
// authority, a valid certificate for each node, and at first a token for each
// role. Fails if the authority has expired.
absl::Status create_credentials(const ClusterConfig& config);

// Extends the authority, also an expired one, and replaces each node's
// certificate and key. Until they expire, the old files work with the new ones.
absl::Status renew_certificates(const ClusterConfig& config);

// Returns when the PEM certificate in `path` expires, or an error if it has.
absl::StatusOr<Time> check_certificate_expiry(
    const std::filesystem::path& path);

// Writes a new token to tokens/NAME.token and records its hash.
absl::Status add_token(const std::filesystem::path& directory,
                       const std::string& name, const std::string& role);
absl::Status revoke_token(const std::filesystem::path& directory,
                          const std::string& name);

// Returns the role of each token, by the compute_sha256 of the token.
absl::StatusOr<std::map<std::string, Role>> load_token_roles(
    const std::filesystem::path& directory);

TlsFiles get_tls_files(const std::filesystem::path& directory, NodeIndex node);

// Returns the options of an admin client of `node`.
absl::StatusOr<ClientOptions> get_admin_client_options(
    const ClusterConfig& config, NodeIndex node);

}  // namespace twinwarp
