#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinwarp {

struct HostPort {
  bool operator==(const HostPort&) const = default;

  // A name or an IP address, without brackets.
  std::string host;
  std::uint16_t port = 0;
};

// Parses "host:port" or "[IPv6 address]:port".
absl::StatusOr<HostPort> parse_host_port(std::string_view text);

std::string format_host_port(const HostPort& address);

// Returns whether `host` is "localhost" or a loopback IP address.
bool is_loopback_host(const std::string& host);

}  // namespace twinwarp
