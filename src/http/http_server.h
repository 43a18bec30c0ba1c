#pragma once

#include <boost/asio/io_context.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <variant>

#include "http/http.h"

namespace twinwarp {

// Each class has its own quotas for bodies. At the limit of connections, a
// request displaces a connection of a lower class.
enum class RequestClass : std::uint8_t { kPublic, kAuthorized, kIngest };
inline constexpr std::size_t kRequestClassCount = 3;

struct RequestPolicy {
  std::size_t max_body_bytes = 0;
  RequestClass request_class = RequestClass::kAuthorized;
};

// Receives the requests of an HttpServer.
class RequestDispatcher {
 public:
  virtual ~RequestDispatcher() = default;

  // Decides from the header alone. A response refuses the request.
  virtual std::variant<RequestPolicy, HttpResponse> validate_headers(
      HttpRequest& request) = 0;

  // The body of the validated `request` exceeds its max_body_bytes.
  virtual void record_size_refusal(HttpRequest& /*request*/) {}

  // The server has no memory for the body of the validated `request`.
  // `body_fragment` is its start. If this returns false, the server discards
  // the body, and calls it again with the end before it answers.
  virtual bool record_overload_refusal(const HttpRequest& /*request*/,
                                       std::string_view /*body_fragment*/) {
    return true;
  }

  // `deliver` must be called once.
  virtual void dispatch_request(HttpRequest& request,
                                std::function<void(HttpResponse)> deliver) = 0;
};

// HTTP/1.1 with keep-alive, optional TLS and the limits of limits.h, on the one
// thread that runs `io_context`. Destruction closes all connections.
class HttpServer {
 public:
  HttpServer(boost::asio::io_context& io_context,
             RequestDispatcher& dispatcher);
  ~HttpServer();

  // Loads PEM files. Call before start_listening.
  absl::Status enable_tls(const std::string& certificate_file,
                          const std::string& private_key_file);

  absl::Status start_listening(const std::string& host, std::uint16_t port,
                               bool requires_loopback);

  // Reduces each quota for bodies to at most `max_bytes`.
  void limit_body_quotas(std::size_t max_bytes);

  std::uint16_t get_port() const;
  std::size_t get_connection_count() const;
  // Of the bodies of the requests and responses in progress.
  std::size_t get_body_bytes() const;

 private:
  class Listener;
  std::shared_ptr<Listener> listener_;
};

}  // namespace twinwarp
