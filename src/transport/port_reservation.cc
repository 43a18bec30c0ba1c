#include "transport/port_reservation.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <fstream>
#include <random>
#include <system_error>

namespace twinwarp {

absl::StatusOr<PortReservation> PortReservation::bind_port(std::uint16_t port,
                                                           bool is_exclusive) {
  PortReservation reservation;
  reservation.port_ = port;
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  reservation.socket_ = FileDescriptor(descriptor);
  const auto allow_reuse = [&] {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  };
  // Linux lets two sockets that do not listen share a port if both have
  // SO_REUSEADDR at the time of the second bind.
  if (!is_exclusive) allow_reuse();
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(port),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address),
           sizeof(address)) != 0) {
    return absl::UnavailableError(
        fmt::format("cannot bind 127.0.0.1:{}: {}", port,
                    std::generic_category().message(errno)));
  }
  allow_reuse();
  return reservation;
}

absl::StatusOr<PortReservation> PortReservation::reserve_free_port() {
  constexpr int kAttemptCount = 10000;
  // Services conventionally use the lower ports, and browsers block 10080.
  constexpr int kLowestPort = 10100;
  int ephemeral_first = 0;
  int ephemeral_last = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> ephemeral_first >>
      ephemeral_last;
  std::random_device random;
  absl::StatusOr<PortReservation> result;
  for (int attempt = 0; attempt < kAttemptCount && !result.ok(); ++attempt) {
    const int port = std::uniform_int_distribution(kLowestPort, 65535)(random);
    // The ephemeral range may cover all candidates.
    if (port < ephemeral_first || port > ephemeral_last ||
        attempt > kAttemptCount / 2) {
      result = bind_port(port, /*is_exclusive=*/true);
    }
  }
  return result;
}

// Not exclusive, because the previous listener leaves sockets in TIME_WAIT.
absl::StatusOr<PortReservation> PortReservation::reserve_port(
    std::uint16_t port) {
  return bind_port(port, /*is_exclusive=*/false);
}

}  // namespace twinwarp
