#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "http/http.h"
#include "http/limits.h"

namespace twinwarp {

// What a token must grant for a route. kAdmin grants every role, and kPlan also
// grants kRead. kAny is any token; kPublic routes need none.
enum class Role : std::uint8_t { kPublic, kIngest, kRead, kPlan, kAdmin, kAny };

std::string_view get_role_name(Role role);

// Runs on the protocol thread and must return within about a millisecond. It
// either returns an error, which becomes the response, or answers through
// `responder`, now or later. It may move from `request`.
using HttpHandler = std::function<absl::Status(HttpRequest& request,
                                               const Responder& responder)>;

// When a node confirms with the cluster that its plant and its settings are
// current; see api/request_guard.h.
enum class Confirmation : std::uint8_t {
  kBeforeHandler,
  // Before a response of 400 or 404. For a handler whose other responses are
  // estimates, or describe a time from confirm_time.
  kBeforeRefusal,
  // For a handler that describes this node, or whose request another decides.
  kNone,
};

// How a request with another method than GET enters the audit log.
enum class Audit : std::uint8_t {
  // It fails unless the voters have stored the entry and confirmed the token.
  kBeforeHandler,
  // If they do not respond, it proceeds once this node has stored the entry,
  // because it may be what ends the outage. Its token needs a valid lease, or
  // the rows of a majority of the voters.
  kDespiteOutage,
  // The same without that need, for a request to this node's process.
  kDespiteIsolation,
  // For readings, and for a request that modifies nothing.
  kNone,
};

struct Route {
  bool is_audited() const { return method != "GET" && audit != Audit::kNone; }

  std::string method;
  // A path in which one segment may be a placeholder: "/v1/objects/{name}".
  std::string pattern;
  Role role = Role::kAdmin;
  // Any other query parameter is refused.
  std::vector<std::string> query_parameters;
  std::size_t max_body_bytes = kMaxBodyBytes;
  Confirmation confirmation = Confirmation::kBeforeHandler;
  // Whether a modifying request is harmless after its client has abandoned it.
  bool allows_late_execution = false;
  Audit audit = Audit::kBeforeHandler;
  // With kDespiteOutage: whether the request proceeds although no majority has
  // confirmed its token.
  std::function<bool()> expects_isolation = [] { return false; };
  HttpHandler handler;
};

class Router {
 public:
  // Every route must also be described in docs/openapi.json.
  void add_route(Route route);

  // Returns the most specific route for `request` and sets its path_parameter,
  // or returns null.
  const Route* find_route(HttpRequest& request) const;

  // Returns the methods of the routes that match `path`.
  std::vector<std::string> get_allowed_methods(std::string_view path) const;

  const std::vector<Route>& get_routes() const { return routes_; }

 private:
  std::vector<Route> routes_;
};

}  // namespace twinwarp
