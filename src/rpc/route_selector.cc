#include "rpc/route_selector.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace twinwarp {
namespace {

// A relay that fails less often leaves the cluster time to commit.
constexpr Duration kRelayExclusionDuration = 30 * kSecond;

}  // namespace

Channel RouteSelector::get_channel(NodeIndex peer, Lane lane) const {
  const auto detour = detours_.find({peer, lane});
  return detour == detours_.end() ? Channel{peer, lane}
                                  : detour->second.channel;
}

Channel RouteSelector::use_channel(NodeIndex peer, Lane lane) {
  const auto detour = detours_.find({peer, lane});
  if (detour == detours_.end()) return {peer, lane};
  ++detour->second.use_count;
  return detour->second.channel;
}

std::vector<std::pair<NodeIndex, Lane>> RouteSelector::list_users(
    Channel channel) const {
  std::vector<Key> users;
  const Key direct(channel.route.target, channel.lane);
  if (!channel.route.is_relayed() && !detours_.contains(direct))
    users.push_back(direct);
  for (const auto& [key, detour] : detours_) {
    if (detour.channel.depends_on(channel)) users.push_back(key);
  }
  return users;
}

std::vector<NodeIndex> RouteSelector::list_unreachable_peers() const {
  std::vector<NodeIndex> peers;
  for (const auto& [key, silence] : silences_) {
    if (key.second == Lane::kLive && silence.step_count > 3 &&
        is_called(silence)) {
      peers.push_back(key.first);
    }
  }
  return peers;
}

std::optional<std::string> RouteSelector::describe_detour() const {
  for (const auto& [key, detour] : detours_) {
    if (key.second != Lane::kLive || detour.is_link_repaired) continue;
    return fmt::format(
        "node {} reaches node {} only through node {}; check their firewalls, "
        "MTUs and file descriptor limits",
        options_.self, key.first, detour.channel.route.first_hop);
  }
  return std::nullopt;
}

void RouteSelector::record_call(NodeIndex peer, Lane lane) {
  if (options_.node_count == 0 || peer == options_.self) return;
  const Time now = tasks_.get_running_time();
  const auto [entry, is_new] = silences_.try_emplace({peer, lane});
  if (is_new || !is_called(entry->second))
    entry->second = {.next_step_time = now + get_timeout(lane)};
  entry->second.call_time = now;
}

void RouteSelector::record_reply(Channel channel) {
  const NodeIndex peer = channel.route.target;
  for (auto silence = silences_.lower_bound({peer, Lane::kLive});
       silence != silences_.end() && silence->first.first == peer;) {
    silence = get_channel(peer, silence->first.second) == channel
                  ? silences_.erase(silence)
                  : std::next(silence);
  }
}

void RouteSelector::record_failure(Channel channel) {
  // A relay reports the failure of its next hop, which may be the peer.
  const std::optional<NodeIndex> relay = channel.route.is_relayed()
                                             ? channel.route.second_relay
                                             : channel.route.target;
  if (!relay || channel.lane != Lane::kLive) return;
  const Time now = tasks_.get_running_time();
  for (auto& [key, detour] : detours_) {
    if (key.first == relay || !detour.channel.depends_on(channel)) continue;
    if (!has_failed_relay(detour.channel.route)) detour.next_return_time = now;
    relay_exclusion_times_[*relay] = now + kRelayExclusionDuration;
  }
}

void RouteSelector::forget_silence(NodeIndex peer) {
  silences_.erase(silences_.lower_bound({peer, Lane::kLive}),
                  silences_.lower_bound({peer + 1, Lane::kLive}));
}

void RouteSelector::forget_detours(NodeIndex peer) {
  detours_.erase(detours_.lower_bound({peer, Lane::kLive}),
                 detours_.lower_bound({peer + 1, Lane::kLive}));
}

void RouteSelector::adopt_detour(Channel channel, Lane lane) {
  const Key key(channel.route.target, lane);
  if (options_.node_count > 0 && channel != Channel{key.first, lane} &&
      !detours_.contains(key)) {
    switch_channel(key, channel);
  }
}

void RouteSelector::tick() {
  const Time now = tasks_.get_running_time();
  std::vector<std::pair<Key, Channel>> switches;
  search_count_ = std::ranges::count_if(silences_, [this](const auto& entry) {
    return entry.first.second == Lane::kLive && entry.second.step_count > 0 &&
           is_called(entry.second);
  });
  for (auto& [key, silence] : silences_) {
    if (now < silence.next_step_time) continue;
    // A busy detour outlasts its cut, and its relay may fail later.
    if (const auto detour = detours_.find(key);
        detour != detours_.end() && detour->second.is_link_repaired) {
      silence.alternative = Channel{key.first, key.second};
    }
    if (silence.alternative) {
      switches.emplace_back(key, *silence.alternative);
      continue;
    }
    if (silence.step_count > 1 && !is_called(silence)) continue;
    if (const auto& peers = options_.searched_peers;
        !peers.empty() && std::ranges::count(peers, key.first) == 0) {
      // The peer gets its full time to answer once the limit ends.
      silence = {.next_step_time = now + get_timeout(key.second),
                 .call_time = silence.call_time};
      continue;
    }
    const std::uint64_t step = silence.step_count++;
    // A dead peer stays silent, so the searches become rarer.
    const Duration timeout = get_timeout(key.second);
    silence.next_step_time =
        now + timeout * std::clamp(static_cast<Duration>(step), Duration{1},
                                   Duration{8});
    if (step > 0) {
      search_alternatives(key, step - 1);
    } else {
      // The call may wait for the peer's disk, but a ping does not.
      host_.send_ping(get_channel(key.first, key.second), false, 3 * timeout,
                      [](bool) {});
    }
  }
  for (const auto& [key, channel] : switches) {
    host_.announce_detour(channel, key.second);
    switch_channel(key, channel);
  }
  for (auto& [key, detour] : detours_) {
    if (now < detour.next_return_time) continue;
    detour.next_return_time = now + options_.transfer_timeout;
    attempt_return(key);
    if (key.second == Lane::kLive && has_failed_relay(detour.channel.route))
      replace_relay(key, detour.search_count++);
  }
}

bool RouteSelector::is_called(const Silence& silence) const {
  return tasks_.get_running_time() - silence.call_time <
         4 * options_.transfer_timeout;
}

Duration RouteSelector::get_timeout(Lane lane) const {
  return lane == Lane::kLive ? options_.live_timeout
                             : options_.transfer_timeout;
}

// The relays are near this node's index, so that few connections are new.
std::vector<PeerRoute> RouteSelector::list_detour_routes(
    NodeIndex peer, std::uint64_t attempt) const {
  constexpr std::uint64_t kRelaySetCount = 3;
  constexpr std::size_t kPairedRelayCount = 3;
  std::vector<PeerRoute> routes = list_relayed_routes(
      options_.self, peer, options_.node_count,
      options_.self / kRelayCount + attempt % kRelaySetCount);
  // In one step: of this node, and of all nodes to one shared peer.
  constexpr std::size_t kMaxPingCount = 160;
  const std::size_t search_count = std::max<std::size_t>(
      {1, search_count_,
       shared_peers_.contains(peer) ? options_.node_count : 0});
  const std::size_t max_count =
      std::max<std::size_t>(1, kMaxPingCount / search_count);
  if (max_count < routes.size()) {
    const std::size_t first =
        (options_.self + attempt * max_count) % routes.size();
    std::rotate(routes.begin(), routes.begin() + static_cast<int>(first),
                routes.end());
    routes.erase(routes.begin() + static_cast<int>(max_count), routes.end());
  }
  if (attempt == 0) return routes;
  // Two faulty nodes may have no common neighbor.
  const std::size_t count = std::min(routes.size(), kPairedRelayCount);
  for (std::size_t first = 0; first < count; ++first) {
    for (std::size_t second = 0; second < count; ++second) {
      PeerRoute route = routes[first];
      route.second_relay = routes[second].first_hop;
      if (route.second_relay != route.first_hop && routes.size() < max_count)
        routes.push_back(route);
    }
  }
  return routes;
}

void RouteSelector::search_alternatives(Key key, std::uint64_t attempt) {
  const auto [peer, lane] = key;
  std::vector<Channel> channels = {{peer, lane}};
  if (lane == Lane::kLive) {
    for (const PeerRoute route : list_detour_routes(peer, attempt))
      channels.push_back({route, lane});
  } else {
    channels.push_back(get_channel(peer, Lane::kLive));
    // If the whole link is cut, the live lane's search finds the relay.
    record_call(peer, Lane::kLive);
  }
  std::erase(channels, get_channel(peer, lane));
  for (const Channel channel : channels) {
    host_.send_ping(channel, true, 2 * get_timeout(lane),
                    [this, key, channel](bool has_reply) {
                      if (has_reply) record_alternative(key, channel);
                    });
  }
}

// A peer that has just resumed or started answers on the current channel too.
// The wait outlasts two retransmission timeouts of TCP on a lossy link.
void RouteSelector::record_alternative(Key key, Channel channel) {
  const auto silence = silences_.find(key);
  if (silence == silences_.end() || silence->second.alternative ||
      silence->second.step_count < 2) {
    return;
  }
  const Duration timeout =
      get_timeout(key.second) * (key.second == Lane::kLive ? 3 : 1);
  silence->second.alternative = channel;
  silence->second.next_step_time = tasks_.get_running_time() + timeout;
  // The cut may have healed since the last attempt.
  host_.retry_connections(key.first);
  host_.send_ping(get_channel(key.first, key.second), false, timeout,
                  [](bool) {});
}

void RouteSelector::switch_channel(Key key, Channel channel) {
  const auto [peer, lane] = key;
  if (channel != Channel{peer, lane}) {
    spdlog::warn("node {} answers lane {} only through node {} on lane {}",
                 peer, static_cast<int>(lane), channel.route.first_hop,
                 static_cast<int>(channel.lane));
  }
  std::vector<std::pair<Channel, Lane>> losses;
  // The other lanes of a cut link are cut too.
  for (const Lane other : {Lane::kLive, Lane::kBulk, Lane::kScenario}) {
    if (other != lane && lane != Lane::kLive) continue;
    const Channel next{channel.route, other == lane ? channel.lane : other};
    losses.emplace_back(get_channel(peer, other), other);
    silences_.erase({peer, other});
    detours_.erase({peer, other});
    if (next != Channel{peer, other}) {
      detours_.emplace(
          Key(peer, other),
          Detour{next, tasks_.get_running_time() + options_.transfer_timeout});
    }
  }
  for (const auto& [previous, other] : losses)
    host_.report_loss(previous, other);
}

// The return loses and reorders nothing: the second ping follows all messages
// on the detour, unless there are new ones by the time of its reply.
void RouteSelector::attempt_return(Key key) {
  const Duration timeout = options_.transfer_timeout;
  const auto drain_detour = [this, key, timeout](bool is_repaired) {
    const auto detour = detours_.find(key);
    if (detour == detours_.end()) return;
    detour->second.is_link_repaired = is_repaired;
    if (!is_repaired) return;
    host_.send_ping(detour->second.channel, false, timeout,
                    [this, key, drained = detour->second](bool has_reply) {
                      const auto current = detours_.find(key);
                      if (has_reply && current != detours_.end() &&
                          current->second.channel == drained.channel &&
                          current->second.use_count == drained.use_count) {
                        detours_.erase(current);
                        silences_.erase(key);
                      }
                    });
  };
  host_.send_ping({key.first, key.second}, true, timeout, drain_detour);
}

bool RouteSelector::has_failed_relay(const PeerRoute& route) const {
  const auto has_failed = [this](NodeIndex relay) {
    const auto entry = relay_exclusion_times_.find(relay);
    return entry != relay_exclusion_times_.end() &&
           tasks_.get_running_time() < entry->second;
  };
  return route.is_relayed() &&
         (has_failed(route.first_hop) ||
          (route.second_relay && has_failed(*route.second_relay)));
}

void RouteSelector::replace_relay(Key key, std::uint64_t attempt) {
  for (const PeerRoute route : list_detour_routes(key.first, attempt)) {
    if (has_failed_relay(route)) continue;
    const Channel channel{route, key.second};
    host_.send_ping(
        channel, true, options_.transfer_timeout,
        [this, key, channel](bool has_reply) {
          if (!has_reply ||
              !has_failed_relay(get_channel(key.first, key.second).route)) {
            return;
          }
          host_.announce_detour(channel, key.second);
          switch_channel(key, channel);
        });
  }
}

}  // namespace twinwarp
