#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "http/access_control.h"
#include "table/table_store.h"

namespace twinwarp {

// The contents of token-hashes.json.
struct TokenFile {
  // Random for each credentials directory; empty in that of an earlier release.
  std::string credentials_id;
  std::vector<Token> tokens;
  std::set<std::string> revoked_hashes;
  // Not in the file. In place of an empty credentials_id, it is the ID of new
  // grants.
  std::string authority_id = {};

  const std::string& get_grant_id() const {
    return credentials_id.empty() ? authority_id : credentials_id;
  }
};

absl::Status validate_token_name(const std::string& name);
bool is_sha256(std::string_view text);

// Parses and validates {"role", "sha256", "areas"?}.
absl::StatusOr<Token> parse_token(const std::string& name,
                                  const nlohmann::json& fields);
// The inverse of parse_token.
nlohmann::json describe_token(const Token& token);

// The tokens that one node knows: those of its file and of the voters' table,
// except for those that either one revokes.
class TokenTable {
 public:
  void set_file(TokenFile file);
  // Ignores a row that is no token's.
  void merge_row(const pb::TableRow& row);

  // Returns null for an unknown or revoked token.
  SharedToken find_token(const std::string& sha256) const;
  bool is_revoked(const std::string& sha256) const {
    return revoked_tokens_.contains(sha256) ||
           file_.revoked_hashes.contains(sha256);
  }
  // Whether the SHA-256 of a revoked token starts with `prefix`.
  bool has_revoked_prefix(const std::string& prefix) const;
  // Sorted by name. Concurrent commands may give two tokens one name.
  std::vector<Token> list_tokens() const;
  // Includes the revoked ones that the voters' table has.
  std::set<std::string> list_hashes(const std::string& name) const;

  pb::TableRow create_grant_row(const Token& token) const;
  // An earlier release's grant has no ID if its file had none. Returns the row
  // that binds such grants to this node's authority, unless none is unbound.
  std::optional<pb::TableRow> create_binding_row() const;
  static pb::TableRow create_revocation_row(const std::string& name,
                                            const std::string& sha256);

 private:
  void add_granted_token(const std::string& sha256,
                         const pb::TokenRecord& record);
  void add_token(const Token& token);

  TokenFile file_;
  // The authorities of the grants without an ID. Empty if they are unknown.
  std::set<std::string> bound_authority_ids_;
  // These three are by SHA-256.
  std::map<std::string, pb::TokenRecord> granted_tokens_;
  std::map<std::string, pb::TokenRecord> revoked_tokens_;
  std::map<std::string, SharedToken> valid_tokens_;
};

// Passes the token rows of `store` to `tokens`, now and whenever they change.
void feed_token_table(TableStore& store, TokenTable& tokens);

}  // namespace twinwarp
