#include "formats/influx_series.h"

#include "absl/strings/str_cat.h"
#include "formats/field_names.h"

namespace twinwarp {

bool is_context_tag(std::string_view key) {
  const FieldRole role = FieldOptions().find_role(key);
  return role != FieldRole::kTag && role != FieldRole::kDevice &&
         role != FieldRole::kLocation;
}

InfluxFieldNamer::InfluxFieldNamer(const InfluxSeries& series, bool has_tag_map)
    : key_(series.measurement), device_key_(key_), prefix_(key_) {
  for (const auto& [name, value] : series.tags) {
    const std::string tag = absl::StrCat(",", name, "=", value);
    key_ += tag;
    if (name == "sensor" || !is_context_tag(name)) device_key_ += tag;
    if (has_tag_map && series.tags.size() > 1)
      partial_keys_.push_back(series.measurement + tag);
    if (name == "sensor" && !has_sensor_tag_) {
      prefix_ = value;
      has_sensor_tag_ = true;
    } else {
      has_other_tags_ = true;
    }
  }
}

SeriesName InfluxFieldNamer::get_field_name(const std::string& field) const {
  SeriesName name{.tag = absl::StrCat(key_, " ", field),
                  .device_tag = absl::StrCat(device_key_, " ", field),
                  .form = SeriesForm::kMeasurement};
  std::vector<std::string>& names = name.short_names;
  names.reserve(partial_keys_.size() + 2);
  for (const std::string& key : partial_keys_) {
    names.push_back(absl::StrCat(key, " ", field));
  }
  names.push_back(absl::StrCat(prefix_, ".", field));
  if (field == "value") {
    names.push_back(prefix_);
  } else if (!has_sensor_tag_) {
    names.push_back(field);
  }
  // A line without other tags spells out its sensor, unless only its field
  // matches.
  if (!has_other_tags_) name.unique_name_count = field == "value" ? 2 : 1;
  return name;
}

}  // namespace twinwarp
