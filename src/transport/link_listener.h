#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "absl/container/flat_hash_set.h"
#include "base/lifetime.h"
#include "transport/connection.h"
#include "transport/link_context.h"
#include "transport/transport.pb.h"

namespace twinwarp {

// Accepts connections, checks their hellos and passes them on to their links.
class LinkListener : private Connection::Handler {
 public:
  // As Link::adopt_connection.
  using AdoptFunction = std::function<bool(const std::shared_ptr<Connection>&,
                                           const pb::LinkHello&)>;

  LinkListener(LinkContext& context, AdoptFunction adopt_connection);
  ~LinkListener() override;

  absl::Status listen(const HostPort& address);

 private:
  void handle_frame(Connection& connection, std::string_view frame) override;
  void handle_failure(Connection& connection,
                      const std::string& cause) override;
  void accept_connections();

  LinkContext& context_;
  const AdoptFunction adopt_connection_;
  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  // Those that no link has adopted.
  absl::flat_hash_set<std::shared_ptr<Connection>> connections_;
  const Lifetime lifetime_;
};

}  // namespace twinwarp
