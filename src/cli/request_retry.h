#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "client/blocking_retry.h"
#include "client/http_client.h"

namespace twinwarp {

// For a node or a coordinator that is unavailable.
inline constexpr Duration kCommandRetryTimeout = 20 * kSecond;
inline constexpr RetryPolicy kCommandRetryPolicy{100 * kMillisecond,
                                                 200 * kMillisecond};

// Repeats a request after a 503 or a failed connection, which must be harmless.
inline absl::StatusOr<nlohmann::json> request_until_decided(
    HttpClient& client, std::string_view method, const std::string& target,
    std::string_view body = {}) {
  absl::StatusOr<nlohmann::json> response;
  retry_until_done(kCommandRetryPolicy, kCommandRetryTimeout, [&] {
    response = client.request_json(method, target, body);
    return !absl::IsUnavailable(response.status());
  });
  return response;
}

}  // namespace twinwarp
