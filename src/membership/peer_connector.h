#pragma once

#include <cstddef>
#include <deque>
#include <set>
#include <utility>
#include <vector>

#include "cluster/node_context.h"
#include "membership/membership.pb.h"

namespace twinwarp {

// Returns the peers that `node` may need in an epoch after `configuration`.
pb::ConnectionPlan plan_connections(const pb::Configuration& configuration,
                                    NodeIndex node,
                                    std::uint32_t replica_count);

// Opens connections before an epoch needs them, because their TLS handshakes
// would be a large part of its stall. See journal/failover.md.
class PeerConnector {
 public:
  explicit PeerConnector(const NodeContext& context);

  // Connects slowly to the peers of plan_connections.
  void start_epoch(const pb::Configuration& activated);
  void tick();

 private:
  using Link = std::pair<NodeIndex, Lane>;

  void queue_links(const pb::ConnectionPlan& plan);
  void open_link(Link link);
  void record_attempt(Link link, bool is_open);

  const NodeContext& context_;
  std::deque<Link> queued_links_;
  // They are being opened, or have not failed since.
  std::set<Link> open_links_;
  std::size_t pending_count_ = 0;
  Time next_connection_time_ = 0;
  // The coordinators that wait for the queue to empty.
  std::vector<Callback<pb::Empty>> waiters_;
};

}  // namespace twinwarp
