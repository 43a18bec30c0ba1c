#include "node/token_operations.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "node/cluster_operations.h"
#include "node/credentials.h"
#include "node/secrets.h"
#include "table/token_lease.h"

namespace twinwarp {
namespace {

// A paused node accepts a connection and does not answer.
constexpr Duration kNodeProbeTimeout = 2 * kSecond;

// Sends each request to the first node that belongs to a cluster and decides
// it.
class TokenClient {
 public:
  // It authenticates with another token than `avoided_name`, if it has one.
  TokenClient(const TokenCommand& command, std::string avoided_name)
      : command_(command), avoided_name_(std::move(avoided_name)) {}

  absl::StatusOr<bool> has_cluster() const {
    for (NodeIndex node = 0; node < command_.config.nodes.size(); ++node) {
      const absl::Status status = probe_node(node);
      if (status.ok()) return true;
      if (!absl::IsUnavailable(status)) return status;
    }
    return false;
  }

  // Fails with kDeadlineExceeded if the outcome is unknown.
  absl::StatusOr<ClientResponse> send_request(const char* method,
                                              const std::string& target,
                                              const std::string& body = "") {
    ClientResponse response;
    const auto send_to_next_node = [&]() -> absl::Status {
      const NodeIndex node = attempt_count_++ % command_.config.nodes.size();
      TWINWARP_RETURN_IF_ERROR(probe_node(node));
      TWINWARP_ASSIGN_OR_RETURN(
          HttpClient client,
          create_client(node, kTokenLeaseDuration + 10 * kSecond));
      TWINWARP_ASSIGN_OR_RETURN(response,
                                client.send_request(method, target, body));
      return convert_to_status(response);
    };
    TWINWARP_RETURN_IF_ERROR(
        retry_until_available(send_to_next_node, command_.timeout));
    return response;
  }

 private:
  absl::StatusOr<HttpClient> create_client(NodeIndex node,
                                           Duration timeout) const {
    TWINWARP_ASSIGN_OR_RETURN(
        ClientOptions options,
        get_admin_client_options(command_.config, node, avoided_name_));
    options.timeout = timeout;
    return HttpClient(options);
  }

  absl::Status probe_node(NodeIndex node) const {
    TWINWARP_ASSIGN_OR_RETURN(HttpClient client,
                              create_client(node, kNodeProbeTimeout));
    TWINWARP_ASSIGN_OR_RETURN(const nlohmann::json state,
                              client.request_json("GET", "/v1/node"));
    if (state.at("cluster_id").is_null()) {
      return absl::UnavailableError(
          fmt::format("node {} belongs to no cluster", node));
    }
    if (state.value("format_version", 0U) >= kFirstFormatWithTable)
      return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format(
        "node {} runs an earlier release; upgrade it, or use --offline", node));
  }

  const TokenCommand& command_;
  const std::string avoided_name_;
  std::size_t attempt_count_ = 0;
};

absl::Status create_duplicate_error(const std::string& name) {
  return absl::AlreadyExistsError(
      fmt::format("token \"{}\" exists already", name));
}

// Also adds the hashes that the cluster has for `name` to the revoked ones of
// `file`, which a restore needs.
absl::Status revoke_in_cluster(const TokenCommand& command,
                               const std::string& name, TokenFile& file) {
  TokenClient client(command, name);
  TWINWARP_ASSIGN_OR_RETURN(const ClientResponse response,
                            client.send_request("GET", "/v1/tokens"));
  const auto listing = nlohmann::json::parse(response.body);
  for (const nlohmann::json& token : listing.at("tokens")) {
    if (token.at("name") == name)
      file.revoked_hashes.insert(token.at("sha256").get<std::string>());
  }
  const auto token = std::ranges::find(file.tokens, name, &Token::name);
  return client
      .send_request(
          "DELETE",
          "/v1/tokens/" + name +
              (token != file.tokens.end() ? "?sha256=" + token->sha256 : ""))
      .status();
}

}  // namespace

absl::StatusOr<bool> add_token(const TokenCommand& command,
                               const std::string& name, const std::string& role,
                               const std::vector<std::string>& areas) {
  const std::filesystem::path& directory =
      command.config.credentials_directory.value();
  const std::string secret = generate_token();
  nlohmann::json fields = {{"role", role}, {"sha256", compute_sha256(secret)}};
  if (!areas.empty()) fields["areas"] = areas;
  TWINWARP_ASSIGN_OR_RETURN(Token token, parse_token(name, fields));
  TWINWARP_ASSIGN_OR_RETURN(const auto lock, lock_credentials(directory));
  TWINWARP_ASSIGN_OR_RETURN(TokenFile file, read_token_file(directory));
  TokenClient client(command, "");
  bool has_cluster = false;
  if (!command.is_offline) {
    TWINWARP_ASSIGN_OR_RETURN(has_cluster, client.has_cluster());
  }
  const auto put_token = [&] {
    return client.send_request("PUT", "/v1/tokens/" + name,
                               describe_token(token).dump());
  };
  if (const auto existing = std::ranges::find(file.tokens, name, &Token::name);
      existing != file.tokens.end()) {
    // The cluster may lack it, after a timeout or after --offline.
    token.sha256 = existing->sha256;
    if (!has_cluster || token != *existing) return create_duplicate_error(name);
    TWINWARP_ASSIGN_OR_RETURN(const ClientResponse response, put_token());
    if (response.status == 201) return true;
    return create_duplicate_error(name);
  }
  const absl::Status status =
      has_cluster ? put_token().status() : absl::OkStatus();
  if (!status.ok() && !absl::IsDeadlineExceeded(status)) return status;
  file.tokens.push_back(token);
  TWINWARP_RETURN_IF_ERROR(write_token_secret(directory, name, secret));
  TWINWARP_RETURN_IF_ERROR(write_token_file(directory, file));
  if (status.ok()) return has_cluster;
  return absl::DeadlineExceededError(
      fmt::format("the cluster may lack the token, so repeat this command: {}",
                  std::string(status.message())));
}

absl::Status revoke_token(const TokenCommand& command,
                          const std::string& name) {
  const std::filesystem::path& directory =
      command.config.credentials_directory.value();
  TWINWARP_RETURN_IF_ERROR(validate_token_name(name));
  TWINWARP_ASSIGN_OR_RETURN(const auto lock, lock_credentials(directory));
  TWINWARP_ASSIGN_OR_RETURN(TokenFile file, read_token_file(directory));
  const auto token = std::ranges::find(file.tokens, name, &Token::name);
  const bool is_in_file = token != file.tokens.end();
  if (!command.is_offline) {
    absl::Status status = revoke_in_cluster(command, name, file);
    if (absl::IsDeadlineExceeded(status)) {
      return absl::DeadlineExceededError(
          fmt::format("the token may still be valid; repeat this command, or "
                      "use --offline if no cluster runs: {}",
                      std::string(status.message())));
    }
    TWINWARP_RETURN_IF_ERROR(status);
  } else if (!is_in_file) {
    return absl::NotFoundError(
        fmt::format("token \"{}\" is not in token-hashes.json", name));
  } else if (token->role == Role::kAdmin &&
             std::ranges::count(file.tokens, Role::kAdmin, &Token::role) == 1) {
    return absl::AlreadyExistsError(
        fmt::format("\"{}\" is the only token with role=admin in "
                    "token-hashes.json; add another one first",
                    name));
  }
  if (is_in_file) {
    file.revoked_hashes.insert(token->sha256);
    file.tokens.erase(token);
  }
  return write_token_file(directory, file);
}

absl::StatusOr<nlohmann::json> list_tokens(const TokenCommand& command) {
  TWINWARP_ASSIGN_OR_RETURN(
      const ClientResponse response,
      TokenClient(command, "").send_request("GET", "/v1/tokens"));
  return nlohmann::json::parse(response.body);
}

}  // namespace twinwarp
