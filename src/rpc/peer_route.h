#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "transport/network.h"

namespace twinwarp {

// The path of a message. Without a relay, it leaves the choice to the
// RouteSelector.
struct PeerRoute {
  PeerRoute(NodeIndex target) : target(target), first_hop(target) {}
  PeerRoute(NodeIndex target, NodeIndex relay)
      : target(target), first_hop(relay) {}

  auto operator<=>(const PeerRoute&) const = default;
  bool is_relayed() const { return first_hop != target; }

  NodeIndex target;
  NodeIndex first_hop;
  // Between the relay and the target.
  std::optional<NodeIndex> second_relay;
};

// Exactly this route, on this lane of each hop. Its messages stay in order.
struct Channel {
  auto operator<=>(const Channel&) const = default;
  // Whether `other` is this channel, or its first hop.
  bool depends_on(const Channel& other) const {
    return other == *this || other == Channel{route.first_hop, lane};
  }

  PeerRoute route;
  Lane lane;
};

inline constexpr std::uint32_t kRelayCount = 5;

// Returns the routes from `self` to `target` through kRelayCount of the nodes
// below `node_count`. Successive values of `attempt` cover all of those nodes.
inline std::vector<PeerRoute> list_relayed_routes(NodeIndex self,
                                                  NodeIndex target,
                                                  std::uint32_t node_count,
                                                  std::uint64_t attempt) {
  std::vector<PeerRoute> routes;
  for (std::uint32_t index = 0; index < kRelayCount; ++index) {
    const NodeIndex relay = (attempt * kRelayCount + index) % node_count;
    if (relay != self && relay != target) routes.emplace_back(target, relay);
  }
  return routes;
}

}  // namespace twinwarp
