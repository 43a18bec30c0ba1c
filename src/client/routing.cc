#include "client/routing.h"

#include <simdjson.h>

namespace twinwarp {

absl::StatusOr<Routing> parse_routing(const std::string& body) try {
  simdjson::dom::parser parser;
  const simdjson::dom::element document = parser.parse(body);
  Routing routing{.epoch = document["epoch"]};
  absl::flat_hash_map<std::uint64_t, std::size_t> positions;
  for (const simdjson::dom::element node : document["nodes"]) {
    const std::string_view url = node["url"];
    if (url.empty()) continue;
    positions[std::uint64_t(node["index"])] = routing.nodes.size();
    routing.nodes.push_back(
        {std::string(url), std::string_view(node["state"]) == "evicted"});
  }
  if (routing.nodes.empty()) {
    return absl::InternalError("GET /v1/routing lists no node with a URL");
  }
  for (const std::uint64_t primary : document["lp_primaries"]) {
    routing.lp_primaries.push_back(positions[primary]);
  }
  for (const std::uint64_t standby : document["lp_standbys"]) {
    routing.lp_standbys.push_back(positions[standby]);
  }
  if (routing.lp_standbys.size() != routing.lp_primaries.size()) {
    return absl::InternalError(
        "GET /v1/routing has lp_standbys and lp_primaries of different sizes");
  }
  return routing;
} catch (const simdjson::simdjson_error& error) {
  return absl::InternalError(
      std::string("invalid response to GET /v1/routing: ") + error.what());
}

}  // namespace twinwarp
