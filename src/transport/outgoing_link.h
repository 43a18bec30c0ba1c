#pragma once

#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <string>
#include <vector>

#include "transport/connection.h"
#include "transport/link_protocol.h"

namespace twinwarp {

// The sending end of one peer's lane. Connects on demand, with backoff.
class OutgoingLink : public std::enable_shared_from_this<OutgoingLink> {
 public:
  // Attempts rotate through `addresses`, which the owner may change.
  OutgoingLink(LinkContext& context, NodeIndex peer, Lane lane,
               const std::vector<HostPort>& addresses);
  ~OutgoingLink();

  void send_message(std::string_view message);

  // Drops the connection and the queue without notifying the handler.
  void reset();
  // Like reset, and notifies the handler later. Until then messages are
  // dropped, so that the peer receives nothing past a gap that is unknown here.
  void fail(const std::string& cause);

  // Ends the backoff, because the peer is known to be running.
  void cancel_backoff();
  // Closes the connection if nothing was sent since the previous call.
  void close_if_idle();

  std::size_t get_queued_bytes() const;
  bool has_connection() const { return connection_ != nullptr; }

 private:
  void create_connection();
  void schedule_connect();
  void handle_reply(std::string_view frame);

  LinkContext& context_;
  const NodeIndex peer_;
  const Lane lane_;
  const std::vector<HostPort>& addresses_;
  std::size_t address_index_ = 0;

  std::shared_ptr<Connection> connection_;
  // An idle connection whose close is unconfirmed. connection_ waits for it.
  std::shared_ptr<Connection> closing_connection_;
  bool is_connect_pending_ = false;
  bool is_established_ = false;
  bool is_failure_pending_ = false;
  bool is_recently_used_ = false;

  boost::asio::steady_timer backoff_timer_;
  Duration backoff_ = 0;
  std::string logged_cause_;
};

}  // namespace twinwarp
