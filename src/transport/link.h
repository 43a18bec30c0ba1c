#pragma once

#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "base/retry_policy.h"
#include "transport/connection.h"
#include "transport/link_context.h"
#include "transport/transport.pb.h"

namespace twinwarp {

// One lane between this node and a peer. Both directions share one connection,
// so that replies carry TCP's acknowledgements. Either end opens it on demand,
// and sends no message before the other has accepted it.
class Link : private Connection::Handler {
 public:
  // Attempts rotate through `addresses`, which the owner may change.
  Link(LinkContext& context, NodeIndex peer, Lane lane,
       const std::vector<HostPort>& addresses);
  ~Link() override;

  void send_message(std::string message);

  // Takes over a connection from the peer and welcomes it, or returns false if
  // another takes precedence. `hello` is valid.
  bool adopt_connection(const std::shared_ptr<Connection>& connection,
                        const pb::LinkHello& hello);

  // Makes the next attempt use the first address.
  void restart_address_rotation() { address_index_ = 0; }

  // See Network::retry_connections.
  void retry_connection();

  // Drops the connection and the queue without notifying the handler.
  void reset();
  // Like reset, and notifies the handler later if a message may be lost. Until
  // then messages are dropped, so that the peer receives nothing past a gap
  // that is unknown here.
  void fail(const std::string& cause);

  std::size_t get_queued_bytes() const;
  bool has_connection() const { return connection_ != nullptr; }

 private:
  void handle_frame(Connection& connection, std::string_view frame) override;
  void handle_failure(Connection& connection,
                      const std::string& cause) override;

  void schedule_connect();
  void connect_to_peer();
  void handle_reply(std::string_view frame);
  // Fails the link and returns true if the peer is a former machine.
  bool refuse_former_machine();
  void open_link();
  void increase_backoff();
  void close_connection();
  void clear_queue();

  LinkContext& context_;
  const NodeIndex peer_;
  const Lane lane_;
  const std::vector<HostPort>& addresses_;
  std::size_t address_index_ = 0;

  std::shared_ptr<Connection> connection_;
  // connection_ has been welcomed, by either end.
  bool is_open_ = false;
  // The messages that wait for that.
  std::vector<std::string> queue_;
  std::size_t queue_bytes_ = 0;
  // A message was sent or queued since the last reset.
  bool has_sent_ = false;
  bool is_failure_pending_ = false;

  // The peer has abandoned this session's hellos with lower sequences.
  std::uint64_t peer_session_ = 0;
  std::uint64_t peer_sequence_ = 0;
  std::uint64_t peer_cluster_id_ = 0;
  std::uint64_t peer_disk_id_ = 0;
  // Where this node has reached the peer; empty if the peer has connected.
  std::string peer_address_;

  boost::asio::steady_timer backoff_timer_;
  RetrySchedule retry_schedule_;
  // The delay before the next connection attempt.
  Duration backoff_ = 0;
  std::string logged_cause_;
  const Lifetime lifetime_;
};

}  // namespace twinwarp
