#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/context.hpp>
#include <cstdint>
#include <optional>

#include "transport/successor_tracker.h"
#include "transport/tcp_network.h"

namespace twinwarp {

// Ends the refusal of a peer with another version, in every release.
inline constexpr std::string_view kSameReleaseRule =
    "all nodes must run the same release";

// The state that all links and connections of one TcpNetwork share.
struct LinkContext {
  boost::asio::io_context& io_context;
  const TcpNetworkOptions options;
  DiskOwners& disk_owners;
  SuccessorTracker successors{disk_owners, options.get_successor_time};
  std::optional<boost::asio::ssl::context> tls_context;
  NetworkHandler* handler = nullptr;
  std::size_t queued_byte_total = 0;
  Duration min_acknowledgement_timeout = 0;
  // As in pb::LinkHello.
  std::uint64_t session = 0;
  std::uint64_t next_sequence = 1;
};

}  // namespace twinwarp
