#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "transport/address.h"
#include "transport/host_resolver.h"
#include "transport/link_context.h"
#include "transport/paced_executor.h"

namespace twinwarp {

// TCP_RTO_MIN_US, which Linux before 6.15 refuses.
inline constexpr int kTcpRtoMinUsOption = 45;

// A TCP or TLS connection that carries frames: a 32-bit little-endian length
// and that many bytes. The handler is not called within a call or after close.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void handle_frame(Connection& connection,
                              std::string_view frame) = 0;
    // The connection is closed already.
    virtual void handle_failure(Connection& connection,
                                const std::string& cause) = 0;
  };

  // `context` must stay valid until close.
  Connection(LinkContext& context, Socket socket);

  // Must precede the start, and may be called again at any time.
  void set_handler(Handler& handler) { handler_ = &handler; }

  // Call one of these once. Frames sent meanwhile are queued. The connection
  // times out unless trust_peer follows soon.
  void start_as_client(const HostPort& address);
  void start_as_server();

  // Ends the timeout and allows large frames.
  void trust_peer();
  // Makes any further frame fail the connection.
  void refuse_frames() { frame_limit_ = 0; }

  void send_frame(std::string_view frame);
  void close();

  // Whether the peer has yet to answer the request for a TCP connection.
  bool is_connecting() const { return is_connecting_; }
  // Whether the TCP and TLS handshakes are complete.
  bool is_connected() const { return is_connected_; }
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
  void update_acknowledgement_timeout();
  void set_timeout(Duration timeout);
  void clear_timeout();
  void fail(const std::string& cause);

  Socket socket_;
  std::optional<boost::asio::ssl::stream<Socket&>> tls_stream_;
  HostResolver resolver_;
  boost::asio::steady_timer timer_;
  const PacedExecutor paced_executor_;
  std::size_t& queued_byte_total_;
  const Duration& min_acknowledgement_timeout_;
  int acknowledgement_timeout_ms_ = 0;
  Handler* handler_ = nullptr;
  bool is_connecting_ = false;
  bool is_connected_ = false;
  bool is_closed_ = false;

  // Small until the peer is authenticated.
  std::size_t frame_limit_ = 4096;
  std::string input_;
  std::size_t input_size_ = 0;

  // Also true until the connection is established.
  bool is_write_scheduled_ = true;
  bool is_corked_ = false;
  std::string pending_;
  std::string writing_;
  std::size_t written_size_ = 0;
};

}  // namespace twinwarp
