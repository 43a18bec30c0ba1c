#include "client/async_http_client.h"

#include <fmt/format.h>
#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/url/parse.hpp>
#include <charconv>
#include <chrono>
#include <filesystem>
#include <limits>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/compression.h"
#include "transport/host_resolver.h"

namespace twinwarp {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using beast::error_code;

// Beast reads no more at once than the buffer's capacity.
constexpr std::size_t kReadBufferBytes = 64 << 10;

struct Endpoint {
  bool uses_tls = false;
  std::string host;
  std::uint16_t port = 0;
  std::string authority;
};

absl::StatusOr<Endpoint> parse_endpoint(const std::string& text) {
  const auto url = boost::urls::parse_uri(text);
  // Boost.URL's port_number wraps around above 65535.
  if (!url || (url->scheme() != "http" && url->scheme() != "https") ||
      url->host().empty() || url->encoded_path().size() > 1 ||
      (!url->port().empty() &&
       !parse_host_port("host:" + std::string(url->port())).ok())) {
    return absl::InvalidArgumentError(fmt::format(
        "url=\"{}\" must be http://HOST:PORT or https://HOST:PORT", text));
  }
  Endpoint endpoint{.uses_tls = url->scheme() == "https",
                    .host = url->host_address(),
                    .port = url->port_number(),
                    .authority = std::string(url->encoded_host_and_port())};
  if (endpoint.port == 0) endpoint.port = endpoint.uses_tls ? 443 : 80;
  return endpoint;
}

using SharedTlsContext = std::shared_ptr<asio::ssl::context>;

absl::StatusOr<SharedTlsContext> create_tls_context(
    const std::string& ca_file) {
  auto context =
      std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  // Some systems prefer P-384, with which a handshake takes a node 6 ms.
  SSL_CTX_set1_groups_list(context->native_handle(),
                           "X25519:P-256:P-384:P-521");
  error_code error;
  if (ca_file.empty()) {
    context->set_default_verify_paths(error);
  } else {
    context->load_verify_file(ca_file, error);
    // The authority may be an intermediate one.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context->native_handle()),
                                X509_V_FLAG_PARTIAL_CHAIN);
  }
  if (!error) return context;
  return absl::InvalidArgumentError(
      fmt::format("cannot load ca_file=\"{}\": {}", ca_file, error.message()));
}

// A failover opens many connections at once. Those of one thread share a
// context, until `ca_file` changes.
absl::StatusOr<SharedTlsContext> share_tls_context(const std::string& ca_file) {
  thread_local std::pair<std::string, std::filesystem::file_time_type> last_key;
  thread_local std::weak_ptr<asio::ssl::context> last_context;
  std::error_code ignored;
  const std::pair key(ca_file,
                      std::filesystem::last_write_time(ca_file, ignored));
  if (auto context = last_context.lock(); context && key == last_key)
    return context;
  TWINWARP_ASSIGN_OR_RETURN(auto context, create_tls_context(ca_file));
  last_key = key;
  last_context = context;
  return context;
}

}  // namespace

class AsyncHttpClient::Connection
    : public std::enable_shared_from_this<Connection> {
 public:
  Connection(asio::io_context& io_context, ClientOptions options)
      : options_(std::move(options)),
        resolver_(io_context),
        stream_(io_context) {
    buffer_.reserve(kReadBufferBytes);
  }

  // An idle connection is readable only if the server has closed it.
  bool is_reusable() {
    pollfd descriptor{.fd = stream_.socket().native_handle(), .events = POLLIN};
    return stream_.socket().is_open() && ::poll(&descriptor, 1, 0) == 0;
  }

  void send_request(ClientRequest request, Callback<ClientResponse> done) {
    TWINWARP_CHECK(!done_);
    done_ = std::move(done);
    consume_body_ = std::move(request.consume_body);
    const bool is_connected = stream_.socket().is_open();
    if (const absl::Status status = is_connected ? absl::Status() : configure();
        !status.ok()) {
      return asio::post(stream_.get_executor(),
                        [self = shared_from_this(), status] {
                          if (self->done_) self->fail_request(status);
                        });
    }
    prepare_request(std::move(request));
    if (is_connected) return write_request();
    resolver_.resolve_address(
        {endpoint_.host, endpoint_.port}, options_.timeout,
        std::bind_front(&Connection::connect_socket, shared_from_this()));
  }

  void cancel_request() {
    done_ = nullptr;
    resolver_.cancel_resolution();
    stream_.close();
  }

 private:
  // Returns a completion handler that calls `next` after a success.
  template <typename... Results>
  struct Continuation {
    template <typename... Arguments>
    void operator()(const error_code& error, Arguments&&... arguments) const {
      if (!self->done_) return;
      if (error) return self->handle_error(error);
      if constexpr (sizeof...(Results) == 0) {
        ((*self).*next)();
      } else {
        ((*self).*next)(std::forward<Arguments>(arguments)...);
      }
    }

    std::shared_ptr<Connection> self;
    void (Connection::*next)(Results...);
  };

  template <typename... Results>
  Continuation<Results...> continue_with(void (Connection::*next)(Results...)) {
    return {shared_from_this(), next};
  }

  // Restarts the timeout and calls `operation` with the outermost stream.
  template <typename Operation>
  void start_operation(Operation operation) {
    stream_.expires_after(std::chrono::nanoseconds(options_.timeout));
    if (tls_stream_) return operation(*tls_stream_);
    operation(stream_);
  }

  absl::Status configure() {
    TWINWARP_ASSIGN_OR_RETURN(endpoint_, parse_endpoint(options_.url));
    if (options_.token.find_first_of("\r\n") != std::string::npos) {
      return absl::InvalidArgumentError("token must not contain a line break");
    }
    if (!endpoint_.uses_tls) return absl::OkStatus();
    TWINWARP_ASSIGN_OR_RETURN(tls_context_,
                              share_tls_context(options_.ca_file));
    tls_stream_.emplace(stream_, *tls_context_);
    tls_stream_->set_verify_mode(asio::ssl::verify_peer);
    tls_stream_->set_verify_callback(
        asio::ssl::host_name_verification(endpoint_.host));
    return absl::OkStatus();
  }

  void prepare_request(ClientRequest request) {
    request_ = {};
    request_.method_string(request.method);
    request_.target(request.target);
    request_.set(http::field::host, endpoint_.authority);
    if (request.method == "GET")
      request_.set(http::field::accept_encoding, "zstd");
    if (!options_.token.empty()) {
      request_.set(http::field::authorization, "Bearer " + options_.token);
    }
    if (!request.body.empty()) {
      request_.set(http::field::content_type, request.content_type);
    }
    for (const auto& [name, value] : request.headers) request_.set(name, value);
    request_.body() = std::move(request.body);
    request_.prepare_payload();
    parser_.emplace();
    parser_->body_limit(std::numeric_limits<std::uint64_t>::max());
    // An eager parser reads on after a whole chunk instead of returning it.
    parser_->eager(!consume_body_);
  }

  void connect_socket(const absl::StatusOr<TcpEndpoints>& addresses) {
    if (!addresses.ok()) return fail_request(addresses.status());
    stream_.expires_after(std::chrono::nanoseconds(options_.timeout));
    stream_.async_connect(*addresses,
                          continue_with(&Connection::start_session));
  }

  void start_session() {
    error_code ignored;
    stream_.socket().set_option(tcp::no_delay(true), ignored);
    if (!tls_stream_) return write_request();
    tls_stream_->async_handshake(asio::ssl::stream_base::client,
                                 continue_with(&Connection::write_request));
  }

  void write_request() {
    start_operation([this](auto& stream) {
      http::async_write(stream, request_,
                        continue_with(&Connection::read_response));
    });
  }

  void read_response() {
    start_operation([this](auto& stream) {
      http::async_read_some(stream, buffer_, *parser_,
                            continue_with(&Connection::handle_response_part));
    });
  }

  void handle_response_part() {
    auto& response = parser_->get();
    const bool is_compressed =
        response[http::field::content_encoding] == "zstd";
    if (is_compressed && parser_->is_done()) {
      absl::StatusOr<std::string> body = decompress_bytes(response.body());
      if (!body.ok()) return fail_request(body.status());
      response.body() = *std::move(body);
    }
    if (consume_body_ && response.result_int() / 100 == 2) {
      // An empty piece tells the consumer that the transfer makes progress.
      const bool is_readable = !is_compressed || parser_->is_done();
      const absl::Status status =
          consume_body_(is_readable ? std::exchange(response.body(), {}) : "");
      if (!status.ok()) return fail_request(status);
    }
    if (!parser_->is_done()) return read_response();
    if (!response.keep_alive()) stream_.close();
    const std::string_view retry_after = response[http::field::retry_after];
    std::uint16_t retry_seconds = 0;
    std::from_chars(retry_after.begin(), retry_after.end(), retry_seconds);
    const std::string_view epoch_text = response["Twinwarp-Epoch"];
    std::uint64_t epoch = 0;
    std::from_chars(epoch_text.begin(), epoch_text.end(), epoch);
    std::exchange(done_, nullptr)(
        ClientResponse{.status = static_cast<int>(response.result_int()),
                       .body = std::move(response.body()),
                       .retry_after = retry_seconds * kSecond,
                       .epoch = epoch,
                       .is_saturated = response["Twinwarp-Saturated"] == "true",
                       .content_type = response[http::field::content_type]});
  }

  void handle_error(const error_code& error) {
    const bool is_untrusted =
        error.category() == asio::error::get_ssl_category() &&
        ERR_GET_REASON(error.value()) == SSL_R_CERTIFICATE_VERIFY_FAILED;
    if (is_untrusted) {
      return fail_request(absl::InvalidArgumentError(
          fmt::format("the certificate of {} is not valid for host=\"{}\" and "
                      "ca_file=\"{}\"",
                      options_.url, endpoint_.host, options_.ca_file)));
    }
    fail_request(absl::UnavailableError(fmt::format(
        "request to {} failed: {}", options_.url, error.message())));
  }

  void fail_request(const absl::Status& status) {
    stream_.close();
    std::exchange(done_, nullptr)(status);
  }

  ClientOptions options_;
  Endpoint endpoint_;
  HostResolver resolver_;
  beast::tcp_stream stream_;
  SharedTlsContext tls_context_;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls_stream_;
  beast::flat_buffer buffer_;
  http::request<http::string_body> request_;
  std::optional<http::response_parser<http::string_body>> parser_;
  std::function<absl::Status(std::string_view)> consume_body_;
  // Empty while no request is in progress.
  Callback<ClientResponse> done_;
};

AsyncHttpClient::AsyncHttpClient(asio::io_context& io_context,
                                 ClientOptions options)
    : io_context_(io_context), options_(std::move(options)) {}

AsyncHttpClient::~AsyncHttpClient() { cancel_request(); }

void AsyncHttpClient::send_request(ClientRequest request,
                                   Callback<ClientResponse> done) {
  if (!connection_ || !connection_->is_reusable()) {
    connection_ = std::make_shared<Connection>(io_context_, options_);
  }
  connection_->send_request(std::move(request), std::move(done));
}

void AsyncHttpClient::cancel_request() {
  if (connection_) std::exchange(connection_, nullptr)->cancel_request();
}

}  // namespace twinwarp
