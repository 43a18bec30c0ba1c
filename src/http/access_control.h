#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "http/http.h"
#include "http/router.h"

namespace twinwarp {

// What a node knows of a bearer token.
struct Token {
  bool operator==(const Token&) const = default;

  std::string name;
  Role role = Role::kRead;
  std::string sha256;
  // The areas whose objects it may write to; empty for all.
  std::set<std::string> areas;
};

// Returns null for an unknown or revoked token.
using TokenLookup = std::function<SharedToken(std::string_view secret)>;

HttpResponse create_unknown_token_response();

// The functions below return the response that refuses `request`, or nothing.

// Requires a token that grants `required_role`, and sets request.token.
std::optional<HttpResponse> check_token(HttpRequest& request,
                                        Role required_role,
                                        const TokenLookup& find_token);

// Protects a server without tokens from web pages that run in a browser on its
// machine: it refuses other origins, and any host name that DNS could have
// pointed at the loopback address.
std::optional<HttpResponse> check_same_origin(const HttpRequest& request);

}  // namespace twinwarp
