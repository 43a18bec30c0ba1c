#include "api/access/token_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "api/field_parser.h"
#include "rpc/message_codec.h"
#include "table/table_keys.h"
#include "table/token_lease.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMaxTokenNameBytes = 64;

std::optional<Role> find_token_role(std::string_view name) {
  for (const Role role :
       {Role::kIngest, Role::kRead, Role::kPlan, Role::kAdmin}) {
    if (get_role_name(role) == name) return role;
  }
  return std::nullopt;
}

bool is_token_name(const std::string& name) {
  return !name.empty() && name.size() <= kMaxTokenNameBytes &&
         absl::ascii_isalnum(name[0]) &&
         std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) ||
                  std::string_view("._-").find(character) != std::string::npos;
         });
}

pb::TableRow create_token_row(const std::string& sha256, std::uint32_t version,
                              const pb::TokenRecord& record) {
  pb::TableRow row;
  row.set_key(kTokenRowPrefix + sha256);
  row.set_version(version);
  row.set_value(record.SerializeAsString());
  return row;
}

}  // namespace

bool is_sha256(std::string_view text) {
  return text.size() == 64 &&
         text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

absl::Status validate_token_name(const std::string& name) {
  if (is_token_name(name)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("name={} must be 1 to {} letters, digits, '.', '_' or '-'",
                  quote_text(name), kMaxTokenNameBytes));
}

absl::StatusOr<Token> parse_token(const std::string& name,
                                  const nlohmann::json& fields) {
  TWINWARP_RETURN_IF_ERROR(validate_token_name(name));
  if (!fields.is_object()) {
    return absl::InvalidArgumentError(
        fmt::format("token \"{}\" needs a sha256 and a role", name));
  }
  FieldParser parser(fields, "", {"role", "sha256", "areas"});
  const auto role = find_token_role(parser.parse_string("role").value_or(""));
  if (!role) parser.refuse_field("role", "ingest, read, plan or admin");
  Token token{.name = name,
              .role = role.value_or(Role::kRead),
              .sha256 = parser.parse_string("sha256").value_or("")};
  if (!is_sha256(token.sha256))
    parser.refuse_field("sha256", "64 lower-case hexadecimal digits");
  constexpr std::string_view kExpectedAreas =
      "a non-empty array of area names, and only with role=ingest";
  if (const nlohmann::json* areas = parser.find_field(
          "areas", &nlohmann::json::is_array, kExpectedAreas)) {
    if (role == Role::kIngest && !areas->empty() &&
        std::all_of(areas->begin(), areas->end(),
                    std::mem_fn(&nlohmann::json::is_string))) {
      areas->get_to(token.areas);
    } else {
      parser.refuse_field("areas", kExpectedAreas);
    }
  }
  TWINWARP_RETURN_IF_ERROR(parser.get_status());
  return token;
}

nlohmann::json describe_token(const Token& token) {
  nlohmann::json fields = {{"role", get_role_name(token.role)},
                           {"sha256", token.sha256}};
  if (!token.areas.empty()) fields["areas"] = token.areas;
  return fields;
}

void TokenTable::set_file(TokenFile file) {
  file_ = std::move(file);
  valid_tokens_.clear();
  for (const Token& token : file_.tokens) add_token(token);
  for (const auto& [sha256, record] : granted_tokens_)
    add_granted_token(sha256, record);
}

void TokenTable::merge_row(const pb::TableRow& row) {
  if (!row.key().starts_with(kTokenRowPrefix)) return;
  const std::string sha256 = row.key().substr(1);
  const auto record = parse_message<pb::TokenRecord>(row.value());
  if (row.version() == kRevokedTokenVersion) {
    revoked_tokens_[sha256] = record;
    valid_tokens_.erase(sha256);
  } else if (record.role().empty()) {
    if (bound_authority_ids_.insert(record.credentials_id()).second)
      set_file(file_);
  } else {
    add_granted_token(sha256, granted_tokens_[sha256] = record);
  }
}

void TokenTable::add_granted_token(const std::string& sha256,
                                   const pb::TokenRecord& record) {
  const std::optional<Role> role = find_token_role(record.role());
  const std::string& id = record.credentials_id();
  if (!role || (id != file_.credentials_id && id != file_.get_grant_id()))
    return;
  if (id.empty() && !bound_authority_ids_.empty() &&
      !bound_authority_ids_.contains(file_.authority_id)) {
    return;
  }
  add_token({.name = record.name(),
             .role = *role,
             .sha256 = sha256,
             .areas = {record.areas().begin(), record.areas().end()}});
}

void TokenTable::add_token(const Token& token) {
  if (!is_revoked(token.sha256))
    valid_tokens_[token.sha256] = std::make_shared<const Token>(token);
}

SharedToken TokenTable::find_token(const std::string& sha256) const {
  const auto entry = valid_tokens_.find(sha256);
  return entry == valid_tokens_.end() ? nullptr : entry->second;
}

bool TokenTable::has_revoked_prefix(const std::string& prefix) const {
  const auto row = revoked_tokens_.lower_bound(prefix);
  const auto hash = file_.revoked_hashes.lower_bound(prefix);
  return (row != revoked_tokens_.end() && row->first.starts_with(prefix)) ||
         (hash != file_.revoked_hashes.end() && hash->starts_with(prefix));
}

std::vector<Token> TokenTable::list_tokens() const {
  std::vector<Token> tokens;
  for (const auto& [sha256, token] : valid_tokens_) tokens.push_back(*token);
  std::ranges::stable_sort(tokens, {}, &Token::name);
  return tokens;
}

std::set<std::string> TokenTable::list_hashes(const std::string& name) const {
  std::set<std::string> hashes;
  for (const Token& token : file_.tokens) {
    if (token.name == name) hashes.insert(token.sha256);
  }
  for (const auto* records : {&granted_tokens_, &revoked_tokens_}) {
    for (const auto& [sha256, record] : *records) {
      if (record.name() == name) hashes.insert(sha256);
    }
  }
  return hashes;
}

pb::TableRow TokenTable::create_grant_row(const Token& token) const {
  pb::TokenRecord record;
  record.set_name(token.name);
  record.set_role(std::string(get_role_name(token.role)));
  record.mutable_areas()->Add(token.areas.begin(), token.areas.end());
  record.set_credentials_id(file_.get_grant_id());
  return create_token_row(token.sha256, kGrantedTokenVersion, record);
}

std::optional<pb::TableRow> TokenTable::create_binding_row() const {
  const auto lacks_id = [](const auto& entry) {
    return entry.second.credentials_id().empty();
  };
  if (!file_.credentials_id.empty() || !bound_authority_ids_.empty() ||
      std::ranges::none_of(granted_tokens_, lacks_id)) {
    return std::nullopt;
  }
  // A record without a role grants nothing.
  pb::TokenRecord record;
  record.set_credentials_id(file_.authority_id);
  return create_token_row(file_.authority_id, kGrantedTokenVersion, record);
}

pb::TableRow TokenTable::create_revocation_row(const std::string& name,
                                               const std::string& sha256) {
  pb::TokenRecord record;
  record.set_name(name);
  return create_token_row(sha256, kRevokedTokenVersion, record);
}

void feed_token_table(TableStore& store, TokenTable& tokens) {
  const pb::TableRows rows = read_token_rows(store);
  for (const pb::TableRow& row : rows.rows()) tokens.merge_row(row);
  store.set_row_listener(std::bind_front(&TokenTable::merge_row, &tokens));
}

}  // namespace twinwarp
