#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "http/http.h"
#include "http/router.h"

// Each function returns the response that refuses `request`, or nothing.
namespace twinwarp {

using TokenLookup = std::function<std::optional<Role>(std::string_view token)>;

// Requires a token that grants `required_role`.
std::optional<HttpResponse> check_token(const HttpRequest& request,
                                        Role required_role,
                                        const TokenLookup& find_token_role);

// Protects a server without tokens from web pages that run in a browser on its
// machine: it refuses other origins, and any host name that DNS could have
// pointed at the loopback address.
std::optional<HttpResponse> check_same_origin(const HttpRequest& request);

}  // namespace twinwarp
