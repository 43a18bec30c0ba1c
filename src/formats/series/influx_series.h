#pragma once

#include <string>
#include <utility>
#include <vector>

#include "formats/series/context_monitor.h"
#include "formats/series/series_resolver.h"

namespace twinwarp {

// Whether `key` is the conventional name of a tag, a device or a location.
bool has_naming_role(std::string_view key);

// Whether the tag `key` may change while the series stays the same.
bool is_context_tag(std::string_view key);

// Returns the SeriesResolver::Options::binding_suffix of a sender whose series
// lack the tags `keys`.
std::string format_ignored_keys(std::vector<std::string> keys);

// Whether the tags of two bindings differ only in keys that one of their
// senders ignores, or in the OPC UA node ID beside a tag "sensor", or in keys
// that the claim of `first`, the owner, did not record.
bool is_same_influx_series(std::string_view first, std::string_view second);

// The measurement and tags of an InfluxDB point.
struct InfluxSeries {
  std::string measurement;
  // Sorted by key.
  std::vector<std::pair<std::string, std::string>> tags;
};

// Returns the tags of `series` except "sensor", which is a name.
ContextFields list_context_tags(const InfluxSeries& series);

// Names the fields of one series; see docs/series.md.
class InfluxFieldNamer {
 public:
  // `has_tag_map` adds the names that only a tag map can know.
  InfluxFieldNamer(const InfluxSeries& series, bool has_tag_map);

  // Returns "MEASUREMENT,KEY=VALUE,KEY=VALUE", without escapes.
  const std::string& get_key() const { return key_; }
  SeriesName get_field_name(const std::string& field) const;

 private:
  std::string key_;
  // The key without context tags.
  std::string device_key_;
  // The measurement with each one of the tags.
  std::vector<std::string> partial_keys_;
  // The tag "sensor", or else the measurement.
  std::string prefix_;
  bool has_sensor_tag_ = false;
  bool has_other_tags_ = false;
};

}  // namespace twinwarp
