#include "node/credentials.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "absl/strings/ascii.h"
#include "base/files.h"
#include "base/system_clock.h"
#include "node/certificates.h"
#include "node/secrets.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr mode_t kSecretFileMode = 0600;
constexpr int kTokenFormat = 1;
constexpr const char* kAuthorityFile = "ca.pem";
constexpr const char* kTokenHashesFile = "token-hashes.json";

const std::map<std::string, Role>& get_roles() {
  static const std::map<std::string, Role> roles = {{"ingest", Role::kIngest},
                                                    {"read", Role::kRead},
                                                    {"plan", Role::kPlan},
                                                    {"admin", Role::kAdmin}};
  return roles;
}

fs::path get_token_path(const fs::path& directory, const std::string& name) {
  return directory / "tokens" / (name + ".token");
}

// Commands read files and write them back, so they must run one at a time.
absl::StatusOr<FileDescriptor> lock_credentials(const fs::path& directory) {
  constexpr int kTimeoutMs = 120'000;
  return lock_directory(directory, kTimeoutMs);
}

// Returns {NAME: {"role", "sha256"}}.
absl::StatusOr<json> read_token_hashes(const fs::path& directory) {
  const fs::path path = directory / kTokenHashesFile;
  TWINWARP_ASSIGN_OR_RETURN(json document, read_json_file(path));
  if (!document.is_object() || document["format"] != kTokenFormat ||
      !document["tokens"].is_object()) {
    return absl::InvalidArgumentError(
        fmt::format("{}: must have \"format\": {} and a \"tokens\" object",
                    path.string(), kTokenFormat));
  }
  for (auto& entry : document["tokens"].items()) {
    json& token = entry.value();
    if (!token.is_object() || !token["sha256"].is_string() ||
        !token["role"].is_string() || !get_roles().contains(token["role"])) {
      return absl::InvalidArgumentError(
          fmt::format("{}: token \"{}\" needs a sha256 and a known role",
                      path.string(), entry.key()));
    }
  }
  return document["tokens"];
}

absl::Status write_token_hashes(const fs::path& directory, const json& tokens) {
  const json document = {{"format", kTokenFormat}, {"tokens", tokens}};
  return write_file_durably(directory / kTokenHashesFile,
                            document.dump(2) + "\n");
}

absl::Status write_token(const fs::path& directory, const std::string& name,
                         const std::string& role, json& tokens) {
  const std::string token = generate_token();
  tokens[name] = {{"role", role}, {"sha256", compute_sha256(token)}};
  const fs::path path = get_token_path(directory, name);
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(path.parent_path()));
  return write_file_durably(path, token + "\n", kSecretFileMode);
}

// The certificate is written last, so that its presence implies the key's.
absl::Status write_certified_key(const CertifiedKey& key,
                                 const fs::path& certificate_path) {
  TWINWARP_RETURN_IF_ERROR(
      write_file_durably(fs::path(certificate_path).replace_extension(".key"),
                         key.private_key, kSecretFileMode));
  return write_file_durably(certificate_path, key.certificate);
}

absl::StatusOr<CertifiedKey> load_authority(const fs::path& directory) {
  CertifiedKey authority;
  TWINWARP_ASSIGN_OR_RETURN(authority.certificate,
                            read_file(directory / kAuthorityFile));
  TWINWARP_ASSIGN_OR_RETURN(authority.private_key,
                            read_file(directory / "ca.key"));
  return authority;
}

absl::Status create_missing_authority(const fs::path& directory) {
  if (fs::exists(directory / kAuthorityFile)) return absl::OkStatus();
  if (fs::exists(get_tls_files(directory, 0).certificate)) {
    return absl::FailedPreconditionError(fmt::format(
        "\"{}\" has node certificates but no ca.pem", directory.string()));
  }
  TWINWARP_ASSIGN_OR_RETURN(const CertifiedKey authority, create_authority());
  return write_certified_key(authority, directory / kAuthorityFile);
}

bool are_node_files_valid(const TlsFiles& files, const CertifiedKey& authority,
                          const std::string& host) {
  const std::string certificate = read_file(files.certificate).value_or("");
  const std::string key = read_file(files.private_key).value_or("");
  return is_certificate_valid_for(certificate, authority.certificate, host) &&
         has_matching_key({certificate, key});
}

absl::Status issue_node_certificates(const ClusterConfig& config,
                                     bool replaces_valid_ones) {
  const fs::path& directory = config.credentials_directory.value();
  TWINWARP_RETURN_IF_ERROR(
      check_certificate_expiry(directory / kAuthorityFile).status());
  TWINWARP_ASSIGN_OR_RETURN(const CertifiedKey authority,
                            load_authority(directory));
  for (NodeIndex index = 0; index < config.nodes.size(); ++index) {
    const std::string& host = config.nodes[index].http_address.host;
    const TlsFiles files = get_tls_files(directory, index);
    if (!replaces_valid_ones && are_node_files_valid(files, authority, host)) {
      continue;
    }
    TWINWARP_ASSIGN_OR_RETURN(
        const CertifiedKey key,
        issue_certificate(authority, fmt::format("twinwarp node {}", index),
                          {host, "localhost", "127.0.0.1"}));
    TWINWARP_RETURN_IF_ERROR(write_certified_key(key, files.certificate));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Time> check_certificate_expiry(const fs::path& path) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string certificate, read_file(path));
  const absl::StatusOr<Time> expiry_time = get_expiry_time(certificate);
  if (!expiry_time.ok()) {
    return absl::InvalidArgumentError(fmt::format(
        "{}: {}", path.string(), std::string(expiry_time.status().message())));
  }
  if (*expiry_time > SystemClock().get_wall_time()) return *expiry_time;
  return absl::FailedPreconditionError(fmt::format(
      "{}: the certificate expired at {}; run `twinwarp credentials renew` on "
      "the machine that has ca.key, after renewing ca.pem yourself if you "
      "supplied it",
      path.string(), format_time(*expiry_time)));
}

absl::Status renew_certificates(const ClusterConfig& config) {
  const fs::path& directory = config.credentials_directory.value();
  TWINWARP_ASSIGN_OR_RETURN(const auto lock, lock_credentials(directory));
  TWINWARP_ASSIGN_OR_RETURN(const CertifiedKey authority,
                            load_authority(directory));
  TWINWARP_ASSIGN_OR_RETURN(const std::string certificate,
                            renew_authority(authority));
  TWINWARP_RETURN_IF_ERROR(
      write_file_durably(directory / kAuthorityFile, certificate));
  return issue_node_certificates(config, /*replaces_valid_ones=*/true);
}

absl::Status create_credentials(const ClusterConfig& config) {
  const fs::path& directory = config.credentials_directory.value();
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(directory));
  TWINWARP_ASSIGN_OR_RETURN(const auto lock, lock_credentials(directory));
  TWINWARP_RETURN_IF_ERROR(create_missing_authority(directory));
  TWINWARP_RETURN_IF_ERROR(
      issue_node_certificates(config, /*replaces_valid_ones=*/false));
  if (fs::exists(directory / kTokenHashesFile)) return absl::OkStatus();
  // A token file shows neither its role nor whether it was revoked.
  if (const fs::path path = get_token_path(directory, "").parent_path();
      fs::exists(path) && !fs::is_empty(path)) {
    return absl::FailedPreconditionError(fmt::format(
        "\"{}\" has tokens but no {}; copy that file from a node, or move "
        "\"{}\" away to replace all tokens",
        directory.string(), kTokenHashesFile, path.string()));
  }
  json tokens;
  for (const auto& [role, unused] : get_roles()) {
    TWINWARP_RETURN_IF_ERROR(write_token(directory, role, role, tokens));
  }
  return write_token_hashes(directory, tokens);
}

absl::Status add_token(const fs::path& directory, const std::string& name,
                       const std::string& role) {
  if (name.size() > 64 ||
      !std::regex_match(name, std::regex("[A-Za-z0-9][A-Za-z0-9._-]*"))) {
    return absl::InvalidArgumentError(fmt::format(
        "--name=\"{}\" must be 1 to 64 letters, digits, '.', '_' or '-'",
        name));
  }
  if (!get_roles().contains(role)) {
    return absl::InvalidArgumentError(
        fmt::format("--role=\"{}\" must be ingest, read, plan or admin", role));
  }
  TWINWARP_ASSIGN_OR_RETURN(const auto lock, lock_credentials(directory));
  TWINWARP_ASSIGN_OR_RETURN(json tokens, read_token_hashes(directory));
  if (tokens.contains(name)) {
    return absl::AlreadyExistsError(
        fmt::format("token \"{}\" exists already", name));
  }
  TWINWARP_RETURN_IF_ERROR(write_token(directory, name, role, tokens));
  return write_token_hashes(directory, tokens);
}

absl::Status revoke_token(const fs::path& directory, const std::string& name) {
  TWINWARP_ASSIGN_OR_RETURN(const auto lock, lock_credentials(directory));
  TWINWARP_ASSIGN_OR_RETURN(json tokens, read_token_hashes(directory));
  if (tokens.erase(name) == 0) {
    return absl::NotFoundError(
        fmt::format("token \"{}\" does not exist", name));
  }
  return write_token_hashes(directory, tokens);
}

absl::StatusOr<std::map<std::string, Role>> load_token_roles(
    const fs::path& directory) {
  TWINWARP_ASSIGN_OR_RETURN(const json tokens, read_token_hashes(directory));
  std::map<std::string, Role> roles;
  for (const json& token : tokens) {
    roles[token["sha256"]] = get_roles().at(token["role"]);
  }
  return roles;
}

TlsFiles get_tls_files(const fs::path& directory, NodeIndex node) {
  return {.authority = directory / kAuthorityFile,
          .certificate = directory / fmt::format("node-{}.pem", node),
          .private_key = directory / fmt::format("node-{}.key", node)};
}

absl::StatusOr<ClientOptions> get_admin_client_options(
    const ClusterConfig& config, NodeIndex node) {
  ClientOptions options{.url = config.nodes[node].url};
  if (const auto& directory = config.credentials_directory) {
    TWINWARP_ASSIGN_OR_RETURN(options.token,
                              read_file(get_token_path(*directory, "admin")));
    absl::StripAsciiWhitespace(&options.token);
    options.ca_file = get_tls_files(*directory, node).authority;
  }
  return options;
}

}  // namespace twinwarp
