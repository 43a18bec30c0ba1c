#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/task_queue.h"
#include "rpc/peer_route.h"

namespace twinwarp {

// Selects the channel for each peer and lane. If calls stay unanswered while
// the peer answers on another channel, that becomes a *detour*: a relay for a
// cut link, or the live lane for another lane that fails. See
// journal/failure-detector.md.
class RouteSelector {
 public:
  using PingCallback = std::function<void(bool has_reply)>;
  struct Host {
    // `is_padded`: the ping needs packets of the full MTU in both directions.
    std::function<void(Channel, bool is_padded, Duration timeout, PingCallback)>
        send_ping;
    // The messages on `previous`, the former channel of `lane`, may be lost.
    std::function<void(Channel previous, Lane lane)> report_loss;
    // Makes the peer call adopt_detour, so that both ends switch at once.
    std::function<void(Channel, Lane lane)> announce_detour;
    // See Network::retry_connections.
    std::function<void(NodeIndex peer)> retry_connections;
  };
  struct Options {
    NodeIndex self = 0;
    // The nodes below this may be relays. 0 disables detours.
    std::uint32_t node_count = 0;
    // The interval of the steps: a ping on the current channel, then pings on
    // the others.
    Duration live_timeout = 0;
    // For the lanes on which a ping may wait behind a transfer.
    Duration transfer_timeout = 0;
    // If it is not empty, no other peer is searched for.
    std::span<const NodeIndex> searched_peers = {};
  };

  RouteSelector(TaskQueue& tasks, Host host)
      : tasks_(tasks), host_(std::move(host)) {}

  void set_options(const Options& options) { options_ = options; }
  // All nodes may call `peers` at once. One that is merely slow would get all
  // their searches, so each search for it tries fewer routes in a larger
  // cluster.
  void set_shared_peers(std::set<NodeIndex> peers) {
    shared_peers_ = std::move(peers);
  }

  Channel get_channel(NodeIndex peer, Lane lane) const;
  // The same for a message that is about to be sent.
  Channel use_channel(NodeIndex peer, Lane lane);
  // Returns the peers and lanes whose channel depends on `channel`.
  std::vector<std::pair<NodeIndex, Lane>> list_users(Channel channel) const;
  // Returns the peers that are being called, and that two searches have missed.
  std::vector<NodeIndex> list_unreachable_peers() const;
  // Names one detour of the live lane whose direct link is still cut.
  std::optional<std::string> describe_detour() const;

  void record_call(NodeIndex peer, Lane lane);
  void record_reply(Channel channel);
  // Messages on `channel` may have been lost. A detour leaves a relay that has
  // failed, even if it answers again: it may be in a crash loop.
  void record_failure(Channel channel);
  // Discards the unanswered calls and the searches for `peer`.
  void forget_silence(NodeIndex peer);
  // Returns to the direct channels. Later messages may overtake earlier ones.
  void forget_detours(NodeIndex peer);
  // The peer has announced `channel` as its detour for `lane`.
  void adopt_detour(Channel channel, Lane lane);
  void tick();

 private:
  using Key = std::pair<NodeIndex, Lane>;

  // Lasts from a call to the next reply on the current channel.
  struct Silence {
    Time next_step_time = 0;
    std::uint64_t step_count = 0;
    // A peer that nobody calls any longer is not searched for.
    Time call_time = 0;
    // It has answered a ping.
    std::optional<Channel> alternative = std::nullopt;
  };
  struct Detour {
    Channel channel;
    Time next_return_time = 0;
    std::uint64_t use_count = 0;
    // The direct channel has answered its last ping.
    bool is_link_repaired = false;
    // The searches for a route without a failed relay.
    std::uint64_t search_count = 0;
  };

  bool is_called(const Silence& silence) const;
  Duration get_timeout(Lane lane) const;
  std::vector<PeerRoute> list_detour_routes(NodeIndex peer,
                                            std::uint64_t attempt) const;
  void search_alternatives(Key key, std::uint64_t attempt);
  void record_alternative(Key key, Channel channel);
  void switch_channel(Key key, Channel channel);
  void attempt_return(Key key);
  bool has_failed_relay(const PeerRoute& route) const;
  void replace_relay(Key key, std::uint64_t attempt);

  TaskQueue& tasks_;
  const Host host_;
  Options options_;
  std::set<NodeIndex> shared_peers_;
  std::map<Key, Silence> silences_;
  // The peers whose live lane is searched, at the last tick.
  std::size_t search_count_ = 0;
  std::map<Key, Detour> detours_;
  // By relay: the running time until which no detour moves to it.
  std::map<NodeIndex, Time> relay_exclusion_times_;
};

}  // namespace twinwarp
