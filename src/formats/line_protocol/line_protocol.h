#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "formats/series/influx_series.h"

// The syntax of InfluxDB v2 line protocol: `measurement,tags fields timestamp`.
namespace twinwarp {

struct InfluxPoint {
  struct Field {
    std::string key;
    // Without quotes and escapes.
    std::string text;
    bool is_string = false;
  };

  InfluxSeries series;
  std::vector<Field> fields;
  // In the unit of the request's precision.
  std::optional<std::int64_t> timestamp;
};

// Removes one line from the front of `text`, and parses it. Returns nothing for
// an empty line or a comment. A quoted string may continue on the next lines,
// but an invalid line never consumes them.
absl::StatusOr<std::optional<InfluxPoint>> consume_point(
    std::string_view& text);

}  // namespace twinwarp
