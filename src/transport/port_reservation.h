#pragma once

#include <cstdint>

#include "base/files.h"
#include "base/status.h"

namespace twinwarp {

// Holds a TCP port on 127.0.0.1 for a listener that is about to start. While it
// exists, reserve_free_port skips the port in every process, but a listener
// with SO_REUSEADDR can bind it.
class PortReservation {
 public:
  // Picks a port outside the ephemeral range, so that no outgoing connection
  // takes it while its listener restarts.
  static absl::StatusOr<PortReservation> reserve_free_port();

  // Fails if another socket listens on `port`.
  static absl::StatusOr<PortReservation> reserve_port(std::uint16_t port);

  std::uint16_t get_port() const { return port_; }

 private:
  static absl::StatusOr<PortReservation> bind_port(std::uint16_t port,
                                                   bool is_exclusive);

  std::uint16_t port_ = 0;
  FileDescriptor socket_;
};

}  // namespace twinwarp
