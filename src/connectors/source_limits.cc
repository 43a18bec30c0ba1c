#include "connectors/source_limits.h"

#include <simdjson.h>

namespace twinwarp {

std::optional<SourceLimits> parse_source_limits(const std::string& body,
                                                const std::string& source) {
  simdjson::dom::parser parser;
  const auto status = parser.parse(body);
  std::string_view hold_text;
  std::string_view ahead_text;
  if ((status["source_max_holds"][source].get(hold_text) &&
       status["settings"]["max_hold"].get(hold_text)) ||
      status["settings"]["max_ahead"].get(ahead_text)) {
    return std::nullopt;
  }
  const absl::StatusOr<Duration> max_hold = parse_duration(hold_text);
  const absl::StatusOr<Duration> max_ahead = parse_duration(ahead_text);
  if (!max_hold.ok() || !max_ahead.ok()) return std::nullopt;
  return SourceLimits{*max_hold, *max_ahead};
}

}  // namespace twinwarp
