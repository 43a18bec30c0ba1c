#pragma once

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "flow/quota.h"
#include "http/http_server.h"
#include "http/limits.h"

namespace boost::asio::ssl {
class context;
}  // namespace boost::asio::ssl

namespace twinwarp {

class HandshakePacer;

struct SocketUsage {
  // The highest of its requests.
  RequestClass request_class = RequestClass::kPublic;
  // Orders the sockets by their last request.
  std::uint64_t use_number = 0;
  // It was accepted beyond kMaxConnectionCount, and has displaced no other.
  bool is_over_limit = false;
};

struct BodyQuotas {
  Quota request_bytes{kMaxBufferedBodyBytes};
  Quota response_bytes{kMaxBufferedResponseBytes};
};

// What the connections of one HttpServer share.
struct ConnectionGroup {
  // Closes the least recently used of the candidates of the lowest class.
  // Returns whether there was a candidate.
  bool evict_socket(absl::FunctionRef<bool(const SocketUsage&)> is_candidate);

  // Null after the server's destruction.
  RequestDispatcher* dispatcher = nullptr;
  // Null for plain HTTP.
  std::shared_ptr<boost::asio::ssl::context> tls_context;
  HandshakePacer* handshake_pacer = nullptr;
  absl::flat_hash_map<boost::asio::ip::tcp::socket*, const SocketUsage*>
      sockets;
  std::uint64_t last_use_number = 0;
  std::array<BodyQuotas, kRequestClassCount> quotas;
};

// Serves requests on `socket` until it closes. With TLS, `handshake_input` has
// what was read from it already.
void serve_connection(boost::asio::ip::tcp::socket socket,
                      std::shared_ptr<ConnectionGroup> group,
                      std::string_view handshake_input = {});

}  // namespace twinwarp
