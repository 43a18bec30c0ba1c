#include "formats/series/field_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/ascii.h"

namespace twinwarp {
namespace {

struct ConventionalName {
  FieldRole role = FieldRole::kNone;
  std::size_t rank = SIZE_MAX;
};
using ConventionalNames = absl::flat_hash_map<std::string, ConventionalName>;

ConventionalNames create_conventional_names() {
  ConventionalNames names;
  const auto add_names = [&](FieldRole role,
                             std::initializer_list<const char*> list) {
    for (const char* const name : list) names[name] = {role, names.size()};
  };
  add_names(FieldRole::kTime,
            {"sourcetimestamp", "sourcetime", "eventtime", "sampletime",
             "timestamp", "datetime", "date/time", "tstamp", "ts", "time",
             "timestring", "zeitstempel", "uhrzeit", "zeit", "t",
             "servertimestamp", "date", "datum", "epoch"});
  add_names(FieldRole::kTag,
            {"sensor", "tag", "tagname", "sensorname", "sensorid", "tagpath",
             "varname", "variable", "signal", "point", "pointname", "item",
             "itemid", "nodeid", "name", "id"});
  add_names(
      FieldRole::kDevice,
      {"device",      "deviceid",    "devicename",      "machine",
       "machineid",   "machinename", "station",         "stationid",
       "stationname", "asset",       "assetid",         "equipment",
       "equipmentid", "node",        "nodename",        "plc",
       "slaveid",     "publisherid", "datasetwriterid", "datasetwritername"});
  for (const std::string_view name : kRobotFieldNames)
    add_names(FieldRole::kDevice, {name.data()});
  add_names(FieldRole::kLocation, {"location", "site", "area", "line", "cell",
                                   "zone", "room", "channel"});
  add_names(FieldRole::kValue, {"value", "val", "reading", "varvalue",
                                "tagvalue", "wert", "messwert", "v"});
  add_names(FieldRole::kQuality,
            {"opcquality", "quality", "dataquality", "tagquality",
             "qualitycode", "qualityflag", "qualitystatus", "qualit\u00E4t",
             "statuscode", "validity", "valid", "isvalid", "isgood",
             "questionable", "status", "q"});
  add_names(FieldRole::kSequence, {"sequence"});
  return names;
}

ConventionalName find_canonical_name(const std::string& name) {
  static const ConventionalNames kNames = create_conventional_names();
  const auto entry = kNames.find(name);
  return entry == kNames.end() ? ConventionalName() : entry->second;
}

ConventionalName find_conventional_name(std::string_view name) {
  return find_canonical_name(split_time_field_name(name).base);
}

}  // namespace

FieldRole FieldOptions::find_declared_role(std::string_view name) const {
  if (name.empty()) return FieldRole::kNone;
  if (name == time) return FieldRole::kTime;
  if (name == value) return FieldRole::kValue;
  if (name == quality) return FieldRole::kQuality;
  if (std::ranges::count(tags, name) > 0) return FieldRole::kTag;
  return std::ranges::count(ignored, name) > 0 ? FieldRole::kIgnored
                                               : FieldRole::kNone;
}

FieldRole FieldOptions::find_role(std::string_view name) const {
  if (const FieldRole role = find_declared_role(name);
      role != FieldRole::kNone) {
    return role;
  }
  const FieldRole role = find_conventional_name(name).role;
  const bool is_replaced = (role == FieldRole::kTime && !time.empty()) ||
                           (role == FieldRole::kTag && !tags.empty()) ||
                           (role == FieldRole::kValue && !value.empty()) ||
                           (role == FieldRole::kQuality && !quality.empty());
  return is_replaced ? FieldRole::kNone : role;
}

QualityCodes FieldOptions::get_quality_codes(
    std::string_view field_name) const {
  using Convention = QualityCodes::Convention;
  const std::string name = canonicalize_name(field_name);
  const bool is_declared = field_name == quality;
  if (!is_declared && name.find("quality") == std::string::npos &&
      (name.ends_with("status") || name.ends_with("status)") ||
       name.ends_with("status]"))) {
    return {Convention::kNames};
  }
  if (name == "questionable" && !is_declared) {
    return {Convention::kList, {"0", "false", "no"}};
  }
  if (quality_codes.convention != Convention::kUnknown) return quality_codes;
  if (name.ends_with("opcquality")) return {Convention::kOpcDa};
  if (name.ends_with("statuscode")) {
    return {is_declared ? Convention::kOpcUa : Convention::kNamesOrOpcUa};
  }
  if (name == "validity" || name == "valid" || name == "isvalid" ||
      name == "isgood") {
    return {Convention::kList, {"1", "true", "yes", "valid"}};
  }
  return {.may_be_percentage = !is_declared && !name.ends_with("dataquality") &&
                               !name.ends_with("code")};
}

std::string canonicalize_name(std::string_view text) {
  constexpr std::string_view kNoBreakSpace = "\u00A0";
  std::string name;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (text.substr(index).starts_with(kNoBreakSpace)) {
      ++index;
    } else if (character != '_' && character != '-' &&
               !absl::ascii_isspace(character)) {
      name += absl::ascii_tolower(character);
    }
  }
  return name;
}

bool is_tool_field(std::string_view name) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"gun", "gunid", "gunname", "tool", "toolid", "toolname", "axis",
       "axisid", "axisname"});
  return contains_name(kNames, canonicalize_name(name));
}

bool is_oee_figure(std::string_view name) {
  const std::string text = canonicalize_name(name);
  return text.starts_with("availability") || text.starts_with("performance") ||
         text.starts_with("oee");
}

bool contains_name(std::span<const std::string_view> names,
                   std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

std::size_t get_role_rank(std::string_view name) {
  return find_conventional_name(name).rank;
}

TimeFieldName split_time_field_name(std::string_view name) {
  constexpr auto kSuffixes =
      std::to_array<std::string_view>({"ms", "us", "ns", "s", "utc", "local"});
  std::string base = canonicalize_name(name);
  if (find_canonical_name(base).role != FieldRole::kNone) return {base};
  for (const std::string_view suffix : kSuffixes) {
    // "times" is a plural, and "time_s" has a unit.
    if (!base.ends_with(suffix) || (suffix == "s" && !name.ends_with("_s"))) {
      continue;
    }
    std::string prefix = base.substr(0, base.size() - suffix.size());
    if (prefix != "t" && find_canonical_name(prefix).role == FieldRole::kTime) {
      return {std::move(prefix), suffix};
    }
  }
  return {std::move(base)};
}

std::optional<std::string_view> find_quality_subject(std::string_view name) {
  constexpr std::string_view kSeparators = " _.:/-([";
  if (name.ends_with(')') || name.ends_with(']')) name.remove_suffix(1);
  const std::size_t separator = name.find_last_of(kSeparators);
  if (separator == std::string_view::npos ||
      name.substr(separator + 1) == "Q" ||
      find_conventional_name(name.substr(separator + 1)).role !=
          FieldRole::kQuality) {
    return std::nullopt;
  }
  return name.substr(0, name.find_last_not_of(kSeparators, separator) + 1);
}

namespace {

// Returns "(rpm)" for "Speed (rpm)", and "" for an index, as in "Speed[1,2]".
std::string_view find_unit_suffix(std::string_view name) {
  const std::size_t open = name.find_last_of("([");
  const bool has_unit =
      open != std::string_view::npos && open > 0 &&
      (name.ends_with(')') || name.ends_with(']')) &&
      name.find_first_not_of("0123456789, ", open + 1) < name.size() - 1;
  return has_unit ? name.substr(open) : "";
}

std::string canonicalize_unit_suffix(std::string_view name) {
  const std::string_view suffix = find_unit_suffix(name);
  return suffix.empty()
             ? ""
             : canonicalize_name(suffix.substr(1, suffix.size() - 2));
}

}  // namespace

std::string canonicalize_subject(std::string_view name) {
  name.remove_suffix(find_unit_suffix(name).size());
  std::string key = canonicalize_name(name);
  for (const std::string_view suffix : {"value", "wert", ".val", ".v"}) {
    if (key.size() <= suffix.size() || !key.ends_with(suffix)) continue;
    key.resize(key.size() - suffix.size());
    break;
  }
  return key.substr(0, key.find_last_not_of(".:/") + 1);
}

void SubjectIndex::add_name(std::string_view name) {
  if (!names_.insert(name).second) return;
  const std::string key = canonicalize_subject(name);
  names_by_key_[{key, std::nullopt}].push_back(name);
  names_by_key_[{key, canonicalize_unit_suffix(name)}].push_back(name);
}

std::span<const std::string_view> SubjectIndex::list_names(
    std::string_view subject) const {
  if (const auto name = names_.find(subject); name != names_.end())
    return {&*name, 1};
  const std::string key = canonicalize_subject(subject);
  const std::string unit = canonicalize_unit_suffix(subject);
  auto entry = names_by_key_.find(
      {key, unit.empty() ? std::nullopt : std::optional(unit)});
  if (entry == names_by_key_.end()) entry = names_by_key_.find({key, ""});
  if (entry == names_by_key_.end()) return {};
  return entry->second;
}

std::optional<std::string_view> SubjectIndex::find_name(
    std::string_view subject) const {
  const std::span<const std::string_view> names = list_names(subject);
  return names.empty() ? std::nullopt : std::optional(names.front());
}

absl::Status check_unused_time(std::string_view name, Time time,
                               std::string_view other_name,
                               const absl::StatusOr<Time>& other_time) {
  // A smaller number is a duration.
  constexpr Time kMinTimestamp = 1'000'000'000 * kSecond;
  if (get_role_rank(name) < get_role_rank("timestamp") ||
      get_role_rank(other_name) >= get_role_rank("servertimestamp") ||
      other_time.value_or(0) < kMinTimestamp ||
      *other_time / kSecond == time / kSecond) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("\"{:.80}\" and \"{:.80}\" are different times; name the "
                  "time of the value with --time-field",
                  name, other_name));
}

}  // namespace twinwarp
