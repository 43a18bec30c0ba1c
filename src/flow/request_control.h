#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/status.h"
#include "base/time.h"

namespace twinwarp {

// Fails with kUnavailable if a modifying request must no longer take effect,
// because its client may have abandoned it.
using RequestCheck = std::function<absl::Status()>;

// See http/access_control.h.
struct Token;
using SharedToken = std::shared_ptr<const Token>;

// What the queries and commands for one request of a client share.
struct RequestControl {
  // May make a system call.
  std::function<bool()> is_cancelled = [] { return false; };
  RequestCheck check_awaited = absl::OkStatus;
  // As in HttpRequest.
  SharedToken token;
  // One of its queries has succeeded. The others are not refused because of a
  // backlog, since that would waste the completed ones.
  bool is_admitted = false;
  // The running time of its first query.
  std::optional<Time> start_time;
};

}  // namespace twinwarp
