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
      last_call_id_(incarnation >> 1) {
  handlers_[get_type<pb::RelayRequest>()] =
      std::bind_front(&Messenger::relay_call, this);
}

std::uint32_t Messenger::hash_type_name(const std::string& name) {
  return static_cast<std::uint32_t>(XXH3_64bits(name.data(), name.size()));
}

void Messenger::handle_message(NodeIndex sender, Lane lane,
                               std::string_view message) {
  const auto envelope = parse_message<pb::Envelope>(message);
  record_transfer({sender, lane}, message.size());
  for (const pb::Frame& frame : envelope.frames()) {
    if (frame.type() == kReplyType) {
      if (lane == Lane::kLive) unanswered_since_.erase(sender);
      finish_call(frame);
      continue;
    }
    const bool is_admitted =
        envelope.cluster_id() == cluster_id_ ||
        (cluster_id_ == 0 && frame.type() == unbound_type_) ||
        frame.type() == get_type<pb::GenesisRequest>();
    const auto handler = handlers_.find(frame.type());
    if (is_admitted && handler != handlers_.end()) {
      handler->second({sender, envelope.incarnation()}, lane, frame);
    } else if (frame.call_id() != 0 && cluster_id_ == 0) {
      add_error({sender, lane}, frame.call_id(),
                absl::UnavailableError("a node with an empty disk waits for "
                                       "three control nodes with data"));
    } else if (frame.call_id() != 0 && is_admitted) {
      add_error(
          {sender, lane}, frame.call_id(),
          absl::UnavailableError(fmt::format(
              "the node has no service for call type {:x}", frame.type())));
    } else if (frame.call_id() != 0) {
      add_error({sender, lane}, frame.call_id(),
                absl::UnavailableError(fmt::format(
                    "a node with cluster id {:x} cannot serve cluster id {:x}",
                    cluster_id_, envelope.cluster_id())));
    }
  }
}

void Messenger::handle_link_failure(NodeIndex peer, Lane lane) {
  fail_calls([link = Link(peer, lane)](
                 const PendingCall& call) { return call.link == link; },
             "is unreachable");
  if (lane == Lane::kLive) unanswered_since_.erase(peer);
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
}

void Messenger::reset_link(NodeIndex peer) {
  network_.reset_link(peer);
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    handle_link_failure(peer, static_cast<Lane>(lane));
  }
}

void Messenger::flush_messages() {
  for (auto& [link, envelope] : outbox_) send_envelope(link, envelope);
  outbox_.clear();
}

void Messenger::flush_peer(NodeIndex peer) {
  if (auto entry = outbox_.extract({peer, Lane::kLive})) {
    send_envelope(entry.key(), entry.mapped());
  }
}

void Messenger::add_frame(Link link, std::uint32_t type, std::uint64_t call_id,
                          std::string body, absl::StatusCode code) {
  const bool is_large = body.size() >= kLargeFrameSize;
  pb::Envelope& envelope = outbox_[link];
  pb::Frame& frame = *envelope.add_frames();
  frame.set_type(type);
  frame.set_call_id(call_id);
  frame.set_error_code(static_cast<int>(code));
  frame.set_body(std::move(body));
  if (is_large) {
    send_envelope(link, envelope);
    outbox_.erase(link);
  }
}

void Messenger::add_error(Link link, std::uint64_t call_id,
                          const absl::Status& error) {
  add_frame(link, kReplyType, call_id, std::string(error.message()),
            error.code());
}

void Messenger::start_call(PeerRoute route, Lane lane, std::uint32_t type,
                           std::string body, Duration timeout,
                           Callback<std::string_view> done) {
  if (route.first_hop != route.target) {
    pb::RelayRequest request;
    request.set_target(route.target);
    if (route.second_relay) request.set_next_relay(*route.second_relay);
    request.set_type(std::exchange(type, get_type<pb::RelayRequest>()));
    request.set_body(std::move(body));
    *request.mutable_disk_owners() = network_.get_disk_owners().get_table();
    // The relay answers before the caller's timeout, so that a silent target
    // does not make the link to the relay look silent.
    request.set_timeout(std::min(timeout * 3 / 4, lane == Lane::kLive
                                                      ? kSilentLinkTimeout / 2
                                                      : timeout));
    body = request.SerializeAsString();
  }
  const Link link(route.first_hop, lane);
  const Time now = tasks_.get_running_time();
  calls_.emplace_hint(
      calls_.end(), ++last_call_id_,
      PendingCall{link, now + timeout, std::move(done), body.size()});
  if (lane == Lane::kLive) unanswered_since_.try_emplace(link.first, now);
  add_frame(link, type, last_call_id_, std::move(body));
}

void Messenger::relay_call(Peer caller, Lane lane, const pb::Frame& frame) {
  auto request = parse_message<pb::RelayRequest>(frame.body());
  network_.get_disk_owners().adopt_table(request.disk_owners());
  const PeerRoute route(request.target(), request.has_next_relay()
                                              ? request.next_relay()
                                              : request.target());
  start_call(route, lane, request.type(), std::move(*request.mutable_body()),
             request.timeout(),
             [this, link = Link(caller.index, lane), call_id = frame.call_id()](
                 const absl::StatusOr<std::string_view>& reply) {
               if (!reply.ok()) return add_error(link, call_id, reply.status());
               add_frame(link, kReplyType, call_id, std::string(*reply));
             });
}

void Messenger::record_transfer(Link link, std::size_t size) {
  if (link.second == Lane::kBulk && size >= kJumboFrameBytes)
    forget_bulk_failure(link.first);
}

void Messenger::finish_call(const pb::Frame& frame) {
  const auto call = calls_.extract(frame.call_id());
  if (call.empty()) return;
  record_transfer(call.mapped().link, call.mapped().request_size);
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
    if (call.link.second == Lane::kBulk) {
      bulk_failure_times_.try_emplace(call.link.first,
                                      tasks_.get_running_time());
    }
    call.done(absl::UnavailableError(
        fmt::format("node {} {}", call.link.first, reason)));
  }
}

void Messenger::send_envelope(Link link, pb::Envelope& envelope) {
  envelope.set_cluster_id(cluster_id_);
  envelope.set_incarnation(incarnation_);
  network_.send_message(link.first, link.second, envelope.SerializeAsString());
}

}  // namespace twinwarp
