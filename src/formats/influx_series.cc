#include "formats/influx_series.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "formats/field_names.h"

namespace twinwarp {

bool is_context_tag(std::string_view key) {
  const FieldRole role = FieldOptions().find_role(key);
  return role != FieldRole::kTag && role != FieldRole::kDevice &&
         role != FieldRole::kLocation;
}

std::string InfluxSeries::format_key() const {
  std::string key = measurement;
  for (const auto& [name, value] : tags) {
    absl::StrAppend(&key, ",", name, "=", value);
  }
  return key;
}

SeriesName InfluxSeries::get_field_name(const std::string& field,
                                        bool has_tag_map) const {
  const auto sensor_tag = std::ranges::find_if(
      tags, [](const auto& tag) { return tag.first == "sensor"; });
  const bool has_sensor_tag = sensor_tag != tags.end();
  const std::string& prefix = has_sensor_tag ? sensor_tag->second : measurement;
  SeriesName name{.tag = absl::StrCat(format_key(), " ", field),
                  .form = SeriesForm::kMeasurement};
  name.device_tag = measurement;
  for (const auto& [key, value] : tags) {
    if (!is_context_tag(key))
      absl::StrAppend(&name.device_tag, ",", key, "=", value);
  }
  absl::StrAppend(&name.device_tag, " ", field);
  std::vector<std::string>& names = name.short_names;
  names.reserve(3);
  if (has_tag_map && tags.size() > 1) {
    for (const auto& [key, value] : tags) {
      names.push_back(
          absl::StrCat(measurement, ",", key, "=", value, " ", field));
    }
  }
  names.push_back(absl::StrCat(prefix, ".", field));
  if (field == "value") {
    names.push_back(prefix);
  } else if (!has_sensor_tag) {
    names.push_back(field);
  }
  // A line without other tags spells out its sensor, unless only its field
  // matches.
  if (tags.size() == (has_sensor_tag ? 1 : 0)) {
    name.unique_name_count = field == "value" ? 2 : 1;
  }
  return name;
}

}  // namespace twinwarp
