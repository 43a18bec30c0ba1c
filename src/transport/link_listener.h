#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <memory>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "transport/connection.h"
#include "transport/link_protocol.h"
#include "transport/transport.pb.h"

namespace twinwarp {

// The receiving ends of all links: accepts connections, checks their hellos and
// delivers their messages.
class LinkListener : public std::enable_shared_from_this<LinkListener> {
 public:
  // Called for each accepted hello, before its messages.
  using HelloCallback = std::function<void(const pb::LinkHello&)>;

  LinkListener(LinkContext& context, HelloCallback on_hello);
  ~LinkListener();

  absl::Status listen(const HostPort& address);

  std::size_t get_connection_count() const { return links_.size(); }

 private:
  struct IncomingLink {
    enum class State { kAwaitingHello, kOpen, kRefused };
    State state = State::kAwaitingHello;
    std::shared_ptr<Connection> connection;
    NodeIndex sender = 0;
    Lane lane = Lane::kLive;
  };
  using LinkIterator = std::list<IncomingLink>::iterator;

  // The newest connection of one sender's lane.
  struct NewestLink {
    std::uint64_t session = 0;
    std::uint64_t sequence = 0;
    std::optional<LinkIterator> link;
  };

  void accept_connections();
  void add_link(Connection::Socket socket);
  void remove_link(LinkIterator link);
  void handle_frame(LinkIterator link, std::string_view frame);
  absl::Status accept_hello(LinkIterator link, std::string_view frame);

  LinkContext& context_;
  const HelloCallback on_hello_;
  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  std::list<IncomingLink> links_;
  absl::flat_hash_map<std::pair<NodeIndex, Lane>, NewestLink> newest_links_;
};

}  // namespace twinwarp
