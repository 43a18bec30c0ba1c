#include "formats/series/influx_series.h"

#include <algorithm>
#include <array>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "formats/series/field_names.h"

namespace twinwarp {
namespace {

constexpr const char* kIgnoredKeysPrefix = " with ignore_fields=";
// Ends a binding that has every tag except context. A stored claim without it
// may have only the keys with a naming role, and no robot.
constexpr std::string_view kCompleteKeysSuffix = " without context tags";

bool consume_complete_keys_suffix(std::string_view& tag) {
  if (!tag.ends_with(kCompleteKeysSuffix)) return false;
  tag.remove_suffix(kCompleteKeysSuffix.size());
  return true;
}

// Removes the result of format_ignored_keys from `tag`, and adds its keys to
// `keys`.
void consume_ignored_keys(std::string_view& tag,
                          std::vector<std::string>& keys) {
  const std::string_view prefix = kIgnoredKeysPrefix;
  const std::size_t position = tag.rfind(prefix);
  if (position == std::string_view::npos) return;
  const std::vector<std::string> added =
      absl::StrSplit(std::string(tag.substr(position + prefix.size())), ',');
  keys.insert(keys.end(), added.begin(), added.end());
  tag = tag.substr(0, position);
}

bool has_sensor_and_node_id(std::string_view tag) {
  const auto contains_text = [tag](std::string_view text) {
    return tag.find(text) != std::string_view::npos;
  };
  return contains_text(",sensor=") &&
         (contains_text(",id=ns=") || contains_text(",id=nsu="));
}

// Adds the keys of `tag` that the incomplete `claim` may have omitted to
// `keys`.
void add_unrecorded_keys(std::string_view claim, std::string_view tag,
                         std::vector<std::string>& keys) {
  for (const absl::string_view part : absl::StrSplit(std::string(tag), ',')) {
    const std::string key(part.substr(0, part.find('=')));
    if (key.size() < part.size() &&
        claim.find(absl::StrCat(",", key, "=")) == std::string_view::npos &&
        (!has_naming_role(key) ||
         contains_name(kRobotFieldNames, canonicalize_name(key)))) {
      keys.push_back(key);
    }
  }
}

// `tag` has no escapes. So a value extends to the next ",KEY=", and the last
// one to the next space if `field_has_spaces`, or else to the last space.
std::string remove_tag_keys(std::string tag,
                            const std::vector<std::string>& keys,
                            bool field_has_spaces) {
  for (const std::string& key : keys) {
    const std::size_t begin = tag.find(absl::StrCat(",", key, "="));
    if (begin == std::string::npos) continue;
    const std::size_t value_begin = begin + key.size() + 2;
    const std::size_t next_key_end = tag.find('=', tag.find(',', value_begin));
    const std::size_t field_begin =
        field_has_spaces ? tag.find(' ', value_begin) : tag.rfind(' ');
    const std::size_t end = next_key_end == std::string::npos
                                ? field_begin
                                : tag.rfind(',', next_key_end);
    tag.erase(begin, end - begin);
  }
  return tag;
}

}  // namespace

bool is_context_tag(std::string_view key) {
  constexpr auto kKeys = std::to_array<std::string_view>(
      {"host", "shift", "batch", "order", "variant", "recipe"});
  return contains_name(kKeys, canonicalize_name(key));
}

std::string format_ignored_keys(std::vector<std::string> keys) {
  std::ranges::sort(keys);
  return keys.empty() ? "" : kIgnoredKeysPrefix + absl::StrJoin(keys, ",");
}

bool is_same_influx_series(std::string_view first, std::string_view second) {
  std::vector<std::string> keys;
  consume_ignored_keys(first, keys);
  consume_ignored_keys(second, keys);
  if (has_sensor_and_node_id(first) && has_sensor_and_node_id(second))
    keys.emplace_back("id");
  const bool is_first_complete = consume_complete_keys_suffix(first);
  // The binding of a bare name has all keys, and no suffix.
  if (consume_complete_keys_suffix(second) && !is_first_complete)
    add_unrecorded_keys(first, second, keys);
  const auto compare_tags = [&](bool field_has_spaces) {
    return remove_tag_keys(std::string(first), keys, field_has_spaces) ==
           remove_tag_keys(std::string(second), keys, field_has_spaces);
  };
  return compare_tags(false) || compare_tags(true);
}

bool has_naming_role(std::string_view key) {
  const FieldRole role = FieldOptions().find_role(key);
  return role == FieldRole::kTag || role == FieldRole::kDevice ||
         role == FieldRole::kLocation;
}

ContextFields list_context_tags(const InfluxSeries& series) {
  ContextFields tags = series.tags;
  std::erase_if(tags, [](const auto& tag) { return tag.first == "sensor"; });
  return tags;
}

InfluxFieldNamer::InfluxFieldNamer(const InfluxSeries& series, bool has_tag_map)
    : key_(series.measurement), device_key_(key_), prefix_(key_) {
  for (const auto& [name, value] : series.tags) {
    const std::string tag = absl::StrCat(",", name, "=", value);
    key_ += tag;
    if (!is_context_tag(name)) device_key_ += tag;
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
  SeriesName name{
      .tag = absl::StrCat(key_, " ", field),
      .device_tag =
          absl::StrCat(device_key_, " ", field).append(kCompleteKeysSuffix),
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
