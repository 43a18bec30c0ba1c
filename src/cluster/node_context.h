#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/retry_policy.h"
#include "base/task_queue.h"
#include "cluster/cluster.pb.h"
#include "cluster/settings.h"
#include "cluster/timeout_backoff.h"
#include "cluster/timeouts.h"
#include "cluster/version_recorder.h"
#include "cluster/voter_set.h"
#include "model/partitioned_model.h"
#include "rpc/hedged_call.h"
#include "rpc/messenger.h"
#include "storage/storage.h"

namespace twinwarp {

// What every protocol component of a node shares.
struct NodeContext {
  NodeIndex get_index() const { return self.index(); }
  const pb::Settings& get_settings() const { return genesis.settings(); }
  // The setting, as lengthened on busy machines.
  Duration get_failure_timeout() const {
    return std::max(backoff.get_timeout(get_settings().failure_timeout()),
                    get_large_plant_timeout());
  }
  // With many nodes of thousands of objects, any epoch delays commit by half of
  // this, however short its recovery. So a shorter silence is not worth one.
  // See journal/bugs/large_cluster_lag_exceeds_bound.md.
  Duration get_large_plant_timeout() const {
    constexpr std::uint32_t kMinMemberCount = 101;
    constexpr Duration kTimeoutPerObject = 200 * kMicrosecond;
    if (member_count < kMinMemberCount) return 0;
    return std::min(
        3 * get_settings().failure_timeout(),
        kTimeoutPerObject * std::ssize(model.object_lps) / member_count);
  }
  // The silence after which any primary loses that role.
  Duration get_silence_timeout() const { return get_failure_timeout() / 2; }
  // The same for a primary that a wave waits for.
  Duration get_takeover_timeout() const {
    return std::min(
        std::max(backoff.get_takeover_timeout(get_settings().failure_timeout()),
                 get_large_plant_timeout() / 2),
        get_silence_timeout());
  }
  // The same for the coordinator, whose successor restarts all primaries.
  Duration get_coordinator_timeout() const {
    const Duration silence_timeout = get_silence_timeout();
    return std::clamp(2 * get_takeover_timeout(),
                      silence_timeout - get_settings().failure_timeout() / 6,
                      silence_timeout);
  }
  // The silence after which a node loses its replicas.
  Duration get_eviction_timeout() const {
    const Duration timeout = get_failure_timeout();
    return std::max(timeout, std::min(kEvictionTimeout, 4 * timeout));
  }
  // Heartbeats also sample the clocks, so a long timeout does not slow them.
  Duration get_heartbeat_interval() const {
    return std::min(get_silence_timeout() / 5, kMaxHeartbeatInterval);
  }
  // For a call whose reply may wait for a disk or a queue.
  Duration get_call_timeout() const { return 2 * get_failure_timeout(); }
  // A node acknowledges watermarks of `source` for at most this long after its
  // last directive.
  Duration get_watermark_timeout(const std::string& source) const {
    return std::clamp(get_max_hold(get_settings(), source) / 4, kSecond,
                      kDirectiveTimeout) +
           get_settings().round_interval();
  }
  // Keeps a fixed `timeout` from reporting a failure before failure_timeout.
  Duration extend_timeout(Duration timeout) const {
    return std::max(timeout, 2 * get_settings().failure_timeout());
  }
  // The silence after which a connection counts as failed, even if it is new or
  // carries a transfer, or waits for a voter's handshakes with all nodes.
  Duration get_silent_link_timeout() const {
    return extend_timeout(
        std::max(kSilentLinkTimeout, member_count * kSilentLinkTimeoutPerNode));
  }
  // Includes the nodes that were added since the cluster's creation.
  std::uint32_t get_member_count() const { return member_count; }
  std::uint32_t get_quorum_size() const { return voters.get_quorum_size(); }
  std::uint32_t get_replica_count() const {
    return twinwarp::get_replica_count(genesis.node_count());
  }
  SegmentLayout get_layout() const {
    return create_segment_layout(genesis, model.lp_count);
  }
  // Returns the revision of the state and the readings at `time`, which must
  // not be before this node's commit point.
  SharedModel get_model_at(Time time) const {
    return models.get_model(find_revision_id(genesis, time));
  }
  Time get_running_time() const { return tasks.get_running_time(); }

  // The attempts for a client's request that starts now.
  RetrySchedule create_request_schedule() const {
    return RetrySchedule({}, get_running_time() + kRequestTimeout);
  }

  // Returns the direct route to `target`, and relayed ones that vary with
  // `attempt`.
  std::vector<PeerRoute> list_routes(NodeIndex target,
                                     std::uint64_t attempt) const {
    std::vector<PeerRoute> routes = list_relayed_routes(
        get_index(), target, configured_node_count, attempt);
    routes.emplace_back(target);
    return routes;
  }

  // Adds routes through two relays, for a node that a recovery must read. Its
  // only link may lead to another faulty node.
  std::vector<PeerRoute> list_recovery_routes(NodeIndex target,
                                              std::uint64_t attempt) const {
    std::vector<PeerRoute> routes = list_routes(target, attempt);
    // The shift after each pass makes the attempts cover all pairs of relays.
    const NodeIndex relay =
        (attempt + attempt / configured_node_count) % configured_node_count;
    if (relay == target || relay == get_index()) return routes;
    for (PeerRoute route : list_relayed_routes(
             get_index(), target, configured_node_count, attempt)) {
      route.second_relay = relay;
      if (route.first_hop != relay) routes.push_back(route);
    }
    return routes;
  }

  // Teaches the network the address of a node that was added after this node
  // was configured.
  void learn_address(const pb::Member& member) const {
    if (member.index() >= configured_node_count && !member.address().empty()) {
      network.set_address(member.index(), member.address());
    }
  }

  void record_members(const pb::Configuration& configuration) const {
    member_count =
        std::max<std::uint32_t>(member_count, configuration.members_size());
    for (const pb::Member& member : configuration.members()) {
      network.get_disk_owners().set_member_disk(member.index(),
                                                member.disk_id());
    }
  }

  const pb::Member self;
  const std::uint32_t configured_node_count;
  const std::size_t memory_budget_bytes;
  // See Compactor.
  const std::size_t block_source_bytes;
  const bool has_unbounded_optimism;
  const pb::Genesis& genesis;
  // See ModelStore::get_newest_model.
  const PartitionedModel& model;
  const Clock& clock;
  Network& network;
  Storage& storage;
  Messenger& messenger;
  TaskQueue& tasks;
  TimeoutBackoff& backoff;
  VersionRecorder& versions;
  ModelStore& models;
  // See TwinNodeOptions.
  const std::vector<std::string> configured_zones = {};
  const std::uint32_t core_count = 1;
  const std::function<bool(const std::string&)> is_token_revoked = {};
  const VoterSet voters{genesis};
  mutable std::uint32_t member_count = genesis.node_count();
};

}  // namespace twinwarp
