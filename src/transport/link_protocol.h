#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/context.hpp>
#include <cstdint>
#include <optional>
#include <string_view>

#include "transport/tcp_network.h"

// What the two ends of a link share. The sender opens the connection and sends
// a pb::LinkHello; each later frame starts with one of the tags below.
namespace twinwarp {

// From the sender: a message, or a request to confirm that all have arrived.
inline constexpr std::string_view kMessageTag = "M";
inline constexpr std::string_view kCloseTag = "C";
// From the receiver: the hello is accepted; it is refused, for the cause that
// follows; or kCloseTag in reply to kCloseTag.
inline constexpr std::string_view kWelcomeTag = "W";
inline constexpr std::string_view kRefusalTag = "R";

// The state that all links of one TcpNetwork share.
struct LinkContext {
  boost::asio::ssl::context* get_tls_context() {
    return tls_context ? &*tls_context : nullptr;
  }

  boost::asio::io_context& io_context;
  const TcpNetworkOptions options;
  std::optional<boost::asio::ssl::context> tls_context;
  NetworkHandler* handler = nullptr;
  std::size_t queued_byte_total = 0;
  std::uint64_t session = 0;
  std::uint64_t next_sequence = 1;
};

}  // namespace twinwarp
