#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <cstddef>
#include <memory>

#include "absl/container/flat_hash_set.h"
#include "flow/quota.h"
#include "http/http_server.h"
#include "http/limits.h"

namespace boost::asio::ssl {
class context;
}  // namespace boost::asio::ssl

namespace twinwarp {

class HandshakePacer;

// What the connections of one HttpServer share.
struct ConnectionGroup {
  // Null after the server's destruction.
  RequestDispatcher* dispatcher = nullptr;
  // Null for plain HTTP.
  std::shared_ptr<boost::asio::ssl::context> tls_context;
  HandshakePacer* handshake_pacer = nullptr;
  absl::flat_hash_set<boost::asio::ip::tcp::socket*> sockets;
  Quota request_bytes{kMaxBufferedBodyBytes};
  Quota response_bytes{kMaxBufferedResponseBytes};
};

// Serves requests on `socket` until it closes.
void serve_connection(boost::asio::ip::tcp::socket socket,
                      std::shared_ptr<ConnectionGroup> group);

}  // namespace twinwarp
