#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "transport/address.h"
#include "transport/network.h"

namespace boost::asio {
class io_context;
}

namespace twinwarp {

// Paths of PEM files.
struct TlsFiles {
  std::string authority;
  std::string certificate;
  std::string private_key;
};

struct TcpNetworkOptions {
  NodeIndex index = 0;
  // The "host:port" of each node, this one included.
  std::vector<std::string> addresses;
  // The IP address to listen on, at this node's port.
  std::string listen_host = "127.0.0.1";
  // A peer with another version or token is refused.
  std::uint32_t format_version = 1;
  std::uint32_t model_version = 0;
  std::string token;
  // Of the upgrade that has started this program, or 0. Each peer passes it to
  // its `on_upgrade_id`, also if it refuses this node.
  std::uint64_t upgrade_id = 0;
  std::function<void(std::uint64_t)> on_upgrade_id = [](std::uint64_t) {};
  // A peer has refused this node, because their versions differ.
  std::function<void()> on_other_release = [] {};
  // Enables mutual TLS: a peer needs a certificate from the same authority.
  std::optional<TlsFiles> tls;
  // For all outgoing queues together; past it, the longest queue's link fails.
  std::size_t queue_limit_bytes = std::size_t{128} << 20;
  // The clock of the SuccessorTracker, which a test can control.
  std::function<std::chrono::steady_clock::time_point()> get_successor_time =
      std::chrono::steady_clock::now;
};

// A Network with one TCP connection for each pair of nodes and lane used.
// One thread runs the io_context and makes all calls. The messages sent within
// one Asio handler are coalesced and written by a later handler.
class TcpNetwork : public Network {
 public:
  // Starts listening. Nothing is delivered after destruction, which must not
  // happen within a NetworkHandler call.
  static absl::StatusOr<std::unique_ptr<TcpNetwork>> create(
      boost::asio::io_context& io_context, TcpNetworkOptions options);

  // Must be called before the io_context runs another handler.
  virtual void set_handler(NetworkHandler& handler) = 0;

  virtual std::size_t get_connection_count() const = 0;
  virtual std::size_t get_total_queued_bytes() const = 0;
};

}  // namespace twinwarp
