#include "formats/series/tag_map.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "base/files.h"
#include "base/status.h"
#include "formats/csv/csv_table.h"
#include "formats/unicode_text.h"

namespace twinwarp {
namespace {

// Editors differ in how they encode accents and spaces. Returns `tag` in NFC.
std::string normalize_tag(std::string_view tag) {
  if (std::ranges::all_of(tag, absl::ascii_isascii)) return std::string(tag);
  return absl::StrReplaceAll(compose_unicode(tag), {{"\u00A0", " "}});
}

}  // namespace

absl::StatusOr<TagMap> TagMap::parse_csv(std::string_view text) {
  std::size_t tag_column = 0;
  std::size_t sensor_column = 0;
  const auto find_columns = [&](const CsvHeader& header) {
    const auto tag = header.find_column({"tag", "tag_name", "tagname"});
    const auto sensor = header.find_column({"sensor", "sensor_name"});
    tag_column = tag.value_or(0);
    sensor_column = sensor.value_or(0);
    return tag && sensor;
  };
  TWINWARP_ASSIGN_OR_RETURN(
      CsvHeader header,
      find_csv_header(text, find_columns, "the columns tag and sensor"));
  find_columns(header);
  // Almost any text has the syntax of a row, so SeriesResolver decides by the
  // plant's sensors.
  std::vector<Rule> quoted_rules;
  header.is_valid_row = [&](const CsvRow& row) {
    if (row.column_count > sensor_column && !row.get_cell(tag_column).empty()) {
      quoted_rules.push_back(
          {.tag = normalize_tag(row.get_cell(tag_column)),
           .sensor = std::string(row.get_cell(sensor_column)),
           .is_in_quoted_cell = true});
    }
    return false;
  };

  TagMap map;
  absl::Status status;
  status.Update(read_csv_rows(text, header, [&](const CsvRow& row) {
    const Rule rule{normalize_tag(row.get_cell(tag_column)),
                    std::string(row.get_cell(sensor_column))};
    const Rule& first_rule = map.rules_.emplace(rule.tag, rule).first->second;
    const bool is_prefix = rule.tag.ends_with('*');
    if (first_rule.sensor != rule.sensor || rule.tag.empty() ||
        (is_prefix && !rule.sensor.empty())) {
      status.Update(absl::InvalidArgumentError(fmt::format(
          "{}: tag=\"{}\" cannot map to sensor=\"{}\": a tag has one sensor, "
          "and a tag that ends with \"*\" has none",
          header.describe_cell(row.number, sensor_column), rule.tag,
          rule.sensor)));
    }
    if (is_prefix) map.prefix_rules_.push_back(rule);
    map.hash_ += std::hash<std::string>()(rule.tag + '\0' + rule.sensor);
    map.sensors_.insert(rule.sensor);
    std::string& tag = map.tags_by_lower_case_
                           .emplace(absl::AsciiStrToLower(rule.tag), rule.tag)
                           .first->second;
    if (!tag.empty() && map.rules_[tag].sensor != rule.sensor) tag.clear();
  }));
  TWINWARP_RETURN_IF_ERROR(status);
  for (const Rule& rule : quoted_rules) {
    map.rules_.emplace(rule.tag, rule);
    map.tags_by_lower_case_.emplace(absl::AsciiStrToLower(rule.tag), rule.tag);
    if (rule.tag.ends_with('*') && rule.sensor.empty())
      map.prefix_rules_.push_back(rule);
  }
  return map;
}

const TagMap::Rule* TagMap::find_rule(const std::string& tag) const {
  const auto entry = rules_.find(normalize_tag(tag));
  return entry == rules_.end() ? nullptr : &entry->second;
}

const TagMap::Rule* TagMap::find_rule_ignoring_case(
    const std::string& tag) const {
  if (const Rule* const rule = find_rule(tag)) return rule;
  const auto entry =
      tags_by_lower_case_.find(absl::AsciiStrToLower(normalize_tag(tag)));
  return entry == tags_by_lower_case_.end() ? nullptr
                                            : find_rule(entry->second);
}

const TagMap::Rule* TagMap::find_prefix_rule(std::string_view tag,
                                             bool ignores_case) const {
  if (prefix_rules_.empty()) return nullptr;
  const std::string text = normalize_tag(tag);
  for (const Rule& rule : prefix_rules_) {
    const absl::string_view prefix(rule.tag.data(), rule.tag.size() - 1);
    if (ignores_case ? absl::StartsWithIgnoreCase(text, prefix)
                     : absl::StartsWith(text, prefix)) {
      return &rule;
    }
  }
  return nullptr;
}

absl::StatusOr<TagMap> load_tag_map(const std::filesystem::path& path) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  absl::StatusOr<TagMap> map = TagMap::parse_csv(text);
  if (map.ok()) return map;
  return absl::InvalidArgumentError(fmt::format(
      "{}: {}", path.string(), std::string(map.status().message())));
}

}  // namespace twinwarp
