#pragma once

#include <string>

#include "absl/status/status.h"
#include "absl/strings/cord.h"
#include "base/time.h"

namespace twinwarp {

// The Retry-After of a request that is refused because of overload.
inline constexpr Duration kOverloadRetryDelay = kSecond;
inline constexpr const char* kOverloadPayloadType = "twinwarp/overload";

// Returns kUnavailable with a mark that tells the client to back off, because
// another node would refuse the request too.
inline absl::Status create_overload_error(const std::string& message) {
  absl::Status error = absl::UnavailableError(message);
  error.SetPayload(kOverloadPayloadType, absl::Cord());
  return error;
}

inline bool is_overload_error(const absl::Status& error) {
  return error.GetPayload(kOverloadPayloadType).has_value();
}

}  // namespace twinwarp
