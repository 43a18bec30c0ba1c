#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/time.h"

namespace twinwarp {

struct ClientOptions {
  // "http://host:port" or "https://host:port".
  std::string url;
  // A bearer token; empty for a loopback cluster.
  std::string token;
  // PEM certificates to trust; if empty, those of the system.
  std::string ca_file;
  // For connecting, for sending a request, and for each read of a response.
  Duration timeout = 30 * kSecond;
};

struct ClientResponse {
  int status = 0;
  std::string body;
  // 0 without a Retry-After header in seconds.
  Duration retry_after = 0;
  // 0 without a Twinwarp-Epoch header.
  std::uint64_t epoch = 0;
  // The header Twinwarp-Saturated is "true".
  bool is_saturated = false;
  std::string content_type;
};

// Returns OK for a 2xx response, and otherwise the server's error message with
// the code that the server mapped to that status; 503 is kUnavailable.
absl::Status convert_to_status(const ClientResponse& response);

// Percent-encodes a path segment or a query value.
std::string encode_url_component(std::string_view text);
// Returns "?NAME=VALUE&...", or "" without `parameters`.
std::string encode_url_query(
    const std::map<std::string, std::string>& parameters);

// A blocking HTTP(S) client with one keep-alive connection, opened on demand.
// Not thread-safe. A connection failure or timeout is kUnavailable; an invalid
// URL or an untrusted certificate is kInvalidArgument.
class HttpClient {
 public:
  explicit HttpClient(ClientOptions options);
  HttpClient(HttpClient&&) noexcept;
  HttpClient& operator=(HttpClient&&) noexcept;
  ~HttpClient();

  const ClientOptions& get_options() const { return options_; }

  // Succeeds for any HTTP status. `target` is a path and query string.
  absl::StatusOr<ClientResponse> send_request(
      std::string_view method, std::string_view target,
      std::string_view body = {},
      std::string_view content_type = "application/json");

  // Like send_request, but fails as convert_to_status does. An empty response
  // body is null.
  absl::StatusOr<nlohmann::json> request_json(std::string_view method,
                                              std::string_view target,
                                              std::string_view body = {});

  // Sends a GET request and passes the body to `consume` piece by piece. Fails
  // unless the status is 2xx and the body is complete. The body may have
  // heartbeats; see stream_framing.h.
  absl::Status stream_body(
      std::string_view target,
      const std::function<absl::Status(std::string_view piece)>& consume);

 private:
  class Implementation;
  ClientOptions options_;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinwarp
