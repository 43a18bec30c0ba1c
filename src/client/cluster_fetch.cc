#include "client/cluster_fetch.h"

#include <random>

#include "client/blocking_retry.h"
#include "client/hedged_fetch.h"

namespace twinwarp {

absl::StatusOr<std::string> fetch_from_any_node(
    const ClusterClientOptions& options, std::string_view target,
    Duration timeout) {
  HedgedFetchResult result;
  retry_until_done({.max_delay = 100 * kMillisecond}, timeout, [&] {
    result = fetch_with_hedging(options, target);
    return !absl::IsUnavailable(result.body.status()) || !result.has_response;
  });
  return std::move(result.body);
}

absl::StatusOr<std::string> fetch_from_random_node(
    const ClusterClientOptions& options, std::string_view target) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string body,
                            fetch_from_any_node(options, "/v1/routing"));
  TWINWARP_ASSIGN_OR_RETURN(const Routing routing, parse_routing(body));
  const Routing::Node& node =
      routing.nodes[std::random_device()() % routing.nodes.size()];
  ClusterClientOptions ordered_options = options;
  if (!node.is_evicted) {
    ordered_options.urls.insert(ordered_options.urls.begin(), node.url);
  }
  // The node's URL may be unusable here, for example with this certificate.
  HedgedFetchResult result = fetch_with_hedging(ordered_options, target);
  if (result.body.ok()) return std::move(result.body);
  return fetch_from_any_node(options, target);
}

}  // namespace twinwarp
