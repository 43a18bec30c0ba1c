#pragma once

#include <fmt/format.h>

#include "twin/twin_service.h"

namespace twinwarp {

// Fails with kUnavailable unless TwinService::has_current_switches.
inline absl::Status check_switches(const TwinService& service) {
  if (service.has_current_switches()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("node {} is not in the current epoch, and may lack a "
                  "revision of the plant",
                  service.get_node_index()));
}

// Succeeds if this node has every switch that was reported before the call.
inline void confirm_switches(TwinService& service, StatusCallback done) {
  service.get_commit_point(
      [&service, done = std::move(done)](const absl::StatusOr<Time>& time) {
        done(time.ok() ? check_switches(service) : time.status());
      });
}

}  // namespace twinwarp
