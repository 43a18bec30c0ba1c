#include "transport/tcp_network.h"

#include <fmt/format.h>

#include <array>
#include <boost/asio/post.hpp>
#include <random>

#include "absl/container/node_hash_map.h"
#include "transport/link.h"
#include "transport/link_listener.h"

namespace twinwarp {
namespace {

namespace asio = boost::asio;

absl::StatusOr<asio::ssl::context> create_tls_context(const TlsFiles& files) {
  asio::ssl::context context(asio::ssl::context::tlsv13);
  const std::string* path = &files.authority;
  try {
    context.load_verify_file(*path);
    // The authority may be an intermediate one.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.native_handle()),
                                X509_V_FLAG_PARTIAL_CHAIN);
    context.use_certificate_chain_file(*(path = &files.certificate));
    context.use_private_key_file(*(path = &files.private_key),
                                 asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    return absl::InvalidArgumentError(fmt::format(
        "cannot load TLS file \"{}\": {}", *path, error.code().message()));
  }
  context.set_verify_mode(asio::ssl::verify_peer |
                          asio::ssl::verify_fail_if_no_peer_cert);
  SSL_CTX_set_num_tickets(context.native_handle(), 0);
  // The peer has the authority's certificate, and parsing it is expensive.
  SSL_CTX_set_mode(context.native_handle(), SSL_MODE_NO_AUTO_CHAIN);
  // Some systems prefer P-384, which triples the cost of a handshake.
  SSL_CTX_set1_groups_list(context.native_handle(), "X25519:P-256");
  return context;
}

class AsioNetwork : public TcpNetwork {
 public:
  AsioNetwork(asio::io_context& io_context, TcpNetworkOptions options)
      : context_{.io_context = io_context,
                 .options = std::move(options),
                 .disk_owners = get_disk_owners()},
        listener_(context_,
                  std::bind_front(&AsioNetwork::adopt_connection, this)) {
    std::random_device random;
    context_.session = std::uniform_int_distribution<std::uint64_t>(1)(random);
  }

  absl::Status start() {
    const TcpNetworkOptions& options = context_.options;
    for (NodeIndex index = 0; index < options.addresses.size(); ++index) {
      TWINWARP_ASSIGN_OR_RETURN(HostPort address,
                                parse_host_port(options.addresses[index]));
      peers_[index].addresses = {std::move(address)};
    }
    if (options.tls) {
      TWINWARP_ASSIGN_OR_RETURN(context_.tls_context,
                                create_tls_context(*options.tls));
    }
    return listener_.listen(
        {options.listen_host, peers_.at(options.index).addresses[0].port});
  }

  void set_handler(NetworkHandler& handler) override {
    context_.handler = &handler;
  }

  void send_message(NodeIndex receiver, Lane lane,
                    std::string message) override {
    if (receiver == context_.options.index) {
      return send_to_self(lane, std::move(message));
    }
    if (context_.queued_byte_total > context_.options.queue_limit_bytes) {
      fail_longest_queue();
    }
    get_link(receiver, lane).send_message(std::move(message));
  }

  // The configured address stays a candidate, because either may be stale.
  void set_address(NodeIndex peer, const std::string& address) override {
    const absl::StatusOr<HostPort> parsed = parse_host_port(address);
    if (!parsed.ok()) return;
    std::vector<HostPort>& addresses = peers_[peer].addresses;
    if (std::count(addresses.begin(), addresses.end(), *parsed) != 0) return;
    // The two latest announcements are kept, in front of the configured one.
    if (addresses.size() == 3) addresses.erase(addresses.begin() + 1);
    addresses.insert(addresses.begin(), *parsed);
    for (const auto& link : peers_[peer].links) {
      if (link) link->restart_address_rotation();
    }
  }

  void reset_link(NodeIndex peer) override {
    for (const auto& link : peers_[peer].links) {
      if (link) link->reset();
    }
  }

  void retry_connections(NodeIndex peer) override {
    for (const auto& link : peers_[peer].links) {
      if (link) link->retry_connection();
    }
  }

  void set_min_acknowledgement_timeout(Duration timeout) override {
    context_.min_acknowledgement_timeout = timeout;
  }

  std::size_t get_queued_bytes(NodeIndex peer, Lane lane) const override {
    const auto found = peers_.find(peer);
    if (found == peers_.end()) return 0;
    const auto& link = found->second.links[static_cast<std::size_t>(lane)];
    return link ? link->get_queued_bytes() : 0;
  }

  std::size_t get_total_queued_bytes() const override {
    return context_.queued_byte_total;
  }

  std::size_t get_connection_count() const override {
    return std::count_if(links_.begin(), links_.end(), [](const auto& link) {
      return link->has_connection();
    });
  }

 private:
  struct Peer {
    std::vector<HostPort> addresses;
    std::array<std::shared_ptr<Link>, kLaneCount> links;
  };

  void send_to_self(Lane lane, std::string message) {
    asio::post(
        context_.io_context,
        lifetime_.guard_callback([this, lane, message = std::move(message)] {
          context_.handler->handle_message(context_.options.index, lane,
                                           message);
        }));
  }

  Link& get_link(NodeIndex node, Lane lane) {
    Peer& peer = peers_[node];
    auto& link = peer.links[static_cast<std::size_t>(lane)];
    if (!link) {
      link = links_.emplace_back(
          std::make_shared<Link>(context_, node, lane, peer.addresses));
    }
    return *link;
  }

  bool adopt_connection(const std::shared_ptr<Connection>& connection,
                        const pb::LinkHello& hello) {
    set_address(hello.sender(), hello.address());
    return get_link(hello.sender(), static_cast<Lane>(hello.lane()))
        .adopt_connection(connection, hello);
  }

  void fail_longest_queue() {
    const auto longest = std::max_element(
        links_.begin(), links_.end(), [](const auto& left, const auto& right) {
          return left->get_queued_bytes() < right->get_queued_bytes();
        });
    if (longest == links_.end()) return;
    (*longest)->fail(fmt::format("the queues exceed queue_limit_bytes={}",
                                 context_.options.queue_limit_bytes));
  }

  LinkContext context_;
  LinkListener listener_;
  absl::node_hash_map<NodeIndex, Peer> peers_;
  std::vector<std::shared_ptr<Link>> links_;
  const Lifetime lifetime_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<TcpNetwork>> TcpNetwork::create(
    asio::io_context& io_context, TcpNetworkOptions options) {
  auto network = std::make_unique<AsioNetwork>(io_context, std::move(options));
  TWINWARP_RETURN_IF_ERROR(network->start());
  return network;
}

}  // namespace twinwarp
