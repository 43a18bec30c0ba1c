#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "transport/address.h"

namespace twinwarp {

// A TCP or TLS connection that carries frames: a 32-bit little-endian length
// and that many bytes. No callback runs within a call or after close.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  struct Callbacks {
    std::function<void(std::string_view frame)> on_frame;
    // The connection is closed already.
    std::function<void(const std::string& cause)> on_failure;
  };

  static constexpr std::size_t kMaxFrameBytes = std::size_t{1} << 30;

  // `tls_context` may be null. `queued_byte_total` sums get_queued_bytes over
  // several connections, and must stay valid until close.
  Connection(Socket socket, boost::asio::ssl::context* tls_context,
             std::size_t& queued_byte_total, Callbacks callbacks);

  // Call one of these once. Frames sent meanwhile are queued. Both set a
  // timeout, which the owner clears once it has accepted the peer.
  void start_as_client(const HostPort& address);
  void start_as_server();

  void send_frame(std::string_view prefix, std::string_view body = {});
  void close();

  // Fails the connection after `timeout`, unless it is cleared or set again.
  void set_timeout(Duration timeout);
  void clear_timeout();
  void set_frame_limit(std::size_t limit_bytes) { frame_limit_ = limit_bytes; }

  std::size_t get_queued_bytes() const {
    return pending_.size() + writing_.size() - written_size_;
  }

 private:
  using ErrorCode = boost::system::error_code;

  // Returns a completion handler that calls `on_success` with the operation's
  // result, unless the operation failed or the connection is closed.
  template <typename Function>
  auto bind_handler(Function on_success);

  void start_session(boost::asio::ssl::stream_base::handshake_type role);
  void start_transfers();
  void read_frames();
  void deliver_frames();
  void write_frames();
  void fail(const std::string& cause);

  Socket socket_;
  std::optional<boost::asio::ssl::stream<Socket&>> tls_stream_;
  boost::asio::ip::tcp::resolver resolver_;
  boost::asio::steady_timer timer_;
  std::size_t& queued_byte_total_;
  const Callbacks callbacks_;
  bool is_closed_ = false;

  // Small until the peer is authenticated.
  std::size_t frame_limit_ = 4096;
  std::string input_;
  std::size_t input_size_ = 0;

  // Also true until the connection is established.
  bool is_write_scheduled_ = true;
  std::string pending_;
  std::string writing_;
  std::size_t written_size_ = 0;
};

}  // namespace twinwarp
