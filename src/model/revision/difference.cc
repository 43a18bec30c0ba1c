#include "model/revision/difference.h"

#include <fmt/format.h>

#include <map>
#include <utility>

#include "base/status.h"
#include "plant/file/file_section.h"
#include "plant/numbering.pb.h"

namespace twinwarp {
namespace {

using nlohmann::json;

void add_difference(json entry, PlantDifference& difference) {
  if (++difference.count > PlantDifference::kMaxListedCount) return;
  difference.entries.push_back(std::move(entry));
}

// Leaves only the offsets that the other list lacks.
void erase_common_offsets(json& from, json& to) {
  if (!from.is_array() || !to.is_array()) return;
  const auto subtract_offsets = [](json::array_t offsets, const json& others) {
    std::erase_if(offsets, [&](const json& offset) {
      return std::find(others.begin(), others.end(), offset) != others.end();
    });
    return offsets;
  };
  from = subtract_offsets(from, std::exchange(to, subtract_offsets(to, from)));
}

// `subject` has the fields "kind" and "name" of each resulting entry.
void compare_field(json subject, const std::string& field, json from, json to,
                   PlantDifference& difference) {
  if (from == to || field == "renamed_from") return;
  if (field == "lp" || field == "lp_count" || field == "initial_parts" ||
      field == "spare_objects") {
    if (!to.is_null()) difference.ignored_fields.insert(field);
    return;
  }
  // Once it is stored, it only repeats time_zone.
  if (field == "utc_offsets_zone" && !from.is_null()) return;
  if (field == "utc_offsets") erase_common_offsets(from, to);
  subject.update({{"change", field == "name" ? "renamed" : "changed"},
                  {"field", field},
                  {"from", std::move(from)},
                  {"to", std::move(to)}});
  add_difference(std::move(subject), difference);
}

// `from` is null for an added entry, and `to` for a removed one.
void compare_entries(std::string_view kind, json from, json to,
                     PlantDifference& difference) {
  json subject = {{"kind", kind}, {"name", (to.is_null() ? from : to)["name"]}};
  if (from.is_null() || to.is_null()) {
    if (to.contains("initial_parts") && to["initial_parts"] > 0) {
      difference.ignored_fields.insert("initial_parts");
    }
    subject["change"] = to.is_null() ? "removed" : "added";
    return add_difference(std::move(subject), difference);
  }
  json fields = from;
  fields.update(to);
  for (const auto& field : fields.items()) {
    compare_field(subject, field.key(), from[field.key()], to[field.key()],
                  difference);
  }
}

// Returns `size` entries by index, with "null" for those that are absent.
std::vector<std::string_view> sort_by_index(
    const std::vector<std::string_view>& entries,
    const pb::Numbering::Table& table, std::size_t size) {
  std::vector<std::string_view> sorted(size, "null");
  for (int position = 0, index = 0; position < std::ssize(entries);
       ++position) {
    index = table.index_steps().empty() ? position
                                        : index + table.index_steps(position);
    sorted[index] = entries[position];
  }
  return sorted;
}

std::size_t count_differences(json from, const json& to) {
  from["name"] = to["name"];
  PlantDifference difference;
  compare_entries("", std::move(from), to, difference);
  return difference.count;
}

// Compares `from` and `to`, which have one index. If the "renamed_from" that
// has taken effect for `from` is the name of `namesake` by now, the same field
// can also ask for a second rename.
absl::Status compare_repeatable_rename(std::string_view kind, const json& from,
                                       const json& to, const json& namesake,
                                       PlantDifference& difference) {
  if (to.is_null() || from["name"] != to["name"]) return absl::OkStatus();
  if (!to.contains("renamed_from")) {
    // Once that is stored, the field is unambiguous.
    add_difference({{"kind", kind},
                    {"name", to["name"]},
                    {"change", "changed"},
                    {"field", "renamed_from"},
                    {"from", from["renamed_from"]},
                    {"to", nullptr}},
                   difference);
    return absl::OkStatus();
  }
  const std::size_t count = count_differences(from, to);
  if (count == 0 || count < count_differences(namesake, to))
    return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "{0} {1}: renamed_from={2} has already taken effect, and another {0} has "
      "that name now; remove renamed_from to change {1}, or, to rename again, "
      "first apply the running plant's file without renamed_from",
      kind, to["name"].dump(), from["renamed_from"].dump()));
}

}  // namespace

absl::StatusOr<PlantDifference> compare_plant_files(
    const plant::PlantDefinition& definition, const PlantFileParts& current,
    const pb::Numbering& current_numbering, const PlantFileParts& edited,
    const pb::Numbering& edited_numbering) {
  PlantDifference difference;
  json from = current.fields;
  json to = edited.fields;
  std::map<std::string, std::pair<json, json>> calendars;
  for (const json& entry : from["calendars"])
    calendars[entry["name"]].first = entry;
  for (const json& entry : to["calendars"])
    calendars[entry["name"]].second = entry;
  from.erase("calendars");
  to.erase("calendars");
  compare_entries("plant", from, to, difference);
  if (edited_numbering.has_spares() && edited_numbering.revision() == 1) {
    compare_entries("plant", {{"name", "spare objects and sensor slots"}}, {},
                    difference);
  }
  for (const auto& [name, versions] : calendars) {
    compare_entries("calendar", versions.first, versions.second, difference);
  }
  const auto compare_sections =
      [&](std::string_view kind, auto entries, auto get_table,
          const plant::NameTable& names,
          const plant::NameHistory& history) -> absl::Status {
    const pb::Numbering::Table& table = (edited_numbering.*get_table)();
    const std::size_t size = table.index_steps_size() + table.removed_size();
    const auto former =
        sort_by_index(current.*entries, (current_numbering.*get_table)(), size);
    const auto next = sort_by_index(edited.*entries, table, size);
    for (std::size_t index = 0; index < size; ++index) {
      if (former[index] == next[index]) continue;
      compare_entries(kind, plant::parse_json_tree(former[index]),
                      plant::parse_json_tree(next[index]), difference);
    }
    for (const auto& [index, former_name] : history.declared_renames) {
      const auto namesake = names.find_index(former_name);
      if (!namesake || namesake == index) continue;
      TWINWARP_RETURN_IF_ERROR(compare_repeatable_rename(
          kind, plant::parse_json_tree(former[index]),
          plant::parse_json_tree(next[index]),
          plant::parse_json_tree(former[*namesake]), difference));
    }
    return absl::OkStatus();
  };
  TWINWARP_RETURN_IF_ERROR(compare_sections(
      "object", &PlantFileParts::objects, &pb::Numbering::objects,
      definition.object_names, definition.object_history));
  TWINWARP_RETURN_IF_ERROR(compare_sections(
      "sensor", &PlantFileParts::sensors, &pb::Numbering::sensors,
      definition.sensor_names, definition.sensor_history));
  return difference;
}

std::string format_difference(const nlohmann::json& entry) {
  const std::string change = entry["change"];
  std::string line = fmt::format("{} {}",
                                 change == "added"     ? '+'
                                 : change == "removed" ? '-'
                                                       : '~',
                                 entry["kind"].get<std::string>());
  if (!entry["name"].is_null()) line += " " + entry["name"].dump();
  if (change == "renamed")
    return line + ": renamed from " + entry["from"].dump();
  if (change != "changed") return line;
  const auto format_value = [](const nlohmann::json& value) {
    constexpr std::size_t kMaxSize = 200;
    const std::string text = value.is_null() ? "(none)" : value.dump();
    return text.size() <= kMaxSize ? text
                                   : fmt::format("{:.{}}...", text, kMaxSize);
  };
  return fmt::format("{}: {}: {} -> {}", line,
                     entry["field"].get<std::string>(),
                     format_value(entry["from"]), format_value(entry["to"]));
}

}  // namespace twinwarp
