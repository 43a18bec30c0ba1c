#pragma once

#include <cstddef>
#include <deque>
#include <set>
#include <utility>

#include "cluster/node_context.h"

namespace twinwarp {

// Opens connections before an epoch needs them, because their TLS handshakes
// would be a large part of its stall. See journal/failover.md.
class PeerConnector {
 public:
  explicit PeerConnector(const NodeContext& context);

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

  void open_link(Link link);
  void record_attempt(Link link, bool is_open);

  const NodeContext& context_;
  std::deque<Link> queued_links_;
  // They are being opened, or have not failed since.
  std::set<Link> open_links_;
  std::size_t pending_count_ = 0;
  Time next_connection_time_ = 0;
  bool is_standby_ = false;
};

}  // namespace twinwarp
