#include "api/node_calls.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <utility>

#include "cluster/timeouts.h"
#include "rpc/reduction.h"

namespace twinwarp {
namespace {

constexpr Duration kProbeTimeout = 500 * kMillisecond;
constexpr Duration kProbeReuseDuration = kSecond;
constexpr std::size_t kMaxAlwaysProbedNodeCount = 128;

}  // namespace

std::vector<NodeIndex> list_cluster_nodes(const TwinService& service) {
  std::vector<NodeIndex> nodes;
  for (const pb::Member& member : service.get_configuration().members()) {
    nodes.push_back(member.index());
  }
  if (nodes.empty()) {
    // This node knows no placement yet.
    nodes.resize(std::max(service.get_genesis().node_count(),
                          service.get_configured_node_count()));
    std::iota(nodes.begin(), nodes.end(), 0);
  }
  return nodes;
}

bool needs_reachability_probe(const pb::ClusterStatus& status,
                              std::size_t node_count) {
  if (status.healthy()) return false;
  if (node_count <= kMaxAlwaysProbedNodeCount) return true;
  // The coordinator sets flow_limit once it has a report of the epoch. It then
  // evicts the absent nodes.
  return !status.has_flow_limit() &&
         status.commit_point() <
             status.now() -
                 static_cast<Duration>(node_count) * kSilentLinkTimeoutPerNode;
}

ReachabilityProbe::ReachabilityProbe(TwinService& service, const Clock& clock)
    : service_(service), clock_(clock) {
  service.get_messenger().register_service<pb::ReachabilityRequest, pb::Empty>(
      [](Peer, pb::ReachabilityRequest&, const Callback<pb::Empty>& reply) {
        reply(pb::Empty());
      });
}

void ReachabilityProbe::find_unreachable_nodes(
    std::function<void(const Nodes&)> done) {
  if (clock_.get_monotonic_time() < expiry_time_) {
    return done(unreachable_nodes_);
  }
  callbacks_.push_back(std::move(done));
  if (callbacks_.size() > 1) return;
  const auto unreachable =
      std::make_shared<Reduction<Nodes>>([](Nodes& total, const Nodes& part) {
        total.insert(total.end(), part.begin(), part.end());
      });
  Nodes peers = list_cluster_nodes(service_);
  std::erase(peers, service_.get_node_index());
  unreachable->await_parts(
      peers.size(), std::bind_front(&ReachabilityProbe::finish_probe, this));
  for (const NodeIndex peer : peers) {
    service_.get_messenger().call_peer<pb::Empty>(
        peer, Lane::kBulk, pb::ReachabilityRequest(), kProbeTimeout,
        [unreachable, peer](const absl::StatusOr<pb::Empty>& reply) {
          unreachable->add_part(reply.ok() ? Nodes() : Nodes{peer});
        });
  }
}

void ReachabilityProbe::finish_probe(Nodes unreachable_nodes) {
  unreachable_nodes_ = std::move(unreachable_nodes);
  std::ranges::sort(unreachable_nodes_);
  expiry_time_ = clock_.get_monotonic_time() + kProbeReuseDuration;
  for (const auto& done : std::exchange(callbacks_, {})) {
    done(unreachable_nodes_);
  }
}

}  // namespace twinwarp
