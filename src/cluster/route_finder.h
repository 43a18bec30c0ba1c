#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "cluster/node_context.h"

namespace twinwarp {

// Finds relays to the peers that this node cannot reach directly. A link that
// no PeerMonitor watches may be cut without ending an epoch.
class RouteFinder {
 public:
  enum class Outcome : std::uint8_t { kNewRelay, kUnreachable };
  using Listener = std::function<void(Outcome)>;

  explicit RouteFinder(const NodeContext& context) : context_(context) {}

  // While the route is relayed, also checks whether the link works again.
  PeerRoute choose_route(NodeIndex target);
  // Pings `target` after a call has failed or is overdue, unless such a check
  // has started recently. `on_checked` is not called if the route works.
  void check_route(
      NodeIndex target, Listener on_checked = [](Outcome) {});

 private:
  struct Target {
    std::optional<NodeIndex> relay;
    Time next_check_time = kInfinitePast;
    Time next_direct_ping_time = kInfinitePast;
    // Selects the relays; see list_relayed_routes.
    std::uint64_t failed_search_count = 0;
  };

  void send_ping(PeerRoute route, std::function<void(bool)> done);
  void search_relay(NodeIndex target, const Listener& on_checked);

  const NodeContext& context_;
  std::map<NodeIndex, Target> targets_;
};

}  // namespace twinwarp
