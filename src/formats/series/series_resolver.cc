#include "formats/series/series_resolver.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

using Outcome = SeriesResolution::Outcome;

// Index 0 is the tag, and the short names follow.
const std::string& get_name(const SeriesName& name, std::size_t index) {
  return index == 0 ? name.tag : name.short_names[index - 1];
}

SeriesResolution refuse_or_ignore_series(const TagMap::Rule& rule) {
  if (rule.is_in_quoted_cell) {
    return {.reason = fmt::format(
                "tag=\"{:.300}\" is inside a quoted cell of the tag map; "
                "remove stray quotation marks, or add a row for the tag",
                rule.tag)};
  }
  return {.outcome = Outcome::kIgnored, .reason = "tag map row " + rule.tag};
}

SeriesResolution create_unknown_resolution(const SeriesName& name,
                                           std::string_view sensor) {
  const std::string prefix =
      name.tag == sensor ? "" : fmt::format("tag=\"{:.300}\": ", name.tag);
  return {.outcome = Outcome::kUnknownSensor,
          .reason = fmt::format("{}sensor=\"{:.200}\" is not in the plant; map "
                                "or ignore the tag with --tag-map",
                                prefix, sensor)};
}

void prepend_names(const SeriesName& other, SeriesName& name) {
  std::vector<std::string>& names = name.short_names;
  names.insert(names.begin(), other.short_names.begin(),
               other.short_names.end());
  names.insert(names.begin(), other.tag);
}

void prepend_names_without_robots(std::span<const PathSegment> path,
                                  SeriesName& name) {
  std::vector<PathSegment> other_segments;
  for (const PathSegment& segment : path) {
    if (segment.is_robot) {
      name.robots.push_back(segment.text);
    } else {
      other_segments.push_back(segment);
    }
  }
  prepend_names(SeriesName::from_path(other_segments, name.form), name);
}

void prepend_names_without_tools(std::span<const PathSegment> path,
                                 SeriesName& name) {
  std::vector<PathSegment> other_segments;
  for (const PathSegment& segment : path) {
    if (segment.is_tool) name.tools.push_back(segment.text);
    if (!segment.is_tool || segment.kind == PathSegment::Kind::kContext)
      other_segments.emplace_back(segment).is_tool = false;
  }
  name.name_without_tools = std::make_shared<const SeriesName>(
      SeriesName::from_path(other_segments, name.form));
  prepend_names(*name.name_without_tools, name);
}

}  // namespace

SeriesResolution create_conflict_resolution(const SeriesName& name,
                                            std::string_view sensor,
                                            std::string_view other_tag) {
  const std::string owner = other_tag.empty()
                                ? "a mapped tag"
                                : fmt::format("tag=\"{:.300}\"", other_tag);
  return {.outcome = Outcome::kUnknownSensor,
          .reason = fmt::format(
              "tag=\"{:.300}\" would merge with {} in sensor=\"{}\"; map or "
              "ignore each of them with --tag-map, or, if they are one series, "
              "give the field that differs to --ignore-field (ignore_fields "
              "for line protocol)",
              name.tag, owner, sensor)};
}

SeriesName SeriesName::from_path(std::span<const PathSegment> path,
                                 SeriesForm form) {
  using Kind = PathSegment::Kind;
  SeriesName name{.form = form};
  std::vector<std::string>& names = name.short_names;
  std::vector<absl::string_view> texts;
  std::ptrdiff_t whole_name_count = 0;
  for (const Kind max_kind : {Kind::kContext, Kind::kDevice, Kind::kName}) {
    const std::size_t previous_size = texts.size();
    texts.clear();
    for (const PathSegment& segment : path) {
      if (segment.kind <= max_kind) texts.emplace_back(segment.text);
    }
    if (texts.size() == previous_size) continue;
    std::string tag = absl::StrJoin(texts, "/");
    if (max_kind == Kind::kDevice) name.device_tag = tag;
    if (max_kind == Kind::kContext) {
      name.tag = std::move(tag);
    } else {
      names.insert(names.begin() + whole_name_count++, std::move(tag));
    }
    if (texts.size() > 2)
      names.push_back(absl::StrJoin(texts.end() - 2, texts.end(), "/"));
    if (texts.size() > 1)
      names.push_back(absl::StrJoin(texts.end() - 2, texts.end(), "."));
  }
  if (texts.size() > 1 || !names.empty()) names.emplace_back(texts.back());
  if (std::ranges::any_of(path, &PathSegment::is_tool)) {
    prepend_names_without_tools(path, name);
  } else if (std::ranges::any_of(path, &PathSegment::is_robot)) {
    prepend_names_without_robots(path, name);
  }
  return name;
}

std::string SeriesBindings::bind_series(const SeriesBinding& binding) {
  const std::pair key(binding.sensor, binding.scope);
  if (parent_ != nullptr) {
    const std::scoped_lock lock(parent_->mutex_);
    const auto entry = parent_->tags_.find(key);
    if (entry != parent_->tags_.end()) return entry->second;
  }
  // Several times the sensors of the largest plant; only scopes can exceed it.
  constexpr std::size_t kMaxBindingCount = 4'000'000;
  const std::scoped_lock lock(mutex_);
  if (tags_.size() > kMaxBindingCount) tags_.clear();
  const auto [entry, is_new] = tags_.try_emplace(key, binding.tag);
  if (is_new && additions_ != nullptr) additions_->push_back(binding);
  return entry->second;
}

void SeriesBindings::replace_binding(const SeriesBinding& binding) {
  const std::pair key(binding.sensor, binding.scope);
  const std::scoped_lock lock(mutex_);
  tags_.erase(key);
  if (!binding.tag.empty()) tags_[key] = binding.tag;
}

std::vector<SeriesBinding> SeriesBindings::list_own_bindings() const {
  const std::scoped_lock lock(mutex_);
  std::vector<SeriesBinding> bindings;
  bindings.reserve(tags_.size());
  for (const auto& [key, tag] : tags_)
    bindings.push_back({key.first, key.second, tag});
  return bindings;
}

bool has_qualified_name(const plant::PlantDefinition& plant,
                        SensorIndex sensor) {
  const std::string name = plant::get_sensor_name(plant, sensor);
  const std::string_view object =
      plant.objects[plant::get_sensor_object(plant, sensor)].name;
  return name.starts_with(object) && name[object.size()] == '.';
}

SeriesResolver::SeriesResolver(const plant::PlantDefinition& plant,
                               const TagMap& tag_map, SeriesBindings& bindings,
                               Options options)
    : plant_(plant),
      tag_map_(tag_map),
      bindings_(bindings),
      options_(std::move(options)) {
  if (!options_.ignores_case) return;
  for (SensorIndex sensor = 0; sensor < plant.sensors.size(); ++sensor) {
    const auto [entry, is_new] = sensors_by_lower_case_.emplace(
        absl::AsciiStrToLower(std::string(plant.sensors[sensor].name)), sensor);
    if (!is_new) entry->second.reset();
  }
}

SeriesResolution SeriesResolver::resolve_series(const SeriesName& name) const {
  if (is_found_without_tools(name)) {
    SeriesResolution resolution = resolve_series(*name.name_without_tools);
    if (resolution.outcome != Outcome::kSensor) return resolution;
    return bind_in_scope(name, "tool=" + absl::StrJoin(name.tools, "/"),
                         resolution.sensor, kToolBindingScope);
  }
  const std::size_t name_count = name.short_names.size() + 1;
  for (std::size_t index = 0; index < name_count; ++index) {
    const TagMap::Rule* const rule = find_rule(get_name(name, index));
    if (rule == nullptr) continue;
    if (rule->is_in_quoted_cell || rule->sensor.empty())
      return refuse_or_ignore_series(*rule);
    const std::optional<SensorIndex> sensor = find_sensor(rule->sensor);
    if (!sensor) return create_unknown_resolution(name, rule->sensor);
    if (index <= name.unique_name_count) return {Outcome::kSensor, *sensor};
    if (index == 1 && !name.robots.empty()) return bind_robots(name, *sensor);
    return bind_series(name, rule->tag, *sensor);
  }
  for (std::size_t index = 0; index < name_count; ++index) {
    const TagMap::Rule* const rule =
        tag_map_.find_prefix_rule(get_name(name, index), options_.ignores_case);
    if (rule != nullptr) return refuse_or_ignore_series(*rule);
  }
  for (std::size_t index = 0; index < name_count; ++index) {
    const std::string& sensor_name = get_name(name, index);
    const std::optional<SensorIndex> sensor = find_sensor(sensor_name);
    if (!sensor) continue;
    if (index <= name.unique_name_count) return {Outcome::kSensor, *sensor};
    if (index == 1 && !name.robots.empty()) return bind_robots(name, *sensor);
    if (tag_map_.contains_sensor(sensor_name)) {
      return create_conflict_resolution(name, sensor_name, /*other_tag=*/"");
    }
    return bind_series(name, sensor_name, *sensor);
  }
  return create_unknown_resolution(name, get_name(name, name_count - 1));
}

bool SeriesResolver::is_found_without_tools(const SeriesName& name) const {
  if (name.tools.empty() || find_rule(name.tag) != nullptr) return false;
  return is_mapped_series(name) ? is_mapped_series(*name.name_without_tools)
                                : is_known_series(*name.name_without_tools);
}

bool SeriesResolver::is_known_series(const SeriesName& name) const {
  const auto is_known_name = [this](const std::string& text) {
    return find_rule(text) != nullptr || find_sensor(text);
  };
  return is_known_name(name.tag) ||
         std::ranges::any_of(name.short_names, is_known_name);
}

bool SeriesResolver::is_mapped_series(const SeriesName& name) const {
  const auto has_rule = [this](const std::string& text) {
    return find_rule(text) != nullptr;
  };
  return has_rule(name.tag) || std::ranges::any_of(name.short_names, has_rule);
}

const TagMap::Rule* SeriesResolver::find_rule(const std::string& name) const {
  if (tag_map_.is_empty()) return nullptr;
  const TagMap::Rule* const rule = options_.ignores_case
                                       ? tag_map_.find_rule_ignoring_case(name)
                                       : tag_map_.find_rule(name);
  const bool is_comment = rule != nullptr && rule->is_in_quoted_cell &&
                          !rule->sensor.empty() && !find_sensor(rule->sensor);
  return is_comment ? nullptr : rule;
}

std::optional<SensorIndex> SeriesResolver::find_sensor(
    const std::string& name) const {
  const std::optional<SensorIndex> sensor =
      plant::find_sensor(plant_, name, revision_);
  if (sensor || !options_.ignores_case) return sensor;
  const auto entry = sensors_by_lower_case_.find(absl::AsciiStrToLower(name));
  return entry == sensors_by_lower_case_.end() ? std::nullopt : entry->second;
}

SeriesResolution SeriesResolver::bind_series(const SeriesName& name,
                                             const std::string& short_name,
                                             SensorIndex sensor) const {
  const bool is_bare = short_name.find_first_of("./=") == std::string::npos;
  return bind_tag(
      name, is_bare || name.device_tag.empty() ? name.tag : name.device_tag,
      sensor);
}

SeriesResolution SeriesResolver::bind_robots(const SeriesName& name,
                                             SensorIndex sensor) const {
  return bind_tag(name, "robot=" + absl::StrJoin(name.robots, "/"), sensor);
}

SeriesResolution SeriesResolver::bind_tag(const SeriesName& name,
                                          const std::string& tag,
                                          SensorIndex sensor) const {
  // A name such as "weld.current" was chosen for this plant, unlike one such as
  // "Temperature". So each form may carry it, once.
  const bool is_qualified = has_qualified_name(plant_, sensor);
  return bind_in_scope(
      name, tag, sensor,
      is_qualified ? static_cast<std::uint64_t>(name.form) : 0);
}

SeriesResolution SeriesResolver::bind_in_scope(const SeriesName& name,
                                               const std::string& tag,
                                               SensorIndex sensor,
                                               std::uint64_t scope) const {
  // A series with a former name must not take the sensor's new name.
  const std::string sensor_name = plant::get_sensor_name(plant_, sensor, time_);
  SeriesBinding binding{sensor_name, options_.binding_scope + scope, tag};
  if (options_.ignores_case) absl::AsciiStrToLower(&binding.tag);
  binding.tag += options_.binding_suffix;
  const std::string owner = bindings_.bind_series(binding);
  if (owner == binding.tag || (options_.is_same_series != nullptr &&
                               options_.is_same_series(owner, binding.tag))) {
    return {Outcome::kSensor, sensor};
  }
  return create_conflict_resolution(name, sensor_name, owner);
}

}  // namespace twinwarp
