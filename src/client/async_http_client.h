#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/http_client.h"

namespace twinwarp {

struct ClientRequest {
  std::string method = "GET";
  // A path and query string.
  std::string target;
  std::string body;
  std::string content_type = "application/json";
  std::vector<std::pair<std::string, std::string>> headers;
  // If set, receives a 2xx body piece by piece instead of ClientResponse::body.
  std::function<absl::Status(std::string_view piece)> consume_body;
  // The route accepts `body` with Content-Encoding zstd.
  bool allows_compression = false;
};

// One keep-alive HTTP(S) connection, opened on demand, with at most one request
// in progress. Use it only on the thread that runs `io_context`. Errors are as
// for HttpClient.
class AsyncHttpClient {
 public:
  AsyncHttpClient(boost::asio::io_context& io_context, ClientOptions options);
  // Cancels the request in progress.
  ~AsyncHttpClient();

  // `done` never runs within this call, and may send the next request.
  void send_request(ClientRequest request, Callback<ClientResponse> done);

  // Closes the connection. The pending callback, if any, never runs.
  void cancel_request();

 private:
  class Connection;

  boost::asio::io_context& io_context_;
  ClientOptions options_;
  std::shared_ptr<Connection> connection_;
};

}  // namespace twinwarp
