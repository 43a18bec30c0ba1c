#include "membership/peer_connector.h"

#include "cluster/control.pb.h"
#include "placement/placement.h"

namespace twinwarp {
namespace {

// Events and forwarded readings may go to any node. A larger cluster opens
// those connections on demand.
constexpr int kMaxFullMeshSize = 128;
// A handshake costs each side about 3 ms, which must not delay commit.
constexpr Duration kConnectionInterval = 50 * kMillisecond;
// A node that is about to join has no other work.
constexpr std::size_t kMaxJoinConnectionCount = 6;

}  // namespace

pb::ConnectionPlan plan_connections(const pb::Configuration& configuration,
                                    NodeIndex node,
                                    std::uint32_t replica_count) {
  pb::ConnectionPlan plan;
  // These may share an LP with `node` after two failures.
  for (const NodeIndex peer :
       list_ring_neighbors(configuration, node, replica_count + 1)) {
    plan.add_live_peers(peer);
    plan.add_bulk_peers(peer);
  }
  const int member_count = configuration.members_size();
  if (member_count > kMaxFullMeshSize) return plan;
  // Each node has its own order, so that no peer gets all handshakes at once.
  for (int offset = 0; offset < member_count; ++offset) {
    const pb::Member& member =
        configuration.members((static_cast<int>(node) + offset) % member_count);
    if (member.index() != node && member.state() != pb::Member::EVICTED) {
      plan.add_live_peers(member.index());
    }
  }
  return plan;
}

PeerConnector::PeerConnector(const NodeContext& context) : context_(context) {
  for (const Lane lane : {Lane::kLive, Lane::kBulk}) {
    context.messenger.add_failure_listener(
        [this, lane](NodeIndex peer) {
          open_links_.erase({peer, lane});
        },
        lane);
  }
  context.messenger.register_service<pb::ConnectionPlan, pb::Empty>(
      [this](Peer, pb::ConnectionPlan& plan, Callback<pb::Empty> reply) {
        // An idle connection may have stopped working unnoticed.
        for (const NodeIndex peer : plan.bulk_peers())
          open_links_.erase({peer, Lane::kBulk});
        queue_links(plan);
        waiters_.push_back(std::move(reply));
      });
}

void PeerConnector::start_epoch(const pb::Configuration& activated) {
  queue_links(plan_connections(activated, context_.get_index(),
                               context_.get_replica_count()));
  // The commit point catches up first.
  next_connection_time_ = context_.get_running_time() + kSecond;
}

void PeerConnector::tick() {
  const auto may_connect = [this] {
    return waiters_.empty()
               ? context_.get_running_time() >= next_connection_time_
               : pending_count_ < kMaxJoinConnectionCount;
  };
  for (; !queued_links_.empty() && may_connect(); queued_links_.pop_front()) {
    open_link(queued_links_.front());
  }
  if (pending_count_ > 0) return;
  for (const auto& reply : std::exchange(waiters_, {})) reply(pb::Empty());
}

void PeerConnector::queue_links(const pb::ConnectionPlan& plan) {
  queued_links_.clear();
  for (const NodeIndex peer : plan.bulk_peers())
    queued_links_.emplace_back(peer, Lane::kBulk);
  for (const NodeIndex peer : plan.live_peers())
    queued_links_.emplace_back(peer, Lane::kLive);
}

void PeerConnector::open_link(Link link) {
  if (!open_links_.insert(link).second) return;
  next_connection_time_ = context_.get_running_time() + kConnectionInterval;
  ++pending_count_;
  context_.messenger.call_peer<pb::PingReply>(
      link.first, link.second, pb::PingRequest(),
      // A bulk lane that fails gets its detour before an epoch needs it.
      link.second == Lane::kBulk ? 2 * context_.get_silent_link_timeout()
                                 : context_.get_settings().failure_timeout(),
      [this, link](const absl::StatusOr<pb::PingReply>& reply) {
        record_attempt(link, reply.ok());
      });
}

void PeerConnector::record_attempt(Link link, bool is_open) {
  TWINWARP_CHECK(pending_count_ > 0);
  --pending_count_;
  if (!is_open) open_links_.erase(link);
}

}  // namespace twinwarp
