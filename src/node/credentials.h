#pragma once

#include <filesystem>
#include <string>

#include "api/access/token_table.h"
#include "base/files.h"
#include "client/http_client.h"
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

// Fails unless the certificate has not expired, is from the authority, is valid
// for `host` and matches the key.
absl::Status check_node_files(const TlsFiles& files, const std::string& host);

// Commands read files and write them back, so they must run one at a time.
absl::StatusOr<FileDescriptor> lock_credentials(
    const std::filesystem::path& directory);

// See TokenFile::authority_id.
absl::StatusOr<std::string> compute_authority_id(
    const std::filesystem::path& directory);

// These address token-hashes.json.
absl::StatusOr<TokenFile> read_token_file(
    const std::filesystem::path& directory);
absl::Status write_token_file(const std::filesystem::path& directory,
                              const TokenFile& file);

// These address tokens/NAME.token.
absl::StatusOr<std::string> read_token_secret(
    const std::filesystem::path& directory, const std::string& name);
absl::Status write_token_secret(const std::filesystem::path& directory,
                                const std::string& name,
                                const std::string& secret);

TlsFiles get_tls_files(const std::filesystem::path& directory, NodeIndex node);

// Returns the options of an admin client of `node`. It uses the token "admin",
// or another one with that role if that is revoked or is `avoided_name`.
absl::StatusOr<ClientOptions> get_admin_client_options(
    const ClusterConfig& config, NodeIndex node,
    const std::string& avoided_name = "");

}  // namespace twinwarp
