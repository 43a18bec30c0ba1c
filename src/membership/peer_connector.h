#pragma once

#include <cstddef>
#include <deque>
#include <set>
#include <utility>
#include <vector>

#include "cluster/node_context.h"

namespace twinwarp {

// Opens connections before an epoch needs them, because their TLS handshakes
// would be a large part of its stall. See journal/failover.md.
//
// An eviction closes a node's connections at both ends, once. After a cut, one
// that only the other end has closed would fail in the epoch that the node
// joins, and end it. See journal/zone-return.md.
class PeerConnector {
 public:
  explicit PeerConnector(const NodeContext& context);

  // Call when `next` begins. Closes the links to the peers that it evicts.
  void update_peers(const pb::Configuration& next);
  // For this node's own eviction. Has no effect again before update_peers.
  void close_all_links();
  // Connects to the peers that this node may need in a later epoch.
  void start_epoch(const pb::Configuration& activated);
  void tick();
  // Whether this node is a replica but no primary, as after a rejoin, and has
  // peers left. It connects quickly, and should become a primary afterwards.
  bool is_preparing() const {
    return is_standby_ && (!queued_links_.empty() || pending_count_ > 0);
  }

 private:
  using Link = std::pair<NodeIndex, Lane>;

  void close_links(NodeIndex peer);
  void forget_routes(NodeIndex peer);
  void open_link(Link link);
  void record_attempt(Link link, bool is_open);

  const NodeContext& context_;
  // The other participants of the last epoch that has begun, in ascending
  // order.
  std::vector<NodeIndex> peers_;
  // The voters without LPs in that epoch.
  std::set<NodeIndex> dedicated_voters_;
  std::deque<Link> queued_links_;
  // They are being opened, or have not failed since.
  std::set<Link> open_links_;
  std::size_t pending_count_ = 0;
  Time next_connection_time_ = 0;
  bool is_standby_ = false;
};

}  // namespace twinwarp
