#pragma once

#include <string>
#include <utility>
#include <vector>

#include "formats/series_resolver.h"

namespace twinwarp {

// Whether the tag `key` says nothing about which device a point is from, like
// "host" or "shift".
bool is_context_tag(std::string_view key);

// The measurement and tags of an InfluxDB point.
struct InfluxSeries {
  // Returns "MEASUREMENT,KEY=VALUE,KEY=VALUE", without escapes.
  std::string format_key() const;

  // Returns the names of the series' field `field`; see docs/ingest.md.
  // `has_tag_map` adds those that only a tag map can know.
  SeriesName get_field_name(const std::string& field, bool has_tag_map) const;

  std::string measurement;
  // Sorted by key.
  std::vector<std::pair<std::string, std::string>> tags;
};

}  // namespace twinwarp
