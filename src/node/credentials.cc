#include "node/credentials.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "base/files.h"
#include "base/system_clock.h"
#include "http/request_parsing.h"
#include "node/certificates.h"
#include "node/secrets.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr mode_t kSecretFileMode = 0600;
constexpr int kTokenFormat = 1;
// Earlier releases must refuse a file with areas, which they would ignore.
constexpr int kTokenFormatWithAreas = 2;
constexpr const char* kAuthorityFile = "ca.pem";
constexpr const char* kTokenHashesFile = "token-hashes.json";

fs::path get_token_path(const fs::path& directory, const std::string& name) {
  return directory / "tokens" / (name + ".token");
}

absl::StatusOr<TokenFile> parse_token_file(json document) {
  if (!document.is_object() ||
      (document["format"] != kTokenFormat &&
       document["format"] != kTokenFormatWithAreas) ||
      !document["tokens"].is_object()) {
    return absl::InvalidArgumentError(
        fmt::format(R"(must have "format": {} or {}, and a "tokens" object)",
                    kTokenFormat, kTokenFormatWithAreas));
  }
  const json id = document.value("id", json(""));
  const json revoked = document.value("revoked", json::array());
  if (!id.is_string() || !revoked.is_array() ||
      !std::all_of(revoked.begin(), revoked.end(),
                   std::mem_fn(&json::is_string))) {
    return absl::InvalidArgumentError(
        R"("id" must be a string, and "revoked" an array of strings)");
  }
  TokenFile file{.credentials_id = id, .revoked_hashes = revoked};
  for (const auto& entry : document["tokens"].items()) {
    TWINWARP_ASSIGN_OR_RETURN(
        file.tokens.emplace_back(),
        add_field_name(parse_token(entry.key(), entry.value()),
                       "token " + quote_text(entry.key())));
  }
  return file;
}

// An operator's machine may have only tokens/admin.token.
std::string choose_admin_token(const fs::path& directory,
                               const std::string& avoided_name) {
  std::set<std::string> names;
  const TokenFile file = read_token_file(directory).value_or(TokenFile());
  for (const Token& token : file.tokens) {
    if (token.role == Role::kAdmin && token.name != avoided_name &&
        fs::exists(get_token_path(directory, token.name))) {
      names.insert(token.name);
    }
  }
  return names.empty() || names.contains("admin") ? "admin" : *names.begin();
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
    if (!replaces_valid_ones && check_node_files(files, host).ok()) {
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

absl::Status check_node_files(const TlsFiles& files, const std::string& host) {
  for (const std::string& path : {files.authority, files.certificate})
    TWINWARP_RETURN_IF_ERROR(check_certificate_expiry(path).status());
  TWINWARP_ASSIGN_OR_RETURN(const std::string authority,
                            read_file(files.authority));
  CertifiedKey key;
  TWINWARP_ASSIGN_OR_RETURN(key.certificate, read_file(files.certificate));
  TWINWARP_ASSIGN_OR_RETURN(key.private_key, read_file(files.private_key));
  if (!has_matching_key(key)) {
    return absl::FailedPreconditionError(
        fmt::format("\"{}\" is not the key of \"{}\"", files.private_key,
                    files.certificate));
  }
  if (is_certificate_valid_for(key.certificate, authority, host))
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("\"{}\" is not a valid certificate of \"{}\" for host=\"{}\"",
                  files.certificate, files.authority, host));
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
  TokenFile file{.credentials_id =
                     fmt::format("{:016x}", generate_random_id())};
  for (const Role role :
       {Role::kIngest, Role::kRead, Role::kPlan, Role::kAdmin}) {
    const std::string name(get_role_name(role));
    const std::string secret = generate_token();
    file.tokens.push_back({name, role, compute_sha256(secret)});
    TWINWARP_RETURN_IF_ERROR(write_token_secret(directory, name, secret));
  }
  return write_token_file(directory, file);
}

absl::StatusOr<FileDescriptor> lock_credentials(const fs::path& directory) {
  constexpr int kTimeoutMs = 120'000;
  return lock_directory(directory, kTimeoutMs);
}

absl::StatusOr<std::string> compute_authority_id(const fs::path& directory) {
  const fs::path path = directory / kAuthorityFile;
  TWINWARP_ASSIGN_OR_RETURN(const std::string certificate, read_file(path));
  TWINWARP_ASSIGN_OR_RETURN(
      const std::string key,
      add_field_name(get_public_key(certificate), path.string()));
  return compute_sha256(key);
}

absl::StatusOr<TokenFile> read_token_file(const fs::path& directory) {
  const fs::path path = directory / kTokenHashesFile;
  TWINWARP_ASSIGN_OR_RETURN(json document, read_json_file(path));
  return add_field_name(parse_token_file(std::move(document)), path.string());
}

absl::Status write_token_file(const fs::path& directory,
                              const TokenFile& file) {
  json document = {{"format", kTokenFormat},
                   {"id", file.credentials_id},
                   {"revoked", file.revoked_hashes},
                   {"tokens", json::object()}};
  for (const Token& token : file.tokens) {
    document["tokens"][token.name] = describe_token(token);
    if (!token.areas.empty()) document["format"] = kTokenFormatWithAreas;
  }
  return write_file_durably(directory / kTokenHashesFile,
                            document.dump(2) + "\n");
}

absl::StatusOr<std::string> read_token_secret(const fs::path& directory,
                                              const std::string& name) {
  TWINWARP_ASSIGN_OR_RETURN(std::string secret,
                            read_file(get_token_path(directory, name)));
  absl::StripAsciiWhitespace(&secret);
  return secret;
}

absl::Status write_token_secret(const fs::path& directory,
                                const std::string& name,
                                const std::string& secret) {
  const fs::path path = get_token_path(directory, name);
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(path.parent_path()));
  return write_file_durably(path, secret + "\n", kSecretFileMode);
}

TlsFiles get_tls_files(const fs::path& directory, NodeIndex node) {
  return {.authority = directory / kAuthorityFile,
          .certificate = directory / fmt::format("node-{}.pem", node),
          .private_key = directory / fmt::format("node-{}.key", node)};
}

absl::StatusOr<ClientOptions> get_admin_client_options(
    const ClusterConfig& config, NodeIndex node,
    const std::string& avoided_name) {
  ClientOptions options{.url = config.nodes[node].url};
  if (const auto& directory = config.credentials_directory) {
    TWINWARP_ASSIGN_OR_RETURN(
        options.token,
        read_token_secret(*directory,
                          choose_admin_token(*directory, avoided_name)));
    options.ca_file = get_tls_files(*directory, node).authority;
  }
  return options;
}

}  // namespace twinwarp
