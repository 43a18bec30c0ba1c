#include "rpc/messenger.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace twinwarp {
namespace {

// An envelope is sent at once after a frame of this size.
constexpr std::size_t kLargeFrameSize = 64 << 10;

}  // namespace

Messenger::Messenger(Network& network, TaskQueue& tasks,
                     std::uint64_t incarnation)
    : network_(network),
      tasks_(tasks),
      incarnation_(incarnation),
      last_call_id_(incarnation >> 1),
      routes_(tasks, {std::bind_front(&Messenger::send_ping, this),
                      std::bind_front(&Messenger::abandon_channel, this),
                      std::bind_front(&Messenger::announce_detour, this),
                      std::bind_front(&Network::retry_connections, &network)}) {
  handlers_[get_type<pb::DetourNotice>()] = [this](Peer, Channel channel,
                                                   const pb::Frame& frame) {
    const auto notice = parse_message<pb::DetourNotice>(frame.body());
    routes_.adopt_detour(channel, static_cast<Lane>(notice.lane()));
  };
  register_service<pb::RoutePing, pb::RoutePing>(
      [](Peer, pb::RoutePing& ping, const auto& reply) { reply(ping); });
}

std::uint32_t Messenger::hash_type_name(const std::string& name) {
  return static_cast<std::uint32_t>(XXH3_64bits(name.data(), name.size()));
}

void Messenger::handle_message(NodeIndex sender, Lane lane,
                               std::string_view message) {
  auto envelope = parse_message<pb::Envelope>(message);
  if (envelope.has_relay()) return handle_relayed_envelope(lane, envelope);
  handle_frames({sender, lane}, envelope);
}

void Messenger::handle_relayed_envelope(Lane lane, pb::Envelope& envelope) {
  const pb::RelayHeader& header = envelope.relay();
  const std::vector<NodeIndex> nodes(header.nodes().begin(),
                                     header.nodes().end());
  const auto self = std::ranges::find(nodes, index_);
  TWINWARP_CHECK(self != nodes.end() && nodes.size() > 2);
  if (const auto next = std::next(self); next != nodes.end()) {
    if (!header.is_failure()) forwarded_paths_[{*next, lane}].insert(nodes);
    if (self == std::next(nodes.begin()) && !header.is_failure())
      add_owner_address(*envelope.mutable_relay());
    if (is_tiebreaker_) {
      auto& frames = *envelope.mutable_frames();
      frames.erase(std::remove_if(frames.begin(), frames.end(),
                                  [](const pb::Frame& frame) {
                                    return frame.type() ==
                                           get_type<pb::RoutePing>();
                                  }),
                   frames.end());
    }
    forwarded_messages_.emplace_back(Channel{*next, lane},
                                     envelope.SerializeAsString());
    return;
  }
  PeerRoute route(nodes.front(), *std::prev(self));
  if (nodes.size() > 3) route.second_relay = nodes[1];
  if (header.is_failure()) return handle_channel_failure({route, lane});
  if (network_.get_disk_owners()
          .check_machine(route.target, header.disk_id(), header.address())
          .ok()) {
    handle_frames({route, lane}, envelope);
  }
}

// If this node knows that the disk was replaced, its Network has delivered the
// envelope only from the owner's address.
void Messenger::add_owner_address(pb::RelayHeader& header) const {
  if (const pb::DiskOwner* owner = network_.get_disk_owners().find_replacement(
          header.nodes(0), header.disk_id())) {
    header.set_address(owner->address());
  }
}

void Messenger::handle_frames(Channel channel, const pb::Envelope& envelope) {
  const NodeIndex sender = channel.route.target;
  for (const pb::Frame& frame : envelope.frames()) {
    if (frame.type() == kReplyType) {
      if (channel == Channel{sender, Lane::kLive})
        unanswered_since_.erase(sender);
      routes_.record_reply(channel);
      finish_call(frame);
      continue;
    }
    const bool is_admitted =
        envelope.cluster_id() == cluster_id_ ||
        (cluster_id_ == 0 && frame.type() == unbound_type_) ||
        frame.type() == get_type<pb::GenesisRequest>();
    const auto handler = handlers_.find(frame.type());
    if (is_admitted && handler != handlers_.end()) {
      handler->second({sender, envelope.incarnation()}, channel, frame);
    } else if (frame.call_id() != 0 && cluster_id_ == 0) {
      add_error(channel, frame.call_id(),
                absl::UnavailableError("a node with an empty disk waits for "
                                       "three control nodes with data"));
    } else if (frame.call_id() != 0 && is_admitted) {
      add_error(
          channel, frame.call_id(),
          absl::UnavailableError(fmt::format(
              "the node has no service for call type {:x}", frame.type())));
    } else if (frame.call_id() != 0) {
      add_error(channel, frame.call_id(),
                absl::UnavailableError(fmt::format(
                    "a node with cluster id {:x} cannot serve cluster id {:x}",
                    cluster_id_, envelope.cluster_id())));
    }
  }
}

void Messenger::handle_link_failure(NodeIndex peer, Lane lane) {
  if (lane == Lane::kLive) unanswered_since_.erase(peer);
  if (const auto paths = forwarded_paths_.extract({peer, lane})) {
    for (const std::vector<NodeIndex>& nodes : paths.mapped()) {
      pb::Envelope envelope;
      envelope.mutable_relay()->set_is_failure(true);
      envelope.mutable_relay()->mutable_nodes()->Add(nodes.rbegin(),
                                                     nodes.rend());
      forwarded_messages_.emplace_back(
          Channel{*std::prev(std::ranges::find(nodes, index_)), lane},
          envelope.SerializeAsString());
    }
  }
  handle_channel_failure({peer, lane});
}

void Messenger::handle_channel_failure(Channel channel) {
  fail_calls(
      [channel](const PendingCall& call) {
        return call.channel.depends_on(channel);
      },
      "is unreachable");
  routes_.record_failure(channel);
  for (const auto& [peer, lane] : routes_.list_users(channel))
    notify_listeners(peer, lane);
}

void Messenger::abandon_channel(Channel channel, Lane lane) {
  fail_calls(
      [channel](const PendingCall& call) { return call.channel == channel; },
      "is unreachable");
  notify_listeners(channel.route.target, lane);
}

void Messenger::announce_detour(Channel channel, Lane lane) {
  pb::DetourNotice notice;
  notice.set_lane(static_cast<std::uint32_t>(lane));
  add_frame(channel, get_type<pb::DetourNotice>(), 0,
            serialize_message(notice));
}

void Messenger::notify_listeners(NodeIndex peer, Lane lane) {
  for (const auto& listener : failure_listeners_[lane]) listener(peer);
}

void Messenger::expire_calls() {
  const Time now = tasks_.get_running_time();
  fail_calls([now](const PendingCall& call) { return call.deadline <= now; },
             "did not answer in time");

  std::vector<NodeIndex> silent_peers;
  for (const auto& [peer, since] : unanswered_since_) {
    if (now - since > silent_link_timeout_) silent_peers.push_back(peer);
  }
  for (const NodeIndex peer : silent_peers) reset_link(peer);
  routes_.tick();
}

void Messenger::reset_link(NodeIndex peer) {
  network_.reset_link(peer);
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    handle_link_failure(peer, static_cast<Lane>(lane));
  }
}

void Messenger::flush_messages() {
  for (auto& [channel, envelope] : outbox_) send_envelope(channel, envelope);
  outbox_.clear();
  for (auto& [hop, message] : std::exchange(forwarded_messages_, {}))
    network_.send_message(hop.route.target, hop.lane, std::move(message));
}

void Messenger::flush_peer(NodeIndex peer) {
  if (auto entry = outbox_.extract(routes_.get_channel(peer, Lane::kLive))) {
    send_envelope(entry.key(), entry.mapped());
  }
}

void Messenger::add_frame(Channel channel, std::uint32_t type,
                          std::uint64_t call_id, std::string body,
                          absl::StatusCode code) {
  const bool is_large = body.size() >= kLargeFrameSize;
  pb::Envelope& envelope = outbox_[channel];
  pb::Frame& frame = *envelope.add_frames();
  frame.set_type(type);
  frame.set_call_id(call_id);
  frame.set_error_code(static_cast<int>(code));
  frame.set_body(std::move(body));
  if (is_large) {
    send_envelope(channel, envelope);
    outbox_.erase(channel);
  }
}

void Messenger::add_error(Channel channel, std::uint64_t call_id,
                          const absl::Status& error) {
  add_frame(channel, kReplyType, call_id, std::string(error.message()),
            error.code());
}

Channel Messenger::select_channel(PeerRoute route, Lane lane) {
  if (route.is_relayed() && route.target != index_) return {route, lane};
  routes_.record_call(route.target, lane);
  return routes_.use_channel(route.target, lane);
}

void Messenger::start_call(Channel channel, std::uint32_t type,
                           std::string body, Duration timeout,
                           Callback<std::string_view> done) {
  const Time now = tasks_.get_running_time();
  calls_.emplace_hint(calls_.end(), ++last_call_id_,
                      PendingCall{channel, now + timeout, std::move(done)});
  if (const NodeIndex peer = channel.route.target;
      channel == Channel{peer, Lane::kLive}) {
    unanswered_since_.try_emplace(peer, now);
  }
  add_frame(channel, type, last_call_id_, std::move(body));
}

void Messenger::send_ping(Channel channel, bool is_padded, Duration timeout,
                          RouteSelector::PingCallback done) {
  pb::RoutePing ping;
  if (is_padded) ping.mutable_padding()->resize(kJumboFrameBytes);
  start_call(channel, get_type<pb::RoutePing>(), serialize_message(ping),
             timeout,
             [done = std::move(done)](const auto& reply) { done(reply.ok()); });
}

void Messenger::finish_call(const pb::Frame& frame) {
  const auto call = calls_.extract(frame.call_id());
  if (call.empty()) return;
  if (frame.error_code() == 0) {
    call.mapped().done(std::string_view(frame.body()));
  } else {
    call.mapped().done(absl::Status(
        static_cast<absl::StatusCode>(frame.error_code()), frame.body()));
  }
}

void Messenger::fail_calls(
    const std::function<bool(const PendingCall&)>& matches,
    std::string_view reason) {
  std::vector<PendingCall> failed;
  for (auto call = calls_.begin(); call != calls_.end();) {
    if (matches(call->second)) {
      failed.push_back(std::move(call->second));
      call = calls_.erase(call);
    } else {
      ++call;
    }
  }
  for (const PendingCall& call : failed) {
    call.done(absl::UnavailableError(
        fmt::format("node {} {}", call.channel.route.target, reason)));
  }
}

void Messenger::send_envelope(Channel channel, pb::Envelope& envelope) {
  envelope.set_cluster_id(cluster_id_);
  envelope.set_incarnation(incarnation_);
  const PeerRoute& route = channel.route;
  if (route.is_relayed()) {
    pb::RelayHeader& header = *envelope.mutable_relay();
    header.add_nodes(index_);
    header.add_nodes(route.first_hop);
    if (route.second_relay) header.add_nodes(*route.second_relay);
    header.add_nodes(route.target);
    header.set_disk_id(network_.get_disk_owners().get_local_disk_id());
  }
  network_.send_message(route.first_hop, channel.lane,
                        envelope.SerializeAsString());
}

}  // namespace twinwarp
