#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/status.h"
#include "base/task_queue.h"
#include "rpc/envelope.pb.h"
#include "rpc/message_codec.h"
#include "rpc/route_selector.h"
#include "transport/network.h"

namespace twinwarp {

// A connection that stays silent this long is replaced, because TCP would
// otherwise retransmit with exponential backoff long after a partition ends.
inline constexpr Duration kSilentLinkTimeout = 3 * kSecond;
// A message of this size needs packets of the full MTU.
inline constexpr std::size_t kJumboFrameBytes = 9000;

struct Peer {
  NodeIndex index = 0;
  std::uint64_t incarnation = 0;
};

// Typed one-way messages and remote calls over a Network. Messages are buffered
// until flush_messages, which sends one envelope for each peer and lane. No
// callback runs within send_message or call_peer. Cut links are relayed, with
// the guarantees of a Network. A reply takes the channel of its request.
class Messenger : public NetworkHandler {
 public:
  Messenger(Network& network, TaskQueue& tasks, std::uint64_t incarnation);

  TaskQueue& get_tasks() const { return tasks_; }

  RouteSelector& get_routes() { return routes_; }
  // Relayed envelopes name their sender by `index`.
  // A tiebreaker forwards only explicit routes, because it is far away.
  void set_identity(NodeIndex index, bool is_tiebreaker) {
    is_tiebreaker_ = is_tiebreaker;
    index_ = index;
  }

  // From then on, only a GenesisRequest is accepted from outside the cluster.
  void set_cluster_id(std::uint64_t cluster_id) { cluster_id_ = cluster_id; }

  // Accepts `Request` from any cluster until set_cluster_id is called.
  template <typename Request>
  void admit_without_cluster() {
    unbound_type_ = get_type<Request>();
  }

  template <typename Message>
  void send_message(NodeIndex receiver, const Message& message,
                    Lane lane = Lane::kLive) {
    add_frame(routes_.use_channel(receiver, lane), get_type<Message>(), 0,
              serialize_message(message));
  }

  // `done` receives kUnavailable after `timeout` or a link failure.
  template <typename Reply, typename Request>
  void call_peer(PeerRoute route, Lane lane, const Request& request,
                 Duration timeout, Callback<Reply> done) {
    call_with_body<Reply, Request>(route, lane, serialize_message(request),
                                   timeout, std::move(done));
  }
  // The same for a `Request` that is serialized already.
  template <typename Reply, typename Request>
  void call_with_body(PeerRoute route, Lane lane, std::string request_body,
                      Duration timeout, Callback<Reply> done) {
    start_call(select_channel(route, lane), get_type<Request>(),
               std::move(request_body), timeout,
               [done = std::move(done)](absl::StatusOr<std::string_view> body) {
                 if (!body.ok()) return done(body.status());
                 done(parse_message<Reply>(*body));
               });
  }

  template <typename Message>
  void register_receiver(std::function<void(Peer, Message&)> receive) {
    handlers_[get_type<Message>()] = [receive = std::move(receive)](
                                         Peer peer, Channel,
                                         const pb::Frame& frame) {
      auto message = parse_message<Message>(frame.body());
      receive(peer, message);
    };
  }

  template <typename Request, typename Reply>
  void register_service(
      std::function<void(Peer, Request&, Callback<Reply>)> serve) {
    register_body_service<Request, Reply>(
        [serve = std::move(serve)](Peer peer, std::string_view body,
                                   Callback<Reply> reply) {
          auto request = parse_message<Request>(body);
          serve(peer, request, std::move(reply));
        });
  }
  // The same for a service that parses the request itself.
  template <typename Request, typename Reply>
  void register_body_service(
      std::function<void(Peer, std::string_view, Callback<Reply>)> serve) {
    handlers_[get_type<Request>()] = [this, serve = std::move(serve)](
                                         Peer peer, Channel channel,
                                         const pb::Frame& frame) {
      serve(peer, frame.body(),
            [this, channel,
             call_id = frame.call_id()](absl::StatusOr<Reply> reply) {
              if (!reply.ok())
                return add_error(channel, call_id, reply.status());
              add_frame(channel, kReplyType, call_id,
                        serialize_message(*reply));
            });
    };
  }

  // `listener` learns of possible message loss on `lane`.
  void add_failure_listener(std::function<void(NodeIndex)> listener,
                            Lane lane = Lane::kLive) {
    failure_listeners_[lane].push_back(std::move(listener));
  }

  void handle_message(NodeIndex sender, Lane lane,
                      std::string_view message) override;
  void handle_link_failure(NodeIndex peer, Lane lane) override;
  // Whether flush_messages will send to `peer` on Lane::kLive.
  bool has_buffered_messages(NodeIndex peer) const {
    return outbox_.contains(routes_.get_channel(peer, Lane::kLive));
  }
  // A peer that answers no call on Lane::kLive for this long gets reset_link.
  void set_silent_link_timeout(Duration timeout) {
    silent_link_timeout_ = timeout;
    network_.set_min_acknowledgement_timeout(timeout);
  }
  void expire_calls();
  // Closes the connections with `peer`, and handles that as a link failure.
  void reset_link(NodeIndex peer);
  void flush_messages();
  // Sends only the envelope for `peer` on Lane::kLive.
  void flush_peer(NodeIndex peer);

  // Returns Frame::type for a Protobuf type name.
  static std::uint32_t hash_type_name(const std::string& name);

 private:
  static constexpr std::uint32_t kReplyType = 0;

  struct PendingCall {
    Channel channel;
    Time deadline = 0;
    Callback<std::string_view> done;
  };

  template <typename Message>
  static std::uint32_t get_type() {
    static const std::uint32_t type =
        hash_type_name(Message::default_instance().GetTypeName());
    return type;
  }

  Channel select_channel(PeerRoute route, Lane lane);
  void add_frame(Channel channel, std::uint32_t type, std::uint64_t call_id,
                 std::string body, absl::StatusCode code = {});
  void add_error(Channel channel, std::uint64_t call_id,
                 const absl::Status& error);
  void start_call(Channel channel, std::uint32_t type, std::string body,
                  Duration timeout, Callback<std::string_view> done);
  void send_ping(Channel channel, bool is_padded, Duration timeout,
                 RouteSelector::PingCallback done);
  // `channel` leads back to the sender.
  void handle_frames(Channel channel, const pb::Envelope& envelope);
  void handle_relayed_envelope(Lane lane, pb::Envelope& envelope);
  void add_owner_address(pb::RelayHeader& header) const;
  void handle_channel_failure(Channel channel);
  void abandon_channel(Channel channel, Lane lane);
  void announce_detour(Channel channel, Lane lane);
  void notify_listeners(NodeIndex peer, Lane lane);
  void finish_call(const pb::Frame& frame);
  void fail_calls(const std::function<bool(const PendingCall&)>& matches,
                  std::string_view reason);
  void send_envelope(Channel channel, pb::Envelope& envelope);

  Network& network_;
  TaskQueue& tasks_;
  const std::uint64_t incarnation_;
  NodeIndex index_ = 0;
  bool is_tiebreaker_ = false;
  std::uint64_t cluster_id_ = 0;
  std::uint32_t unbound_type_ = kReplyType;
  // Starts at a random value, so that replies to an earlier incarnation match
  // no call.
  std::uint64_t last_call_id_;
  absl::flat_hash_map<std::uint32_t,
                      std::function<void(Peer, Channel, const pb::Frame&)>>
      handlers_;
  std::map<Lane, std::vector<std::function<void(NodeIndex)>>>
      failure_listeners_;
  std::map<std::uint64_t, PendingCall> calls_;
  // For each peer, the time of the first direct call on Lane::kLive since its
  // last reply.
  std::map<NodeIndex, Time> unanswered_since_;
  Duration silent_link_timeout_ = kSilentLinkTimeout;
  std::map<Channel, pb::Envelope> outbox_;
  // With their next hops.
  std::vector<std::pair<Channel, std::string>> forwarded_messages_;
  RouteSelector routes_;
  // By the next hop: the RelayHeader::nodes of what this node has forwarded.
  std::map<Channel, std::set<std::vector<NodeIndex>>> forwarded_paths_;
};

}  // namespace twinwarp
