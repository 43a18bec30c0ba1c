#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "api/access/access_service.h"
#include "api/routes.h"
#include "http/request_parsing.h"

// The AccessService has renewed the node's tokens before each PUT and DELETE.
namespace twinwarp {
namespace {

// A node that misses a new token gets it once it is reachable again.
constexpr Duration kMaxGrantWait = kSecond;
constexpr Duration kIntentWriteTimeout = 2500 * kMillisecond;
constexpr int kIntentAttemptCount = 5;
constexpr Duration kMaxIntentRetryDelay = 200 * kMillisecond;
// Bounds the rows that each node compares with the voters.
constexpr std::size_t kMaxValidTokenCount = 10'000;

absl::StatusOr<TokenTable*> get_token_table(const ApiContext& context) {
  if (TokenTable* tokens = context.access.get_tokens()) return tokens;
  return absl::InvalidArgumentError(
      "this cluster has no \"credentials\", and so uses no tokens");
}

void publish_tokens(const ApiContext& context, const pb::TableRows& rows,
                    Duration max_wait, const Responder& responder, int status) {
  context.access.get_lease()->publish_rows(
      rows, max_wait, [responder, status](const absl::Status& result) {
        responder.send_response(result.ok() ? HttpResponse{.status = status}
                                            : create_error_response(result));
      });
}

absl::Status get_tokens(ApiContext& context, HttpRequest& /*request*/,
                        const Responder& responder) {
  const TokenTable* const tokens = context.access.get_tokens();
  if (tokens == nullptr) {
    responder.send_json({{"tokens", nlohmann::json::array()}});
    return absl::OkStatus();
  }
  context.access.get_lease()->renew_lease([=](const absl::Status& status) {
    if (!status.ok()) return responder.send_error(status);
    JsonListWriter list;
    for (const Token& token : tokens->list_tokens()) {
      nlohmann::json entry = describe_token(token);
      entry["name"] = token.name;
      list.append_entry(entry);
    }
    responder.send_response(
        std::move(list).create_response("tokens", nlohmann::json::object()));
  });
  return absl::OkStatus();
}

absl::Status check_new_token(const ApiContext& context,
                             const TokenTable& tokens, const Token& token) {
  const std::vector<Token> others = tokens.list_tokens();
  if (std::ranges::count(others, token.name, &Token::name) > 0) {
    return absl::AlreadyExistsError(
        fmt::format("token \"{}\" exists already", token.name));
  }
  if (tokens.is_revoked(token.sha256) || tokens.find_token(token.sha256)) {
    return absl::AlreadyExistsError(fmt::format(
        "sha256={} is of another token or of a revoked one", token.sha256));
  }
  if (others.size() >= kMaxValidTokenCount) {
    return absl::ResourceExhaustedError(
        fmt::format("the cluster has {} tokens; revoke one", others.size()));
  }
  for (const std::string& area : token.areas) {
    if (context.get_plant()->find_area(area)) continue;
    return absl::InvalidArgumentError(
        fmt::format("area={} is not in the plant", quote_text(area)));
  }
  return absl::OkStatus();
}

absl::Status put_token(ApiContext& context, HttpRequest& request,
                       const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(TokenTable* const tokens, get_token_table(context));
  TWINWARP_ASSIGN_OR_RETURN(const nlohmann::json body,
                            parse_json_object(request.body));
  TWINWARP_ASSIGN_OR_RETURN(const Token token,
                            parse_token(request.path_parameter, body));
  const SharedToken existing = tokens->find_token(token.sha256);
  const bool is_repeated = existing && *existing == token;
  if (!is_repeated)
    TWINWARP_RETURN_IF_ERROR(check_new_token(context, *tokens, token));
  // The earlier attempt may have reached only some voters.
  pb::TableRows rows;
  *rows.add_rows() = tokens->create_grant_row(token);
  publish_tokens(context, rows, kMaxGrantWait, responder,
                 is_repeated ? 204 : 201);
  return absl::OkStatus();
}

bool has_other_admin_token(const TokenTable& tokens,
                           const std::set<std::string>& hashes) {
  return std::ranges::any_of(tokens.list_tokens(), [&](const Token& token) {
    return token.role == Role::kAdmin && !hashes.contains(token.sha256);
  });
}

// Includes those of requests that have ended without an outcome.
std::set<std::string> list_intended_revocations(TableStore& store) {
  std::set<std::string> hashes;
  const pb::TableRows intents = read_token_rows(store, kRevocationIntentPrefix);
  for (const pb::TableRow& intent : intents.rows())
    hashes.merge(std::set<std::string>(absl::StrSplit(intent.value(), ' ')));
  return hashes;
}

// Writes the intent to revoke `hashes`, and then reads all intents. Of two
// concurrent requests at least one so sees the other. Succeeds if an admin
// token remains, and otherwise withdraws the intent.
void reserve_admin_revocation(const ApiContext& context,
                              const std::set<std::string>& hashes,
                              const StatusCallback& done) {
  VoterTable& table = context.access.get_table();
  pb::TableRows rows;
  pb::TableRow& intent = *rows.add_rows();
  intent.set_key(context.access.create_unique_key(kRevocationIntentPrefix));
  intent.set_value(absl::StrJoin(hashes, " "));
  const auto check_intents =
      [=, &table, tokens = context.access.get_tokens()](absl::Status status) {
        if (status.ok() &&
            !has_other_admin_token(
                *tokens, list_intended_revocations(table.get_store()))) {
          status = absl::AlreadyExistsError(
              "each other token with role=admin has a concurrent or undecided "
              "revocation; "
              "repeat this request, or add another one first");
        }
        if (status.ok()) return done(status);
        pb::TableRows withdrawal = rows;
        withdrawal.mutable_rows(0)->set_version(1);
        withdrawal.mutable_rows(0)->clear_value();
        table.write_rows(withdrawal, kIntentWriteTimeout,
                         [done, status](const absl::Status&) { done(status); });
      };
  table.write_rows(rows, kIntentWriteTimeout,
                   [&table, check_intents](const absl::Status& status) {
                     if (!status.ok()) return check_intents(status);
                     table.copy_rows({kRevocationIntentPrefix},
                                     get_prefix_end(kRevocationIntentPrefix),
                                     check_intents);
                   });
}

// Concurrent requests may both withdraw, so each repeats after a random delay.
void reserve_with_retries(const ApiContext& context,
                          const std::set<std::string>& hashes,
                          int attempt_count, const StatusCallback& done) {
  reserve_admin_revocation(
      context, hashes, [=, &context](const absl::Status& status) {
        if (!absl::IsAlreadyExists(status) || attempt_count == 1)
          return done(status);
        std::random_device random;
        context.access.get_table().get_tasks().schedule_timer(
            std::uniform_int_distribution<Duration>(
                0, kMaxIntentRetryDelay)(random),
            [=, &context] {
              reserve_with_retries(context, hashes, attempt_count - 1, done);
            });
      });
}

absl::Status delete_token(ApiContext& context, HttpRequest& request,
                          const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(TokenTable* const tokens, get_token_table(context));
  const std::string& name = request.path_parameter;
  TWINWARP_RETURN_IF_ERROR(validate_token_name(name));
  std::set<std::string> hashes = tokens->list_hashes(name);
  // It may be only in the files of other nodes.
  if (const auto sha256 = request.find_query("sha256")) {
    if (!is_sha256(*sha256)) {
      return absl::InvalidArgumentError(
          fmt::format("sha256={} must be 64 lower-case hexadecimal digits",
                      quote_text(*sha256)));
    }
    hashes.emplace(*sha256);
  }
  if (hashes.empty()) {
    return absl::NotFoundError(
        fmt::format("token \"{}\" does not exist", name));
  }
  if (!has_other_admin_token(*tokens, hashes)) {
    return absl::AlreadyExistsError(fmt::format(
        "\"{}\" is the only token with role=admin; add another one first",
        name));
  }
  pb::TableRows rows;
  for (const std::string& sha256 : hashes)
    *rows.add_rows() = TokenTable::create_revocation_row(name, sha256);
  const auto revoke_tokens = [&context, rows,
                              responder](const absl::Status& status) {
    if (!status.ok()) return responder.send_error(status);
    publish_tokens(context, rows, kTokenLeaseDuration, responder, 204);
  };
  const bool has_admin_token =
      std::ranges::any_of(hashes, [tokens](const std::string& sha256) {
        const SharedToken token = tokens->find_token(sha256);
        return token && token->role == Role::kAdmin;
      });
  has_admin_token ? reserve_with_retries(context, hashes, kIntentAttemptCount,
                                         revoke_tokens)
                  : revoke_tokens(absl::OkStatus());
  return absl::OkStatus();
}

}  // namespace

void add_token_routes(ApiContext& context) {
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/tokens",
                            .handler = bind_context(context, get_tokens)});
  context.router.add_route({.method = "PUT",
                            .pattern = "/v1/tokens/{name}",
                            .max_body_bytes = 4 << 10,
                            .handler = bind_context(context, put_token)});
  context.router.add_route({.method = "DELETE",
                            .pattern = "/v1/tokens/{name}",
                            .query_parameters = {"sha256"},
                            .handler = bind_context(context, delete_token)});
}

}  // namespace twinwarp
