#include "formats/csv/csv_layout.h"

#include <re2/re2.h>

#include <algorithm>
#include <array>

#include "formats/parse_number.h"

namespace twinwarp {
namespace {

constexpr auto kTimeUnits =
    std::to_array<std::string_view>({"s", "ms", "us", "ns"});

class LayoutFinder {
 public:
  LayoutFinder(const CsvHeader& header, const FieldOptions& fields)
      : header_(header), fields_(fields) {
    for (std::size_t column = 0; column < header.names.size(); ++column) {
      const std::string_view name = get_name_without_unit(header, column);
      const FieldRole role =
          fields.find_declared_role(header.row.cells[column]);
      // In a table, "T", "V" and "Q" are more often physical quantities.
      const bool is_letter =
          name.size() == 1 && name != "t" && role == FieldRole::kNone;
      roles_.push_back(role != FieldRole::kNone || is_letter
                           ? role
                           : fields.find_role(name));
      names_.push_back(canonicalize_name(name));
    }
  }

  CsvLayout find_layout() {
    find_time_columns();
    const std::optional<std::size_t> tag = find_best_column(FieldRole::kTag);
    if (tag) layout_.value = find_best_column(FieldRole::kValue);
    layout_.tags = layout_.locations = list_columns(FieldRole::kLocation);
    std::ranges::copy(list_columns(FieldRole::kDevice),
                      std::back_inserter(layout_.tags));
    if (layout_.value && fields_.tags.empty()) {
      layout_.tags.push_back(*tag);
    } else if (layout_.value) {
      find_declared_tag_columns();
    }
    if (layout_.value) {
      layout_.sequence = find_best_column(FieldRole::kSequence);
      layout_.text_value = find_column({"vvalue"});
    }
    find_quality_columns();
    return layout_;
  }

 private:
  std::vector<std::size_t> list_columns(FieldRole role) const {
    std::vector<std::size_t> columns;
    for (std::size_t column = 0; column < roles_.size(); ++column) {
      if (roles_[column] == role) columns.push_back(column);
    }
    return columns;
  }

  std::optional<std::size_t> find_best_column(FieldRole role) const {
    const std::vector<std::size_t> columns = list_columns(role);
    if (columns.empty()) return std::nullopt;
    return std::ranges::min(columns, {}, [this](std::size_t column) {
      return get_role_rank(get_name_without_unit(header_, column));
    });
  }

  std::optional<std::size_t> find_column(
      std::initializer_list<std::string_view> names) const {
    for (std::size_t column = 0; column < names_.size(); ++column) {
      if (contains_name(names, names_[column]) &&
          fields_.find_declared_role(header_.row.cells[column]) ==
              FieldRole::kNone) {
        return column;
      }
    }
    return std::nullopt;
  }

  void find_time_columns() {
    // WinCC's Time_ms is in millionths of a day, and TimeString is rounded.
    const std::optional<std::size_t> serial = find_column({"timems"});
    layout_.is_wincc = find_column({"varname"}) && find_column({"timestring"});
    if (layout_.is_wincc && serial && fields_.time.empty()) {
      layout_.time = serial;
      layout_.time_unit = "wincc";
      return;
    }
    layout_.time = find_best_column(FieldRole::kTime);
    if (!layout_.time) return;
    const TimeFieldName name =
        split_time_field_name(get_name_without_unit(header_, *layout_.time));
    const std::string unit = name.suffix.empty() ? header_.units[*layout_.time]
                                                 : std::string(name.suffix);
    if (contains_name(kTimeUnits, unit)) layout_.time_unit = unit;
    layout_.time_zone = parse_time_zone(unit);
    const bool is_time_of_day =
        name.base == "time" || name.base == "zeit" || name.base == "uhrzeit";
    if (is_time_of_day || !fields_.time.empty()) {
      layout_.is_date_optional = !is_time_of_day;
      layout_.date = find_column({"date", "datum"});
    }
    layout_.other_times = list_columns(FieldRole::kTime);
    // "time (UTC)" and "time (local)" are one time in two notations.
    std::erase_if(layout_.other_times, [&](std::size_t column) {
      return split_time_field_name(get_name_without_unit(header_, column))
                 .base == name.base;
    });
    layout_.milliseconds =
        find_column({"millitm", "ms", "msec", "millis", "milliseconds"});
  }

  void find_declared_tag_columns() {
    for (const std::string& name : fields_.tags) {
      for (const std::size_t column : list_columns(FieldRole::kTag)) {
        if (header_.row.cells[column] == name ||
            get_name_without_unit(header_, column) == name) {
          layout_.tags.push_back(column);
        }
      }
    }
  }

  void find_quality_columns() {
    const bool is_beside_oee = has_oee_figures(names_);
    for (const std::size_t column : list_columns(FieldRole::kQuality)) {
      const std::string& name = header_.row.cells[column];
      QualityCodes codes = fields_.get_quality_codes(
          name == fields_.quality ? name
                                  : get_name_without_unit(header_, column));
      codes.is_beside_oee = is_beside_oee;
      // The AVEVA (Wonderware) Historian derives Quality from OPCQuality.
      if (names_[column] == "quality" && find_column({"qualitydetail"})) {
        if (fields_.quality.empty() && find_column({"opcquality"})) continue;
        if (codes.convention == QualityCodes::Convention::kUnknown) {
          codes = {QualityCodes::Convention::kList, {"0", "133"}};
        }
      }
      layout_.qualities.push_back({column, std::move(codes)});
    }
  }

  const CsvHeader& header_;
  const FieldOptions& fields_;
  std::vector<FieldRole> roles_;
  std::vector<std::string> names_;
  CsvLayout layout_;
};

}  // namespace

CsvLayout CsvLayout::from_header(const CsvHeader& header,
                                 const FieldOptions& fields) {
  return LayoutFinder(header, fields).find_layout();
}

bool CsvLayout::has_role(std::size_t column) const {
  return column == time || column == date || column == milliseconds ||
         column == value || column == sequence ||
         std::ranges::count(qualities, column, &QualityColumn::column) > 0 ||
         std::ranges::count(tags, column) > 0;
}

std::optional<absl::TimeZone> parse_time_zone(const std::string& text) {
  static const RE2 kOffsetPattern(
      R"((?i)(?:UTC|GMT)(?: ?([+-])(\d\d?)(?::?(\d\d))?)?)");
  static const RE2 kNamePattern(R"([A-Z]\w+(/[A-Z][\w-]+)+)");
  std::string sign;
  std::string hours;
  std::string minutes;
  if (RE2::FullMatch(text, kOffsetPattern, &sign, &hours, &minutes)) {
    const int seconds = parse_exact_number<int>(hours).value_or(0) * 3600 +
                        parse_exact_number<int>(minutes).value_or(0) * 60;
    return absl::FixedTimeZone(sign == "-" ? -seconds : seconds);
  }
  absl::TimeZone zone;
  if (RE2::FullMatch(text, kNamePattern) && absl::LoadTimeZone(text, &zone)) {
    return zone;
  }
  return std::nullopt;
}

std::string_view get_name_without_unit(const CsvHeader& header,
                                       std::size_t column) {
  const std::string_view name = header.row.cells[column];
  if (header.units[column].empty()) return name;
  const std::string_view prefix =
      name.substr(0, std::min(name.find_first_of("(["), name.find("\uFF08")));
  return prefix.substr(0, prefix.find_last_not_of(' ') + 1);
}

void infer_convention(std::string_view cell, QualityColumn& quality) {
  using Convention = QualityCodes::Convention;
  quality.has_opc_da_code |= cell == "192";
  quality.has_state_code |= cell == "1" || cell == "2" || cell == "3";
  if (!quality.infers_convention) return;
  Convention& convention = quality.codes.convention;
  const Convention shown = infer_quality_convention(cell);
  if (shown == Convention::kUnknown || shown == convention) return;
  // A file that shows two conventions has none.
  quality.infers_convention = convention == Convention::kUnknown;
  convention = quality.infers_convention ? shown : Convention::kUnknown;
}

}  // namespace twinwarp
