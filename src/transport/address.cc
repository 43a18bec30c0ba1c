#include "transport/address.h"

#include <fmt/format.h>

#include <boost/asio/ip/address.hpp>
#include <charconv>

namespace twinwarp {

absl::StatusOr<HostPort> parse_host_port(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  HostPort address{.host = std::string(host)};
  const char* const end = text.data() + text.size();
  if (colon == std::string_view::npos || host.empty() ||
      host.find_first_of(has_brackets ? " /," : " /,:") != host.npos ||
      std::from_chars(text.data() + colon + 1, end, address.port).ptr != end ||
      address.port == 0) {
    return absl::InvalidArgumentError(fmt::format(
        "\"{}\" must be host:port, with a port from 1 to 65535", text));
  }
  return address;
}

std::string format_host_port(const HostPort& address) {
  return address.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", address.host, address.port)
             : fmt::format("[{}]:{}", address.host, address.port);
}

bool is_loopback_host(const std::string& host) {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  return error ? host == "localhost" : address.is_loopback();
}

}  // namespace twinwarp
