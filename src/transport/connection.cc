#include "transport/connection.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <boost/asio/bind_executor.hpp>
#include <boost/asio/connect.hpp>
#include <boost/endian/conversion.hpp>

#include "base/check.h"

namespace twinwarp {
namespace {

namespace asio = boost::asio;

constexpr std::size_t kLengthBytes = 4;
constexpr std::size_t kTlsRecordBytes = 16 << 10;
constexpr std::size_t kMaxFrameBytes = std::size_t{1} << 30;
// Of a pb::LinkReply, which may list replaced disks of every node.
constexpr std::size_t kMaxReplyBytes = std::size_t{1} << 20;
// Buffers start small, because a node may have thousands of connections. They
// grow with the traffic, and past kRetainedBufferBytes only while needed.
constexpr std::size_t kInitialBufferBytes = 4096;
constexpr std::size_t kRetainedBufferBytes = 128 * 1024;
// How long sent data may stay unacknowledged. Without it, TCP's exponential
// backoff would keep a link silent long after a partition has healed.
constexpr int kAcknowledgementTimeoutMs = 5000;
// Covers two name servers that do not answer, at glibc's 5 s for each.
constexpr Duration kResolveTimeout = 15 * kSecond;
// Short, because a new attempt is quicker than TCP's backoff.
constexpr Duration kConnectTimeout = 2 * kSecond;
// For the TLS and hello exchanges. Long, because a control node may have to
// serve one for every node at once.
constexpr Duration kHandshakeTimeout = 15 * kSecond;

// By default TCP waits at least 200 ms for a lost packet, and twice as long
// each time, so every loss would demote a node. See
// journal/bugs/packet_loss_lag.md.
constexpr int kMinRetransmissionTimeoutMicroseconds = 10'000;
constexpr int kIsRetransmissionLinear = 1;

}  // namespace

Connection::Connection(LinkContext& context, Socket socket)
    : socket_(std::move(socket)),
      resolver_(context.io_context),
      timer_(context.io_context),
      paced_executor_(context.io_context),
      queued_byte_total_(context.queued_byte_total),
      min_acknowledgement_timeout_(context.min_acknowledgement_timeout),
      input_(kInitialBufferBytes, '\0') {
  if (context.tls_context) tls_stream_.emplace(socket_, *context.tls_context);
}

template <typename Function>
auto Connection::bind_handler(Function on_success) {
  return [self = shared_from_this(), on_success](
             const ErrorCode& error, const auto&... result) -> void {
    if (self->is_closed_) return;
    if (error) return self->fail(error.message());
    on_success(result...);
  };
}

void Connection::start_as_client(const HostPort& address) {
  frame_limit_ = kMaxReplyBytes;
  resolver_.resolve_address(
      address, kResolveTimeout,
      [this,
       self = shared_from_this()](absl::StatusOr<TcpEndpoints> endpoints) {
        if (!endpoints.ok())
          return fail(std::string(endpoints.status().message()));
        set_timeout(kConnectTimeout);
        is_connecting_ = true;
        asio::async_connect(
            socket_, *endpoints,
            bind_handler([this](const asio::ip::tcp::endpoint&) {
              start_session(asio::ssl::stream_base::client);
            }));
      });
}

void Connection::start_as_server() {
  start_session(asio::ssl::stream_base::server);
}

void Connection::start_session(asio::ssl::stream_base::handshake_type role) {
  is_connecting_ = false;
  set_timeout(kHandshakeTimeout);
  // An error here recurs in the first read.
  ErrorCode ignored;
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  setsockopt(socket_.native_handle(), IPPROTO_TCP, kTcpRtoMinUsOption,
             &kMinRetransmissionTimeoutMicroseconds, sizeof(int));
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS,
             &kIsRetransmissionLinear, sizeof(int));
  update_acknowledgement_timeout();
  if (!tls_stream_) return start_transfers();
  // A handshake takes milliseconds of CPU time, and a node that addresses the
  // whole cluster starts thousands at once.
  paced_executor_.execute([this, self = shared_from_this(), role] {
    if (is_closed_) return;
    tls_stream_->async_handshake(
        role, asio::bind_executor(paced_executor_,
                                  bind_handler([this] { start_transfers(); })));
  });
}

void Connection::trust_peer() {
  clear_timeout();
  frame_limit_ = kMaxFrameBytes;
}

void Connection::start_transfers() {
  is_connected_ = true;
  read_frames();
  write_frames();
}

void Connection::read_frames() {
  const auto buffer = asio::buffer(input_) + input_size_;
  auto handler = bind_handler([this](std::size_t size) {
    input_size_ += size;
    deliver_frames();
    if (!is_closed_) read_frames();
  });
  if (tls_stream_) {
    tls_stream_->async_read_some(buffer, std::move(handler));
  } else {
    socket_.async_read_some(buffer, std::move(handler));
  }
}

void Connection::deliver_frames() {
  std::size_t next_capacity =
      std::min(input_size_ == input_.size() ? 2 * input_.size() : input_.size(),
               kRetainedBufferBytes);
  std::string_view unread(input_.data(), input_size_);
  while (unread.size() >= kLengthBytes) {
    const std::size_t length = boost::endian::load_little_u32(
        reinterpret_cast<const unsigned char*>(unread.data()));
    if (length >= frame_limit_) {
      return fail(fmt::format("frame length={} must be below {} bytes", length,
                              frame_limit_));
    }
    if (unread.size() < kLengthBytes + length) {
      next_capacity = std::max(next_capacity, kLengthBytes + length);
      break;
    }
    handler_->handle_frame(*this, unread.substr(kLengthBytes, length));
    if (is_closed_) return;
    unread.remove_prefix(kLengthBytes + length);
  }
  if (unread.size() != input_size_) {
    std::copy(unread.begin(), unread.end(), input_.begin());
    input_size_ = unread.size();
  }
  const bool is_shrinking = next_capacity < input_.size();
  input_.resize(next_capacity);
  if (is_shrinking) input_.shrink_to_fit();
}

void Connection::send_frame(std::string_view frame) {
  const std::size_t length = frame.size();
  TWINWARP_CHECK(!is_closed_ && length < kMaxFrameBytes);
  const auto encoded_length =
      boost::endian::native_to_little(static_cast<std::uint32_t>(length));
  pending_.append(reinterpret_cast<const char*>(&encoded_length), kLengthBytes)
      .append(frame);
  queued_byte_total_ += kLengthBytes + length;
  if (!is_write_scheduled_) write_frames();
}

void Connection::write_frames() {
  if (written_size_ == writing_.size()) {
    writing_.clear();
    if (writing_.capacity() > kRetainedBufferBytes) writing_.shrink_to_fit();
    written_size_ = 0;
    writing_.swap(pending_);
  }
  is_write_scheduled_ = !writing_.empty();
  update_acknowledgement_timeout();
  // TLS sends each record by itself, which would make it a packet.
  if (const int is_corked = tls_stream_ && writing_.size() > kTlsRecordBytes;
      std::exchange(is_corked_, is_corked != 0) != (is_corked != 0)) {
    setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_CORK, &is_corked,
               sizeof(is_corked));
  }
  if (!is_write_scheduled_) return;
  const auto buffer = asio::buffer(writing_) + written_size_;
  auto handler = bind_handler([this](std::size_t size) {
    written_size_ += size;
    queued_byte_total_ -= size;
    write_frames();
  });
  if (tls_stream_) {
    tls_stream_->async_write_some(buffer, std::move(handler));
  } else {
    socket_.async_write_some(buffer, std::move(handler));
  }
}

void Connection::update_acknowledgement_timeout() {
  const int timeout_ms =
      std::max(kAcknowledgementTimeoutMs,
               static_cast<int>(min_acknowledgement_timeout_ / kMillisecond));
  if (std::exchange(acknowledgement_timeout_ms_, timeout_ms) == timeout_ms)
    return;
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT,
             &timeout_ms, sizeof(timeout_ms));
}

void Connection::set_timeout(Duration timeout) {
  timer_.expires_after(std::chrono::nanoseconds(timeout));
  timer_.async_wait([self = shared_from_this()](const ErrorCode&) {
    // The timer may have been moved after this handler was queued.
    if (!self->is_closed_ &&
        self->timer_.expiry() <= std::chrono::steady_clock::now()) {
      self->fail("timed out");
    }
  });
}

void Connection::clear_timeout() {
  timer_.expires_at(asio::steady_timer::time_point::max());
}

void Connection::close() {
  if (std::exchange(is_closed_, true)) return;
  queued_byte_total_ -= get_queued_bytes();
  ErrorCode ignored;
  // A reset discards the kernel's unsent data, which a peer could otherwise
  // receive long afterwards.
  socket_.set_option(asio::socket_base::linger(true, 0), ignored);
  socket_.close(ignored);
  resolver_.cancel_resolution();
  clear_timeout();
}

void Connection::fail(const std::string& cause) {
  close();
  handler_->handle_failure(*this, cause);
}

}  // namespace twinwarp
