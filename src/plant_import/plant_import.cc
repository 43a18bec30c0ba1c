#include "plant_import/plant_import.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/ascii.h"
#include "formats/unicode_text.h"
#include "plant/file/plant_file.h"

namespace twinwarp {
namespace {

using Json = nlohmann::ordered_json;
using Row = PlantTable::Row;

// Where a value of the plant file comes from.
struct Origin {
  // Null for a cell whose error is reported already.
  const PlantTable* table = nullptr;
  std::size_t row_number = 0;
  std::string field;
};

// An object, sensor or calendar.
struct Entry {
  Json fields;
  // By field of the plant file. The empty key has the entry's own row.
  std::vector<std::pair<std::string, Origin>> origins;
  // The notations among its weights or shares.
  bool has_percentage = false;
  bool has_weight_above_one = false;
};

// A break without days, below a row with `days_above`.
struct DailyBreak {
  std::string calendar_name;
  Json days_above;
  Origin origin;
  Json period;
};

// A row without a kind, below a break.
struct ImplicitShift {
  std::string calendar_name;
  Origin origin;
  Json period;
};

// Whether two shifts or breaks share a time of day, on days that may coincide.
bool may_periods_overlap(const Json& first, const Json& second) {
  const auto get_field = [](const Json& period, const char* field) {
    return period.value(field, Json());
  };
  const auto is_overnight = [&](const Json& period) {
    return get_field(period, "end") <= get_field(period, "start");
  };
  if (is_overnight(first) && is_overnight(second)) return true;
  const bool starts_before_end =
      get_field(first, "start") < get_field(second, "end");
  const bool ends_after_start =
      get_field(second, "start") < get_field(first, "end");
  if (is_overnight(first) || is_overnight(second)) {
    return starts_before_end || ends_after_start;
  }
  const Json days = get_field(first, "days");
  const Json other_days = get_field(second, "days");
  return starts_before_end && ends_after_start &&
         (!days.is_array() || !other_days.is_array() ||
          std::find_first_of(days.begin(), days.end(), other_days.begin(),
                             other_days.end()) != days.end());
}

constexpr std::string_view kBlankDaysReason =
    "is empty, which may mean every day or the days above; write the days, "
    "such as Mon-Sun";

// Returns an empty string for a blank or invalid cell.
std::string get_text(const Row& row, const char* field) {
  const auto value = row.values.find(field);
  return value != row.values.end() && value->is_string()
             ? value->get<std::string>()
             : "";
}

bool has_invalid_cell(const Row& row) {
  return std::any_of(row.values.begin(), row.values.end(),
                     [](const Json& value) { return value.is_null(); });
}

class PlantBuilder {
 public:
  void add_table(PlantTable& table) {
    table_ = &table;
    days_above_.reset();
    is_below_break_ = false;
    table.read_rows([this](Row& row) { add_row(row); });
  }

  // Reports the empty cells that are ambiguous, given all tables.
  void check_blank_cells() {
    for (const auto& [name, index] : object_indexes_) check_shares(index);
    for (const DailyBreak& entry : daily_breaks_) {
      const Json& shifts = find_calendar(entry.calendar_name)->fields["shifts"];
      // The days above are a second meaning only if they put the break in some
      // of its shifts, but not in all.
      Json merged = entry.period;
      merged["days"] = entry.days_above;
      bool fits_days_above = false;
      bool fits_other_days = false;
      for (const Json& shift : shifts) {
        fits_days_above |= may_periods_overlap(shift, merged);
        fits_other_days |= may_periods_overlap(shift, entry.period) &&
                           shift.value("days", Json()) != entry.days_above;
      }
      if (fits_days_above && fits_other_days) {
        entry.origin.table->add_error(entry.origin.row_number, "days",
                                      kBlankDaysReason);
      }
    }
    for (const ImplicitShift& entry : implicit_shifts_) {
      // `shifts` includes the row itself. A break would be in another shift.
      const Json& shifts = find_calendar(entry.calendar_name)->fields["shifts"];
      if (std::count_if(shifts.begin(), shifts.end(), [&](const Json& shift) {
            return may_periods_overlap(shift, entry.period);
          }) > 1) {
        entry.origin.table->add_error(
            entry.origin.row_number, "kind",
            "is empty below a break; write shift or break");
      }
    }
  }

  std::string format_plant() const {
    std::string text = "{\n  \"format\": 1";
    for (const auto& [field, entry] : attributes_) {
      text += fmt::format(",\n  \"{}\": {}", field, entry.fields.dump());
    }
    if (const auto calendars = sections_.find("calendars");
        calendars != sections_.end()) {
      text += ",\n  \"calendar\": " +
              calendars->second.front().fields["name"].dump();
    }
    for (const auto& [section, entries] : sections_) {
      text += fmt::format(",\n  \"{}\": [", section);
      for (const Entry& entry : entries) {
        text += &entry == entries.data() ? "\n    " : ",\n    ";
        text += entry.fields.dump();
      }
      text += "\n  ]";
    }
    return text + "\n}\n";
  }

  // Reports `error` at the cell that it comes from. Returns false if there is
  // none.
  bool locate_error(plant::PlantError error) const {
    static const RE2 kThresholdField(R"(thresholds\[(\d+)\]\.(.*))");
    if (std::size_t index = 0; RE2::FullMatch(
            std::string(error.field), kThresholdField, &index, &error.field)) {
      error.section = "thresholds";
      error.index = index;
    }
    const Entry* const entry = find_entry(error);
    if (entry == nullptr) return false;
    const std::string reason =
        error.value.empty() || error.value.starts_with('[')
            ? error.reason
            : error.value + ": " + error.reason;
    // The origin of "a.b" is also that of "a.b.c".
    for (std::string field = error.field; !field.empty(); field.resize(
             field.rfind('.') == std::string::npos ? 0 : field.rfind('.'))) {
      for (const auto& [key, origin] : entry->origins) {
        if (key != field) continue;
        if (origin.table != nullptr) {
          origin.table->add_error(origin.row_number, origin.field, reason);
        }
        return true;
      }
    }
    const Origin& row = entry->origins.front().second;
    const std::string parent = error.field.substr(0, error.field.find('.'));
    if (parent == error.field || parent == "changeover") {
      row.table->add_error(row.row_number, error.field, reason);
    } else {
      row.table->add_error(row.row_number, parent, error.field + ": " + reason);
    }
    return true;
  }

 private:
  const Entry* find_entry(const plant::PlantError& error) const {
    if (error.index) return &sections_.at(error.section)[*error.index];
    const auto entry =
        attributes_.find(error.field.substr(0, error.field.find('.')));
    return entry == attributes_.end() ? nullptr : &entry->second;
  }

  // A successor without a share would get no parts.
  void check_shares(std::size_t object_index) const {
    const Json& fields = sections_.at("objects")[object_index].fields;
    if (!fields.contains("shares") || !fields.contains("next")) return;
    for (const Json& successor : fields["next"]) {
      const auto name = successor.get<std::string>();
      if (fields["shares"].contains(name)) continue;
      plant::PlantError error;
      error.section = "objects";
      error.index = object_index;
      error.field = "shares." + name;
      error.reason =
          "is required, since another successor has a share; write 0 for no "
          "parts";
      locate_error(error);
    }
  }

  // Beside 45%, the weight 35 would be 3500%.
  void check_weight_notation(Entry& entry, const Row& row,
                             const char* field) const {
    if (has_invalid_cell(row) ||
        (entry.has_percentage && entry.has_weight_above_one))
      return;
    entry.has_percentage |= row.has_percentage;
    entry.has_weight_above_one |= !row.has_percentage && row.values[field] > 1;
    if (entry.has_percentage && entry.has_weight_above_one) {
      table_->add_error(row.number, field,
                        "percentages are mixed with numbers above 1; write % "
                        "in each row or in none");
    }
  }

  // The row `column`="Total" must have the sum of the weights above it.
  void check_total(const Entry& entry, const Row& row,
                   const std::string& column) const {
    // The weights may be rounded.
    constexpr double kRelativeTolerance = 0.05;
    if (has_invalid_cell(row)) return;
    double sum = 0;
    for (const Json& weight : entry.fields) sum += weight.get<double>();
    if (std::abs(row.values["weight"].get<double>() - sum) >
        kRelativeTolerance * sum) {
      table_->add_error(
          row.number, column,
          fmt::format("is the label of a total, but the weights above it add "
                      "up to {:g}; remove or rename the row",
                      sum));
    }
  }

  // A spreadsheet saves a merged cell only in its first row.
  void check_merged_shift_cells(const Row& row) {
    const auto has_text = [&](const char* field) {
      return row.values.contains(field) ||
             std::ranges::count(row.placeholder_fields,
                                std::string_view(field)) > 0;
    };
    if (has_text("kind")) {
      is_below_break_ = get_text(row, "kind") == "break";
    } else if (is_below_break_) {
      implicit_shifts_.push_back(
          {calendar_name_, {table_, row.number}, row.values});
    }
    if (row.values.contains("days")) {
      days_above_.emplace(row.values["days"]);
    } else if (has_text("days")) {
      days_above_.reset();
    } else if (days_above_ && get_text(row, "kind") == "break") {
      daily_breaks_.push_back(
          {calendar_name_, *days_above_, {table_, row.number}, row.values});
    } else if (days_above_) {
      table_->add_error(row.number, "days", kBlankDaysReason);
    }
  }

  // An area or a calendar exists by being named, so another spelling in `field`
  // would split it in two.
  void check_spelling(const Row& row, const char* field) {
    const std::string name = get_text(row, field);
    std::string key = fold_unicode(name);
    absl::RemoveExtraAsciiWhitespace(&key);
    if (key.ends_with('.')) key.pop_back();
    const std::string& first =
        first_spellings_.try_emplace({field, key}, name).first->second;
    if (first == name) return;
    table_->add_error(row.number, field,
                      fmt::format("\"{}\" is another spelling of \"{}\"; use "
                                  "one spelling, or a different name",
                                  name, first));
  }

  void add_row(Row& row) {
    const TableKind kind = table_->get_kind();
    if (kind == TableKind::kObjects) {
      check_spelling(row, "area");
      object_indexes_.emplace(get_text(row, "name"),
                              sections_["objects"].size());
      return add_entry("objects", row);
    }
    if (kind == TableKind::kSensors) return add_entry("sensors", row);
    if (kind == TableKind::kVariants) return add_attribute("variant", row);
    if (kind == TableKind::kColors) return add_attribute("color", row);
    if (kind == TableKind::kShifts) return add_shift(row);
    if (kind == TableKind::kLinks) return add_link(row);
    if (has_invalid_cell(row)) return;
    if (kind == TableKind::kThresholds) return add_threshold(row);
    if (kind == TableKind::kCycleTimes) return add_cycle_time(row);
    kind == TableKind::kHolidays ? add_holiday(row) : add_changeover(row);
  }

  Entry create_entry(const Row& row) const {
    return {Json::object(), {{"", {table_, row.number}}}};
  }

  void add_origin(Entry& entry, const std::string& key, const Row& row,
                  const char* field) const {
    const bool is_reported =
        row.values.contains(field) && row.values[field].is_null();
    entry.origins.push_back(
        {key, {is_reported ? nullptr : table_, row.number, field}});
  }

  void add_entry(const char* section, Row& row) {
    Entry& entry = sections_[section].emplace_back(create_entry(row));
    entry.fields.get_ref<Json::object_t&>().reserve(row.values.size());
    for (const auto& item : row.values.items()) {
      const std::string& field = item.key();
      const std::size_t dot = field.find('.');
      if (item.value().is_null()) {
        entry.origins.push_back({field, {}});
      } else if (dot == std::string::npos) {
        entry.fields[field] = std::move(item.value());
      } else {
        entry.fields[field.substr(0, dot)][field.substr(dot + 1)] =
            item.value();
      }
    }
  }

  void add_attribute(const std::string& column, const Row& row) {
    const std::string name = get_text(row, column.c_str());
    if (name.empty()) return;
    Entry& entry =
        attributes_.emplace(column + 's', create_entry(row)).first->second;
    if (is_total_label(name)) return check_total(entry, row, column);
    check_weight_notation(entry, row, "weight");
    if (entry.fields.contains(name)) {
      return table_->add_error(row.number, column,
                               fmt::format("\"{}\" is listed twice", name));
    }
    entry.fields[name] = has_invalid_cell(row) ? Json(1) : row.values["weight"];
    add_origin(entry, column + "s." + name, row, "weight");
  }

  Entry* find_calendar(const std::string& name) {
    const auto calendars = sections_.find("calendars");
    if (calendars == sections_.end()) return nullptr;
    for (Entry& entry : calendars->second) {
      if (name.empty() || entry.fields["name"] == name) return &entry;
    }
    return nullptr;
  }

  void add_shift(const Row& row) {
    const std::string name = get_text(row, "calendar");
    check_spelling(row, "calendar");
    // A blank cell continues the calendar of the row above, as merged cells do.
    if (!name.empty() && name != calendar_name_) {
      calendar_name_ = name;
      days_above_.reset();
      is_below_break_ = false;
    }
    check_merged_shift_cells(row);
    Entry* calendar = find_calendar(calendar_name_);
    if (calendar == nullptr) {
      calendar = &sections_["calendars"].emplace_back(create_entry(row));
      calendar->fields = {{"name", calendar_name_}, {"shifts", Json::array()}};
      add_origin(*calendar, "name", row, "calendar");
      if (name.empty())
        first_spellings_[{"calendar", calendar_name_}] = calendar_name_;
    }
    if (const std::string zone = get_text(row, "time_zone"); !zone.empty()) {
      const auto [first, is_new] =
          calendar->fields.emplace("time_zone", Json(zone));
      if (is_new) add_origin(*calendar, "time_zone", row, "time_zone");
      if (*first != zone) {
        table_->add_error(
            row.number, "time_zone",
            fmt::format("\"{}\" differs from {}, the zone of this calendar",
                        zone, first->dump()));
      }
    }
    const std::string kind = get_text(row, "kind");
    if (!kind.empty() && kind != "shift" && kind != "break") {
      table_->add_error(row.number, "kind",
                        fmt::format("\"{}\" is not shift or break", kind));
    }
    if (has_invalid_cell(row)) return;
    Json interval = {{"start", row.values["start"]},
                     {"end", row.values["end"]}};
    if (row.values.contains("days")) interval["days"] = row.values["days"];
    if (row.values.contains("shift") && kind != "break")
      interval["name"] = row.values["shift"];
    calendar->fields[kind == "break" ? "breaks" : "shifts"].push_back(interval);
  }

  void add_threshold(const Row& row) {
    Entry& entry = sections_["thresholds"].emplace_back(create_entry(row));
    entry.fields["object"] = get_text(row, "object");
    entry.fields["part_count"][get_text(row, "bound")] =
        row.values.value("part_count", Json());
  }

  void add_holiday(const Row& row) {
    const std::string name = get_text(row, "calendar");
    if (find_calendar(name) == nullptr) {
      return table_->add_error(
          row.number, "calendar",
          fmt::format("no shift has calendar=\"{}\"", name));
    }
    for (Entry& calendar : sections_["calendars"]) {
      if (!name.empty() && calendar.fields["name"] != name) continue;
      calendar.fields["holidays"].push_back(row.values["holiday"]);
      add_origin(calendar, "holidays", row, "holiday");
    }
  }

  // Reports a name that no object has.
  Entry* find_object(const Row& row, const char* field) {
    const std::string name = get_text(row, field);
    if (name.empty()) return nullptr;
    const auto index = object_indexes_.find(name);
    if (index != object_indexes_.end())
      return &sections_["objects"][index->second];
    table_->add_error(row.number, field,
                      fmt::format("no object is named \"{}\"", name));
    return nullptr;
  }

  void add_link(const Row& row) {
    Entry* const object = find_object(row, "from");
    Entry* const receiver = find_object(row, "to");
    if (object == nullptr) return;
    if (receiver == nullptr) {
      object->origins.insert(object->origins.begin() + 1, {"next", {}});
      return;
    }
    const std::string successor = get_text(row, "to");
    Json& next = object->fields["next"];
    if (std::count(next.begin(), next.end(), successor) > 0) {
      return table_->add_error(row.number, "to", "the link is listed twice");
    }
    next.push_back(successor);
    add_origin(*object, "next", row, "to");
    if (row.values.contains("variants")) {
      const std::string component = get_text(row, "from");
      receiver->fields["component_variants"][component] =
          row.values["variants"];
      add_origin(*receiver, "component_variants." + component, row, "variants");
      add_origin(*receiver, "component_variants", row, "variants");
    }
    add_origin(*object, "shares." + successor, row, "share");
    if (!row.values.contains("share")) return;
    check_weight_notation(*object, row, "share");
    object->fields.emplace("routing", Json("percentage"));
    object->fields["shares"][successor] =
        has_invalid_cell(row) ? Json(1) : row.values["share"];
    add_origin(*object, "shares", row, "share");
  }

  void add_cycle_time(const Row& row) {
    Entry* const object = find_object(row, "object");
    if (object == nullptr) return;
    const std::string variant = get_text(row, "variant");
    if (!object->fields["variant_cycle_times"]
             .emplace(variant, Json(row.values["cycle_time"]))
             .second) {
      return table_->add_error(row.number, "variant",
                               "the cycle time is listed twice");
    }
    add_origin(*object, "variant_cycle_times." + variant, row, "variant");
    add_origin(*object, "variant_cycle_times", row, "object");
  }

  void add_changeover(const Row& row) {
    Entry* const object = find_object(row, "object");
    if (object == nullptr) return;
    const std::string from = get_text(row, "from");
    const std::string to = get_text(row, "to");
    const auto colors = attributes_.find("colors");
    const bool is_by_color =
        colors != attributes_.end() && (colors->second.fields.contains(from) ||
                                        colors->second.fields.contains(to));
    Json& changeover = object->fields["changeover"];
    changeover.emplace("by", Json(is_by_color ? "color" : "variant"));
    if (!changeover["matrix"][from]
             .emplace(to, Json(row.values["time"]))
             .second) {
      return table_->add_error(row.number, "to",
                               "the changeover is listed twice");
    }
    add_origin(*object, fmt::format("changeover.matrix.{}.{}", from, to), row,
               "to");
    add_origin(*object, "changeover.matrix." + from, row, "from");
  }

  const PlantTable* table_ = nullptr;
  // "variants" and "colors".
  std::map<std::string, Entry> attributes_;
  // "calendars", "objects" and "sensors".
  std::map<std::string, std::vector<Entry>> sections_;
  absl::flat_hash_map<std::string, std::size_t> object_indexes_;
  // By field and folded name.
  std::map<std::pair<std::string, std::string>, std::string> first_spellings_;
  std::string calendar_name_ = "default";
  // The last cells that are not empty in the current table and calendar.
  std::optional<Json> days_above_;
  bool is_below_break_ = false;
  std::vector<DailyBreak> daily_breaks_;
  std::vector<ImplicitShift> implicit_shifts_;
};

}  // namespace

ImportResult import_plant(std::span<const TableFile> files,
                          const TableOptions& options) {
  ImportResult result;
  std::vector<PlantTable> tables;
  for (const TableFile& file : files) {
    auto table = PlantTable::open_table(file, options, result.errors);
    if (table) tables.push_back(*std::move(table));
  }
  // Each reference to a missing table would be another error.
  if (tables.size() < files.size()) return result;
  std::ranges::stable_sort(tables, {}, &PlantTable::get_kind);
  PlantBuilder builder;
  for (PlantTable& table : tables) builder.add_table(table);
  builder.check_blank_cells();
  result.plant_text = builder.format_plant();
  for (const plant::PlantError& error :
       plant::validate_plant(result.plant_text)) {
    if (!builder.locate_error(error)) {
      result.errors.push_back({.message = error.format_message()});
    }
  }
  std::ranges::stable_sort(result.errors, {}, [](const TableError& error) {
    return std::tie(error.path, error.row, error.column);
  });
  return result;
}

}  // namespace twinwarp
