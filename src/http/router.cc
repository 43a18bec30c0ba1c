#include "http/router.h"

#include <array>
#include <boost/url/pct_string_view.hpp>
#include <optional>
#include <utility>

namespace twinwarp {
namespace {

// Returns the text that the placeholder matches, which is empty if `pattern`
// has none. A placeholder at the end also matches slashes.
std::optional<std::string_view> match_pattern(std::string_view pattern,
                                              std::string_view path) {
  const std::size_t open = pattern.find('{');
  if (open == std::string_view::npos) {
    return pattern == path ? std::optional<std::string_view>("") : std::nullopt;
  }
  const std::string_view suffix = pattern.substr(pattern.find('}') + 1);
  if (path.size() <= open + suffix.size() ||
      !path.starts_with(pattern.substr(0, open)) || !path.ends_with(suffix)) {
    return std::nullopt;
  }
  return path.substr(open, path.size() - open - suffix.size());
}

}  // namespace

std::string_view get_role_name(Role role) {
  constexpr std::array<std::string_view, 6> kNames = {
      "public", "ingest", "read", "plan", "admin", "any"};
  return kNames.at(static_cast<std::size_t>(role));
}

void Router::add_route(Route route) { routes_.push_back(std::move(route)); }

const Route* Router::find_route(HttpRequest& request) const {
  const Route* best_route = nullptr;
  std::string_view best_parameter;
  for (const Route& route : routes_) {
    if (route.method != request.method) continue;
    const auto parameter = match_pattern(route.pattern, request.path);
    if (parameter &&
        (best_route == nullptr || parameter->size() < best_parameter.size())) {
      best_route = &route;
      best_parameter = *parameter;
    }
  }
  // Clients remove the path segments "." and "..", also if percent-encoded.
  if (best_parameter == "$." || best_parameter == "$..")
    best_parameter.remove_prefix(1);
  const auto encoded = boost::urls::make_pct_string_view(best_parameter);
  if (!encoded) return nullptr;
  request.path_parameter = encoded->decode();
  return best_route;
}

std::vector<std::string> Router::get_allowed_methods(
    std::string_view path) const {
  std::vector<std::string> methods;
  for (const Route& route : routes_) {
    if (match_pattern(route.pattern, path)) methods.push_back(route.method);
  }
  return methods;
}

}  // namespace twinwarp
