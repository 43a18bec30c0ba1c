#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.h"
#include "transport/disk_owners.h"

namespace twinwarp {

using NodeIndex = std::uint32_t;

// Lanes are independent streams, so that a large transfer cannot delay a commit
// round.
enum class Lane : std::uint8_t { kLive, kBulk, kScenario };
inline constexpr std::size_t kLaneCount = 3;

// Receives from a Network, on the protocol thread and never within a call of
// the Network.
class NetworkHandler {
 public:
  virtual ~NetworkHandler() = default;

  virtual void handle_message(NodeIndex sender, Lane lane,
                              std::string_view message) = 0;

  // Messages already sent to `peer` on `lane` may have been lost: a connection
  // was refused, was reset, timed out or overflowed its queue.
  virtual void handle_link_failure(NodeIndex peer, Lane lane) = 0;
};

// Messages between nodes, including from a node to itself. Within one peer and
// lane they arrive in order and at most once, and are lost or overtaken only
// around a link failure or reset_link. Connections open on demand. No message
// arrives from a machine that get_disk_owners() shows to be a former one.
class Network {
 public:
  virtual ~Network() = default;

  // Never blocks.
  virtual void send_message(NodeIndex receiver, Lane lane,
                            std::string message) = 0;

  // Sets the "host:port" of a node that was added or has moved.
  virtual void set_address(NodeIndex peer, const std::string& address) = 0;

  // Closes the connections with `peer` and drops their queues, without calling
  // handle_link_failure here. The peer may see a link failure.
  virtual void reset_link(NodeIndex peer) = 0;

  // Repeats the connection attempts that `peer` has not answered at all,
  // without waiting for TCP's backoff. Loses no message.
  virtual void retry_connections(NodeIndex /*peer*/) {}

  virtual std::size_t get_queued_bytes(NodeIndex peer, Lane lane) const = 0;

  // No open connection fails for a shorter silence of its peer than `timeout`.
  virtual void set_min_acknowledgement_timeout(Duration /*timeout*/) {}

  DiskOwners& get_disk_owners() { return disk_owners_; }

 private:
  DiskOwners disk_owners_;
};

}  // namespace twinwarp
