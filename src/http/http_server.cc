#include "http/http_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/endian/conversion.hpp>
#include <chrono>
#include <optional>
#include <utility>

#include "http/handshake_queue.h"
#include "http/http_connection.h"
#include "http/limits.h"

namespace twinwarp {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::chrono::milliseconds kAcceptRetryDelay(100);
// Bounds the work for clients that reconnect as soon as they are displaced.
constexpr std::chrono::milliseconds kFullQueueAcceptDelay(1);

// Some systems' clients begin with a P-384 key, which takes the server eight
// times as long. OpenSSL asks for another only if it lacks the client's group.
int prefer_x25519(SSL* connection, int* /*alert*/, void* /*argument*/) {
  constexpr unsigned kX25519GroupId = 29;
  const unsigned char* groups = nullptr;
  std::size_t size = 0;
  if (SSL_client_hello_get0_ext(connection, TLSEXT_TYPE_supported_groups,
                                &groups, &size) == 0) {
    return SSL_CLIENT_HELLO_SUCCESS;
  }
  // A length of two bytes precedes the ids.
  for (std::size_t offset = 2; offset + 2 <= size; offset += 2) {
    if (boost::endian::load_big_u16(groups + offset) == kX25519GroupId) {
      SSL_set1_groups_list(connection, "X25519:P-256");
      break;
    }
  }
  return SSL_CLIENT_HELLO_SUCCESS;
}

}  // namespace

class HttpServer::Listener : public std::enable_shared_from_this<Listener> {
 public:
  explicit Listener(asio::io_context& io_context)
      : acceptor(io_context), retry_timer_(io_context) {}

  void accept_connection() {
    acceptor.async_accept([self = shared_from_this()](const error_code& error,
                                                      tcp::socket socket) {
      if (!self->acceptor.is_open()) return;
      if (!error) return self->add_socket(std::move(socket));
      spdlog::warn("cannot accept an HTTP connection: {}", error.message());
      self->accept_after_delay(kAcceptRetryDelay);
    });
  }

  void close_sockets() {
    group->dispatcher = nullptr;
    error_code ignored;
    acceptor.close(ignored);
    retry_timer_.cancel();
    handshake_queue.reset();
    for (const auto& [socket, usage] : group->sockets) socket->close(ignored);
  }

  tcp::acceptor acceptor;
  std::shared_ptr<ConnectionGroup> group = std::make_shared<ConnectionGroup>();
  // Only with TLS.
  std::optional<HandshakeQueue> handshake_queue;

 private:
  void add_socket(tcp::socket socket) {
    if (!handshake_queue) {
      serve_connection(std::move(socket), group);
      return accept_connection();
    }
    handshake_queue->add_socket(std::move(socket));
    if (!handshake_queue->is_full()) return accept_connection();
    accept_after_delay(kFullQueueAcceptDelay);
  }

  void accept_after_delay(std::chrono::milliseconds delay) {
    retry_timer_.expires_after(delay);
    retry_timer_.async_wait(
        [self = shared_from_this()](const error_code& error) {
          if (!error && self->acceptor.is_open()) self->accept_connection();
        });
  }

  asio::steady_timer retry_timer_;
};

HttpServer::HttpServer(asio::io_context& io_context,
                       RequestDispatcher& dispatcher)
    : listener_(std::make_shared<Listener>(io_context)) {
  listener_->group->dispatcher = &dispatcher;
  listener_->group->handshake_pacer =
      &asio::use_service<HandshakePacer>(io_context);
}

HttpServer::~HttpServer() { listener_->close_sockets(); }

absl::Status HttpServer::enable_tls(const std::string& certificate_file,
                                    const std::string& private_key_file) {
  using asio::ssl::context;
  try {
    auto tls_context = std::make_shared<context>(context::tls_server);
    tls_context->set_options(context::no_tlsv1 | context::no_tlsv1_1);
    // A ticket would make an idle connection readable, which clients take as
    // the sign that the server has closed it.
    SSL_CTX_set_num_tickets(tls_context->native_handle(), 0);
    SSL_CTX_set_client_hello_cb(tls_context->native_handle(), prefer_x25519,
                                nullptr);
    tls_context->use_certificate_chain_file(certificate_file);
    tls_context->use_private_key_file(private_key_file, context::pem);
    listener_->group->tls_context = std::move(tls_context);
    listener_->handshake_queue.emplace(
        *listener_->group->handshake_pacer, kMaxWaitingHandshakeCount,
        [group = listener_->group](tcp::socket socket, std::string_view input) {
          serve_connection(std::move(socket), group, input);
        });
    return absl::OkStatus();
  } catch (const boost::system::system_error& error) {
    return absl::InvalidArgumentError(fmt::format(
        "cannot load certificate_file=\"{}\" and private_key_file=\"{}\": {}",
        certificate_file, private_key_file, error.what()));
  }
}

absl::Status HttpServer::start_listening(const std::string& host,
                                         std::uint16_t port,
                                         bool requires_loopback) {
  try {
    tcp::resolver resolver(listener_->acceptor.get_executor());
    const tcp::endpoint endpoint =
        *resolver.resolve(host, std::to_string(port), tcp::resolver::passive)
             .begin();
    if (requires_loopback && !endpoint.address().is_loopback()) {
      return absl::InvalidArgumentError(fmt::format(
          "host=\"{}\" is not a loopback address, so tokens are required",
          host));
    }
    listener_->acceptor = tcp::acceptor(resolver.get_executor(), endpoint);
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(
        fmt::format("cannot listen for HTTP on host=\"{}\" port={}: {}", host,
                    port, error.code().message()));
  }
  listener_->accept_connection();
  return absl::OkStatus();
}

std::uint16_t HttpServer::get_port() const {
  return listener_->acceptor.local_endpoint().port();
}

void HttpServer::limit_body_quotas(std::size_t max_bytes) {
  for (BodyQuotas& quotas : listener_->group->quotas) {
    quotas.request_bytes.reduce_limit(max_bytes);
    quotas.response_bytes.reduce_limit(max_bytes);
  }
}

std::size_t HttpServer::get_body_bytes() const {
  std::size_t bytes = 0;
  for (const BodyQuotas& quotas : listener_->group->quotas) {
    bytes += quotas.request_bytes.get_used_amount() +
             quotas.response_bytes.get_used_amount();
  }
  return bytes;
}

std::size_t HttpServer::get_connection_count() const {
  const auto& queue = listener_->handshake_queue;
  return listener_->group->sockets.size() +
         (queue ? queue->get_socket_count() : 0);
}

}  // namespace twinwarp
