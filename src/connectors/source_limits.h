#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace twinwarp {

// The cluster's settings that a source has to observe.
struct SourceLimits {
  Duration max_hold = 0;
  Duration max_ahead = 0;
};

// Returns nothing unless `body` is a response to GET /v1/status.
std::optional<SourceLimits> parse_source_limits(const std::string& body,
                                                const std::string& source);

}  // namespace twinwarp
