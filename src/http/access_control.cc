#include "http/access_control.h"

#include <fmt/format.h>

#include <boost/url/authority_view.hpp>
#include <string>

#include "absl/strings/ascii.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

bool grants_role(Role role, Role required_role) {
  return role == required_role || role == Role::kAdmin ||
         required_role == Role::kAny ||
         (role == Role::kPlan && required_role == Role::kRead);
}

std::optional<std::string_view> find_secret(const HttpRequest& request) {
  const auto header = request.find_header("authorization").value_or("");
  const std::size_t space = header.find(' ');
  const std::string scheme =
      absl::AsciiStrToLower(std::string(header.substr(0, space)));
  // InfluxDB clients use the scheme "Token".
  if (space == std::string_view::npos ||
      (scheme != "bearer" && scheme != "token")) {
    return std::nullopt;
  }
  return header.substr(space + 1);
}

bool is_local_host(std::string_view host_header) {
  const auto authority = boost::urls::parse_authority(host_header);
  return authority && (authority->host_type() != boost::urls::host_type::name ||
                       absl::AsciiStrToLower(authority->host()) == "localhost");
}

HttpResponse create_unauthenticated_response(std::string_view message) {
  HttpResponse response =
      create_error_response(401, "unauthenticated", message);
  response.headers.emplace_back("WWW-Authenticate", "Bearer");
  return response;
}

}  // namespace

HttpResponse create_unknown_token_response() {
  return create_unauthenticated_response(
      "the token is not known to this cluster");
}

std::optional<HttpResponse> check_token(HttpRequest& request,
                                        Role required_role,
                                        const TokenLookup& find_token) {
  if (required_role == Role::kPublic) return std::nullopt;
  const auto secret = find_secret(request);
  if (!secret) {
    return create_unauthenticated_response(
        "the header \"Authorization: Bearer TOKEN\" is missing");
  }
  request.token = find_token(*secret);
  if (!request.token) return create_unknown_token_response();
  const Role role = request.token->role;
  if (grants_role(role, required_role)) return std::nullopt;
  return create_error_response(
      403, "forbidden",
      fmt::format("the token has role={}; this request requires role={}",
                  get_role_name(role), get_role_name(required_role)));
}

std::optional<HttpResponse> check_same_origin(const HttpRequest& request) {
  const std::string host(request.find_header("host").value_or("localhost"));
  if (!is_local_host(host)) {
    return create_error_response(
        403, "forbidden",
        fmt::format("Host={} must be localhost or an IP address on a cluster "
                    "without tokens",
                    quote_text(host)));
  }
  const auto origin = request.find_header("origin");
  if (!origin || *origin == "http://" + host || *origin == "https://" + host) {
    return std::nullopt;
  }
  return create_error_response(
      403, "forbidden",
      fmt::format("Origin={} differs from Host={}", quote_text(*origin),
                  quote_text(host)));
}

}  // namespace twinwarp
