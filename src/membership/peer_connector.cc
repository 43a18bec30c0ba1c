#include "membership/peer_connector.h"

#include <algorithm>

#include "cluster/control.pb.h"
#include "placement/placement.h"

namespace twinwarp {
namespace {

// Events and forwarded readings may go to any node. A larger cluster opens
// those connections on demand.
constexpr int kMaxFullMeshSize = 128;
// A handshake costs each side about 3 ms, which must not delay commit.
constexpr Duration kConnectionInterval = 50 * kMillisecond;
// No commit waits for a node that is no primary.
constexpr std::size_t kMaxStandbyConnectionCount = 6;

}  // namespace

PeerConnector::PeerConnector(const NodeContext& context) : context_(context) {
  for (const Lane lane : {Lane::kLive, Lane::kBulk}) {
    context.messenger.add_failure_listener(
        [this, lane](NodeIndex peer) {
          open_links_.erase({peer, lane});
        },
        lane);
  }
}

void PeerConnector::update_peers(const pb::Configuration& next) {
  const std::vector<NodeIndex> previous = std::exchange(peers_, {});
  for (const pb::Member& member : next.members()) {
    const NodeIndex peer = member.index();
    if (peer == context_.get_index()) continue;
    const bool was_participant = std::ranges::binary_search(previous, peer);
    if (member.state() == pb::Member::EVICTED) {
      if (was_participant) close_links(peer);
      continue;
    }
    peers_.push_back(peer);
    if (!was_participant && !previous.empty()) forget_routes(peer);
  }
  dedicated_voters_ = {context_.voters.begin(), context_.voters.end()};
  for (const pb::LpPlacement& placement : next.lps()) {
    for (const NodeIndex node : placement.replicas())
      dedicated_voters_.erase(node);
  }
}

void PeerConnector::close_all_links() {
  for (const NodeIndex peer : std::exchange(peers_, {})) close_links(peer);
}

void PeerConnector::close_links(NodeIndex peer) {
  std::erase_if(queued_links_,
                [peer](const Link& link) { return link.first == peer; });
  // All nodes would repeat their handshakes with such a voter, and their calls
  // renew the only lane that it needs.
  if (!dedicated_voters_.contains(peer) &&
      !dedicated_voters_.contains(context_.get_index())) {
    context_.messenger.reset_link(peer);
  }
  forget_routes(peer);
}

// A search that was running when a cut healed may have found a needless detour.
void PeerConnector::forget_routes(NodeIndex peer) {
  RouteSelector& routes = context_.messenger.get_routes();
  routes.forget_silence(peer);
  // An evicted node is called on these links, so their detours are current.
  if (!context_.voters.contains_node(peer) &&
      !context_.voters.contains_node(context_.get_index())) {
    routes.forget_detours(peer);
  }
}

void PeerConnector::start_epoch(const pb::Configuration& activated) {
  const NodeIndex self = context_.get_index();
  is_standby_ = !list_replica_lps(activated, self).empty() &&
                list_primary_lps(activated, self).empty();
  // The commit point, and a node that has rejoined, go first. Frequent epochs
  // must not postpone the queue forever.
  if (queued_links_.empty())
    next_connection_time_ = context_.get_running_time() + kSecond;
  queued_links_.clear();
  const auto queue_link = [this](NodeIndex peer, Lane lane) {
    if (!open_links_.contains({peer, lane}))
      queued_links_.emplace_back(peer, lane);
  };
  // These may share an LP with this node after two failures.
  for (const NodeIndex peer :
       list_ring_neighbors(activated, self, context_.get_replica_count() + 1)) {
    queue_link(peer, Lane::kBulk);
    queue_link(peer, Lane::kLive);
  }
  const int member_count = activated.members_size();
  if (member_count > kMaxFullMeshSize) return;
  // Each node has its own order, so that no peer gets all handshakes at once.
  for (int offset = 0; offset < member_count; ++offset) {
    const pb::Member& member =
        activated.members((static_cast<int>(self) + offset) % member_count);
    if (member.index() != self && member.state() != pb::Member::EVICTED)
      queue_link(member.index(), Lane::kLive);
  }
}

void PeerConnector::tick() {
  const auto may_connect = [this] {
    return is_standby_ ? pending_count_ < kMaxStandbyConnectionCount
                       : context_.get_running_time() >= next_connection_time_;
  };
  for (; !queued_links_.empty() && may_connect(); queued_links_.pop_front()) {
    open_link(queued_links_.front());
  }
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
