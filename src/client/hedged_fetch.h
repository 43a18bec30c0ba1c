#pragma once

#include <string>
#include <string_view>

#include "client/cluster_client.h"

namespace twinwarp {

struct HedgedFetchResult {
  // The first 2xx body, or the last error.
  absl::StatusOr<std::string> body;
  // Whether any node sent a response other than a rejection.
  bool has_response = false;
};

// Sends a GET request to each of options.urls, and blocks until one succeeds or
// fails with an error other than kUnavailable, or all have failed. The next
// attempt starts when one fails, or after 2 s without a byte of any body. A
// rejection ends only its attempt; see is_rejection_final.
HedgedFetchResult fetch_with_hedging(const ClusterClientOptions& options,
                                     std::string_view target);

}  // namespace twinwarp
