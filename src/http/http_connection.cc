#include "http/http_connection.h"

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/bind_executor.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <chrono>
#include <limits>
#include <optional>
#include <utility>

#include "absl/strings/ascii.h"
#include "base/compression.h"
#include "client/stream_framing.h"
#include "flow/overload_error.h"
#include "http/handshake_pacer.h"
#include "http/limits.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using beast::error_code;

// Beast reads no more at once than the buffer's capacity.
constexpr std::size_t kReadBufferBytes = 16 << 10;
// Bodies up to this size are exempt from the quotas.
constexpr std::size_t kUncountedBodyBytes = 16 << 10;
// See RequestDispatcher::record_overload_refusal.
constexpr std::size_t kBodyFragmentBytes = 2 << 10;
static_assert(kBodyFragmentBytes <= kUncountedBodyBytes);
// How long the rest of a refused request is discarded. Closing earlier would
// reset the connection before the client has read the response.
constexpr Duration kLingerTimeout = 5 * kSecond;
// This many connections past kMaxConnectionCount get a response. A further one
// closes the oldest of them.
constexpr std::size_t kMaxRefusingConnectionCount = 128;

HttpResponse create_too_large_response(std::string_view part, std::size_t limit,
                                       int status) {
  return create_error_response(
      status, "too_large",
      fmt::format("request {} exceeds the limit of {} bytes", part, limit));
}

HttpResponse create_overload_response(std::string_view part,
                                      std::size_t limit) {
  return create_error_response(create_overload_error(
      fmt::format("{} bodies in progress exceed {} bytes", part, limit)));
}

std::string serialize_header(const HttpResponse& response, bool keeps_alive,
                             bool allows_chunks) {
  std::string text = fmt::format(
      "HTTP/1.1 {} {}\r\nConnection: {}\r\nX-Content-Type-Options: nosniff\r\n",
      response.status,
      std::string_view(
          http::obsolete_reason(http::int_to_status(response.status))),
      keeps_alive ? "keep-alive" : "close");
  for (const auto& [name, value] : response.headers) {
    text += fmt::format("{}: {}\r\n", name, value);
  }
  if (response.status == 204 || response.status == 304) return text + "\r\n";
  text += fmt::format("Content-Type: {}\r\n", response.content_type);
  if (response.chunk_source) {
    // Otherwise nginx delays chunks until they fill its buffer.
    return text + "X-Accel-Buffering: no\r\n" +
           (allows_chunks ? "Transfer-Encoding: chunked\r\n\r\n" : "\r\n");
  }
  return text + fmt::format("Content-Length: {}\r\n\r\n", response.body.size());
}

// Owned by its pending operation, or by the callback that continues it.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, std::shared_ptr<ConnectionGroup> group)
      : group_(std::move(group)),
        stream_(std::move(socket)),
        usage_{.use_number = ++group_->last_use_number,
               .is_over_limit = group_->sockets.size() >= kMaxConnectionCount} {
    group_->sockets.emplace(&stream_.socket(), &usage_);
    buffer_.reserve(kReadBufferBytes);
  }

  ~Connection() { group_->sockets.erase(&stream_.socket()); }

  void start_session(std::string_view handshake_input) {
    error_code ignored;
    stream_.socket().set_option(tcp::no_delay(true), ignored);
    if (!group_->tls_context) return read_header();
    tls_stream_.emplace(stream_, *group_->tls_context);
    set_timeout(kTransferTimeout);
    // The buffer keeps the input beyond its size, so read_header ignores it.
    const auto input = buffer_.prepare(handshake_input.size());
    asio::buffer_copy(input, asio::buffer(handshake_input));
    tls_stream_->async_handshake(
        asio::ssl::stream_base::server, input,
        asio::bind_executor(HandshakePacer::Executor{group_->handshake_pacer},
                            continue_with(&Connection::read_header)));
  }

 private:
  using Step = void (Connection::*)();

  // A completion handler that calls `next` after a success.
  struct Continuation {
    void operator()(const error_code& error, std::size_t /*size*/ = 0) const {
      if (self->group_->dispatcher == nullptr) return;
      if (error) return self->handle_error(error);
      ((*self).*next)();
    }

    std::shared_ptr<Connection> self;
    Step next;
  };

  Continuation continue_with(Step next) { return {shared_from_this(), next}; }

  void set_timeout(Duration timeout) {
    stream_.expires_after(std::chrono::nanoseconds(timeout));
  }

  template <typename Operation>
  void start_operation(Duration timeout, Operation operation) {
    set_timeout(timeout);
    if (tls_stream_) return operation(*tls_stream_);
    operation(stream_);
  }

  // Replaces this connection's reservation. Returns whether `body` fits.
  bool reserve_body(Quota& quota, const std::string& body) {
    reservation_.reset();
    if (body.size() <= kUncountedBodyBytes) return true;
    reservation_ = quota.reserve_amount(body.size());
    return reservation_ != nullptr;
  }

  void read_header() {
    discarded_bytes_ = 0;
    is_body_refused_ = false;
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(std::numeric_limits<std::uint64_t>::max());
    start_operation(usage_.is_over_limit ? kLingerTimeout : kIdleTimeout,
                    [this](auto& stream) {
                      http::async_read_header(
                          stream, buffer_, *parser_,
                          continue_with(&Connection::validate_headers));
                    });
  }

  BodyQuotas& get_quotas() {
    return group_->quotas.at(static_cast<std::size_t>(policy_.request_class));
  }

  // Returns whether this connection is within kMaxConnectionCount.
  bool admit_connection() {
    usage_.request_class =
        std::max(usage_.request_class, policy_.request_class);
    usage_.use_number = ++group_->last_use_number;
    if (usage_.is_over_limit) {
      usage_.is_over_limit =
          !group_->evict_socket([this](const SocketUsage& other) {
            return !other.is_over_limit &&
                   other.request_class < usage_.request_class;
          });
    }
    return !usage_.is_over_limit;
  }

  void validate_headers() {
    const auto& header = parser_->get();
    // The response to HEAD is that to GET without its body.
    request_ = {.method = header.method() == http::verb::head
                              ? "GET"
                              : std::string(header.method_string())};
    for (const auto& field : header) {
      request_.headers.emplace(
          absl::AsciiStrToLower(std::string(field.name_string())),
          field.value());
    }
    if (const absl::Status status = parse_target(header.target(), request_);
        !status.ok()) {
      return send_response(create_error_response(status));
    }
    auto decision = group_->dispatcher->validate_headers(request_);
    if (auto* const refusal = std::get_if<HttpResponse>(&decision)) {
      return send_response(std::move(*refusal));
    }
    policy_ = std::get<RequestPolicy>(decision);
    if (!admit_connection()) {
      return send_response(create_error_response(absl::UnavailableError(
          fmt::format("this node has reached its limit of {} connections",
                      kMaxConnectionCount))));
    }
    if (parser_->content_length().value_or(0) > policy_.max_body_bytes) {
      return refuse_large_body();
    }
    parser_->eager(true);
    if (!beast::iequals(header[http::field::expect], "100-continue")) {
      return read_body();
    }
    write_text("HTTP/1.1 100 Continue\r\n\r\n", {}, &Connection::read_body);
  }

  void refuse_large_body() {
    group_->dispatcher->record_size_refusal(request_);
    send_response(
        create_too_large_response("body", policy_.max_body_bytes, 413));
  }

  // Returns whether the dispatcher has recorded the refusal. That is always so
  // at the end of the body.
  bool discard_refused_body(std::string& body) {
    RequestDispatcher& dispatcher = *group_->dispatcher;
    if (!std::exchange(is_body_refused_, true) &&
        dispatcher.record_overload_refusal(
            request_, std::string_view(body).substr(0, kBodyFragmentBytes))) {
      return true;
    }
    const std::size_t excess_bytes = body.size() - kBodyFragmentBytes;
    discarded_bytes_ += excess_bytes;
    body.substr(excess_bytes).swap(body);
    if (!parser_->is_done()) return false;
    dispatcher.record_overload_refusal(request_, body);
    return true;
  }

  void read_body() {
    std::string& body = parser_->get().body();
    if (discarded_bytes_ + body.size() > policy_.max_body_bytes)
      return refuse_large_body();
    if (request_.method == "GET")
      discarded_bytes_ += std::exchange(body, {}).size();
    if ((is_body_refused_ || !reserve_body(get_quotas().request_bytes, body)) &&
        discard_refused_body(body)) {
      return send_response(create_overload_response(
          "request", get_quotas().request_bytes.get_limit()));
    }
    if (!parser_->is_done()) {
      return start_operation(kTransferTimeout, [this](auto& stream) {
        http::async_read_some(stream, buffer_, *parser_,
                              continue_with(&Connection::read_body));
      });
    }
    HttpRequest request = std::move(request_);
    request.body = std::move(body);
    request.is_cancelled = [weak_self = weak_from_this()] {
      const auto self = weak_self.lock();
      return !self || self->is_closed_by_client();
    };
    group_->dispatcher->dispatch_request(
        request, [self = shared_from_this()](HttpResponse response) {
          self->send_response(std::move(response));
        });
  }

  bool is_closed_by_client() {
    pollfd descriptor{.fd = stream_.socket().native_handle(),
                      .events = POLLRDHUP};
    return !stream_.socket().is_open() ||
           poll(&descriptor, 1, /*timeout=*/0) > 0;
  }

  void handle_error(const error_code& error) {
    if (error == http::error::header_limit) {
      return send_response(
          create_too_large_response("header", kMaxHeaderBytes, 431));
    }
    const error_code closed = http::error::end_of_stream;
    if (error.category() == closed.category() && error != closed) {
      send_response(create_error_response(
          absl::InvalidArgumentError("malformed HTTP: " + error.message())));
    }
  }

  void send_response(HttpResponse response) {
    if (group_->dispatcher == nullptr) return;
    if (!reserve_body(get_quotas().response_bytes, response.body)) {
      response = create_overload_response(
          "response", get_quotas().response_bytes.get_limit());
    }
    // After consecutive 503s Telegraf waits up to 60 s, which outlasts its
    // hold. After 500 it retries at its next flush.
    if (response.status == 503 &&
        parser_->get()[http::field::user_agent].starts_with("Telegraf/")) {
      response.status = 500;
    }
    // An EventSource gives up after any error status, but reconnects after an
    // empty stream.
    const std::string_view accepted_type = parser_->get()[http::field::accept];
    if (response.status == 503 && parser_->get().method() == http::verb::get &&
        accepted_type.starts_with(kEventStreamType)) {
      response = {.content_type = kEventStreamType, .body = "retry: 500\n\n"};
    }
    has_zstd_chunks_ = response.content_type == "application/zstd";
    is_end_marker_due_ =
        response.chunk_source && has_end_marker_parameter(accepted_type);
    if (is_end_marker_due_) response.content_type += kEndMarkerParameter;
    // Otherwise the end of the connection ends a streamed body; RFC 9112, 6.1.
    allows_chunks_ = parser_->get().version() >= 11;
    is_keep_alive_ = (allows_chunks_ || !response.chunk_source) &&
                     !usage_.is_over_limit && parser_->is_done() &&
                     parser_->keep_alive();
    std::string header =
        serialize_header(response, is_keep_alive_, allows_chunks_);
    const bool omits_body = parser_->get().method() == http::verb::head;
    parser_.reset();
    if (omits_body || !response.chunk_source) {
      return write_text(std::move(header),
                        omits_body ? "" : std::move(response.body),
                        &Connection::finish_response);
    }
    chunk_source_ = std::move(response.chunk_source);
    set_reset_on_close(true);
    if (response.body.empty()) {
      return write_text(std::move(header), {}, &Connection::request_chunk);
    }
    write_chunk(std::move(header), std::move(response.body));
  }

  // Without chunks, only a reset shows that a body is incomplete. The kernel
  // sends it even if this process is killed.
  void set_reset_on_close(bool is_enabled) {
    if (allows_chunks_) return;
    error_code ignored;
    stream_.socket().set_option(tcp::socket::linger(is_enabled, 0), ignored);
  }

  void request_chunk() {
    // A follower would keep that of its first chunk for hours.
    reservation_.reset();
    chunk_source_(
        [self = shared_from_this()](absl::StatusOr<std::string> chunk) {
          if (chunk.ok() && chunk->empty()) return self->end_chunks();
          if (chunk.ok()) return self->write_chunk({}, *std::move(chunk));
          spdlog::warn("aborted a streamed response: {}",
                       chunk.status().ToString());
          // Ends JSON Lines with the cause, for clients that show a partial
          // body.
          std::string line = create_error_response(chunk.status()).body;
          if (self->has_zstd_chunks_) line = compress_bytes(line);
          self->is_keep_alive_ = false;
          self->write_chunk({}, std::move(line), &Connection::abort_response);
        });
  }

  void end_chunks() {
    if (std::exchange(is_end_marker_due_, false)) {
      std::string marker(kEndMarker);
      if (has_zstd_chunks_) marker = compress_bytes(marker);
      return write_chunk({}, std::move(marker), &Connection::end_chunks);
    }
    write_chunk({}, {}, &Connection::finish_chunks);
  }

  void finish_chunks() {
    set_reset_on_close(false);
    finish_response();
  }

  // Without a further operation, this connection is destroyed and reset.
  void abort_response() {
    if (allows_chunks_) finish_response();
  }

  void write_chunk(std::string prefix, std::string chunk,
                   Step next = &Connection::request_chunk) {
    if (allows_chunks_) {
      prefix += fmt::format("{:x}\r\n", chunk.size());
      chunk += "\r\n";
    }
    write_text(std::move(prefix), std::move(chunk), next);
  }

  void write_text(std::string prefix, std::string text, Step next) {
    output_ = {std::move(prefix), std::move(text)};
    start_operation(kTransferTimeout, [this, next](auto& stream) {
      asio::async_write(
          stream,
          std::array{asio::buffer(output_[0]), asio::buffer(output_[1])},
          continue_with(next));
    });
  }

  void finish_response() {
    chunk_source_ = nullptr;
    reservation_.reset();
    for (std::string& text : output_) std::string().swap(text);
    if (is_keep_alive_) return read_header();
    error_code ignored;
    stream_.socket().shutdown(tcp::socket::shutdown_send, ignored);
    set_timeout(kLingerTimeout);
    discard_input();
  }

  void discard_input() {
    buffer_.clear();
    stream_.async_read_some(buffer_.prepare(kReadBufferBytes),
                            continue_with(&Connection::discard_input));
  }

  std::shared_ptr<ConnectionGroup> group_;
  beast::tcp_stream stream_;
  // Not beast::ssl_stream, which writes nothing if an empty buffer precedes a
  // large one.
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_stream_;
  // The limit bounds chunk extensions and trailers, which Beast does not.
  beast::flat_buffer buffer_{4 * kMaxHeaderBytes};
  SocketUsage usage_;

  std::optional<http::request_parser<http::string_body>> parser_;
  HttpRequest request_;
  RequestPolicy policy_;
  // Of a body that no handler reads: a refused one, or that of a GET request.
  std::size_t discarded_bytes_ = 0;
  bool is_body_refused_ = false;
  // For the body of the request, and then for that of the response.
  Quota::Reservation reservation_;

  bool is_keep_alive_ = false;
  bool allows_chunks_ = false;
  ChunkSource chunk_source_;
  bool has_zstd_chunks_ = false;
  bool is_end_marker_due_ = false;
  std::array<std::string, 2> output_;
};

}  // namespace

bool ConnectionGroup::evict_socket(
    absl::FunctionRef<bool(const SocketUsage&)> is_candidate) {
  const auto evicted =
      std::ranges::min_element(sockets, {}, [&](const auto& entry) {
        const SocketUsage& usage = *entry.second;
        return std::tuple(!is_candidate(usage), usage.request_class,
                          usage.use_number);
      });
  if (evicted == sockets.end() || !is_candidate(*evicted->second)) return false;
  error_code ignored;
  evicted->first->close(ignored);
  sockets.erase(evicted);
  return true;
}

void serve_connection(tcp::socket socket,
                      std::shared_ptr<ConnectionGroup> group,
                      std::string_view handshake_input) {
  if (group->sockets.size() >=
      kMaxConnectionCount + kMaxRefusingConnectionCount) {
    group->evict_socket(
        [](const SocketUsage& usage) { return usage.is_over_limit; });
  }
  std::make_shared<Connection>(std::move(socket), std::move(group))
      ->start_session(handshake_input);
}

}  // namespace twinwarp
