#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "absl/container/flat_hash_set.h"
#include "base/status.h"
#include "formats/csv/csv_layout.h"
#include "formats/csv/csv_readers.h"
#include "formats/parse_number.h"

namespace twinwarp {
namespace {

// A column of values: that of a long table, or one tag of a wide table.
struct ValueColumn {
  std::size_t column = 0;
  // The last segment of the tag in a wide table.
  std::string tag;
  // Columns such as "TAG Quality", which replace those of the layout.
  std::vector<QualityColumn> qualities;
};

// A column that yields no reading.
struct SkippedColumn {
  std::size_t column = 0;
  // Empty if the column's tag was refused.
  std::string rule;
};

// Whether `cell` has only the characters of a number or a numeric timestamp.
bool is_numeric_cell(std::string_view cell) {
  return cell.find_first_of("0123456789") != std::string_view::npos &&
         cell.find_first_not_of("0123456789-:.,/+ TZ") ==
             std::string_view::npos;
}

// Returns nothing unless `cell` is a decimal number, with an optional unit.
std::optional<std::size_t> count_integer_digits(std::string_view cell) {
  static const RE2 kNumber(R"([-+]?(\d+)(?:[.,]\d+)?\D*)");
  std::string digits;
  if (!RE2::FullMatch(std::string(cell), kNumber, &digits)) return std::nullopt;
  return digits.size();
}

// A cycle time such as "55" is no timestamp in the notation of `time_cell`.
bool is_possible_timestamp(std::string_view cell, std::string_view time_cell) {
  const std::optional<std::size_t> digit_count = count_integer_digits(cell);
  if (digit_count) return digit_count == count_integer_digits(time_cell);
  return cell.find_first_of("0123456789") != std::string_view::npos;
}

bool is_time_of_day(std::string_view cell) {
  static const RE2 kPattern(R"(\d\d?:\d\d(:\d\d([.,]\d+)?)?( ?[AaPp][Mm])?)");
  return RE2::FullMatch({cell.data(), cell.size()}, kPattern);
}

// Accepts midnight, which spreadsheets append to a date.
bool is_bare_date(const std::string& cell) {
  static const RE2 kPattern(
      R"((\d{1,4}[-./ ]\w+[-./ ]\d{1,4}|\d{5}|\d{8})([ T]0?0:00[0:.,]*Z?)?)");
  return RE2::FullMatch(cell, kPattern);
}

// Like find_quality_subject, but also for "SpeedQuality" and "Quality (Speed)".
std::optional<std::string> find_column_subject(const std::string& name) {
  if (const auto subject = find_quality_subject(name))
    return std::string(*subject);
  static const RE2 kPattern(
      R"((.+?)(?:Quality|StatusCode)|(?i:quality)[ _.:(\[-]+(.+?)[)\]]?)");
  std::string prefix;
  std::string suffix;
  if (!RE2::FullMatch(name, kPattern, &prefix, &suffix)) return std::nullopt;
  return prefix + suffix;
}

absl::Status create_repeated_quality_error() {
  return absl::InvalidArgumentError(
      "a repeated quality column must follow exactly one tag; name it \"TAG "
      "Quality\"");
}

class HistorianReader {
 public:
  HistorianReader(const CsvHeader& header, ReadingCollector& collector)
      : header_(header),
        collector_(collector),
        fields_(collector.get_options().fields),
        layout_(CsvLayout::from_header(header, fields_)),
        time_column_(layout_.time.value_or(0)) {
    collector.set_header(header);
    collector.start_row(header.row.number);
    collector.get_number_format().set_separator(header.separator);
    TimeFormat& format = collector.get_time_format();
    if (layout_.time_zone) format.zone = layout_.time_zone;
    if (format.unit.empty() || layout_.time_unit == "wincc") {
      format.unit = layout_.time_unit;
    }
    if (!layout_.value) release_sensor_columns();
    classify_columns();
    find_repeated_time_columns();
    find_context_columns();
    for (const SkippedColumn& skipped : skipped_columns_) {
      constexpr auto kNames = std::to_array<std::string_view>(
          {"unit", "units", "uom", "engunit", "engunits", "einheit"});
      if (layout_.value && !is_unused_in_wide_table(skipped.column) &&
          contains_name(kNames,
                        canonicalize_name(header_.names[skipped.column]))) {
        unit_column_ = skipped.column;
      }
    }
  }

  absl::Status check_declared_columns() const {
    std::vector<std::string> names = fields_.tags;
    names.insert(names.end(), {fields_.time, fields_.value, fields_.quality});
    for (const std::string& name : names) {
      if (name.empty() || find_column(name)) continue;
      return absl::InvalidArgumentError(fmt::format(
          "row {}: the header has no column \"{}\"", header_.row.number, name));
    }
    if (layout_.time) return absl::OkStatus();
    return absl::InvalidArgumentError("the header has no time column");
  }

  // See CsvHeader::is_valid_row.
  bool is_valid_row(const CsvRow& row) const {
    if (!collector_.is_timestamp(get_time_text(row))) return false;
    if (!layout_.value) return row.column_count > 1;
    // A tag map may ignore any tag by a prefix.
    const SeriesResolver& resolver = collector_.get_resolver();
    return row.column_count > *layout_.value &&
           (resolver.has_tag_map() ||
            resolver.is_known_series(get_series_name(row, "")));
  }

  // The first pass learns the conventions of the file.
  void inspect_row(const CsvRow& row) {
    if (is_units_row(row)) return;
    collector_.start_row(row.number);
    check_changed_header(row);
    infer_date_order(get_time_text(row), collector_.get_time_format());
    find_unused_time_of_day(row);
    for (ValueColumn& value : value_columns_) {
      if (const std::string_view cell =
              row.get_cell(select_value_column(row, value));
          !cell.empty()) {
        collector_.add_number_sample(get_series_name(row, value.tag), cell);
      }
      for (QualityColumn& quality : value.qualities)
        infer_convention(row.get_cell(quality.column), quality);
    }
    for (QualityColumn& quality : layout_.qualities)
      infer_convention(row.get_cell(quality.column), quality);
  }

  // Call this after the first pass.
  absl::Status check_time_of_day() const {
    if (has_time_of_day_ || !unused_time_of_day_) return absl::OkStatus();
    return absl::InvalidArgumentError(fmt::format(
        "column \"{:.80}\" has only dates, and column \"{:.80}\" has times of "
        "day; name the time of the values with --time-field",
        format_column_name(time_column_),
        format_column_name(*unused_time_of_day_)));
  }

  void read_row(const CsvRow& row) {
    collector_.start_row(row.number);
    if (is_units_row(row)) {
      units_row_ = row;
      return collector_.add_ignored("row of units");
    }
    check_repeated_times(row);
    if (layout_.value) return read_long_row(row);
    check_unpaired_qualities(row);
    // The quality of a row without values describes every tag.
    const bool has_only_bad_quality =
        has_bad_quality(row, layout_.qualities) &&
        std::ranges::all_of(tag_columns_, [&](std::size_t column) {
          return row.get_cell(column).empty();
        });
    // In a wide table an empty cell is no reading, unless it has a quality.
    const auto has_reading = [&](const ValueColumn& value) {
      return !row.get_cell(value.column).empty() ||
             (value.qualities.empty() ? has_only_bad_quality
                                      : has_bad_quality(row, value.qualities));
    };
    const std::size_t value_count =
        std::ranges::count_if(value_columns_, has_reading);
    count_skipped_cells(row);
    const std::optional<Time> time = accept_time(row, value_count);
    if (!time) return;
    for (const ValueColumn& value : value_columns_) {
      if (!has_reading(value)) continue;
      const auto sensor = collector_.accept_series(
          value.column, get_series_name(row, value.tag));
      if (sensor) read_value(row, value, *sensor, {.time = *time});
    }
  }

 private:
  std::optional<std::size_t> find_column(std::string_view name) const {
    for (std::size_t column = 0; column < header_.names.size(); ++column) {
      if (header_.row.cells[column] == name ||
          get_name_without_unit(header_, column) == name) {
        return column;
      }
    }
    return std::nullopt;
  }

  bool is_known_tag(std::string_view tag) const {
    return collector_.get_resolver().is_known_series({.tag = std::string(tag)});
  }

  bool is_robot_column(std::size_t column) const {
    const std::string_view name = get_name_without_unit(header_, column);
    return contains_name(kRobotFieldNames, canonicalize_name(name)) &&
           fields_.find_declared_role(name) == FieldRole::kNone;
  }

  void find_unused_time_of_day(const CsvRow& row) {
    if (has_time_of_day_ || !fields_.time.empty()) return;
    const std::string time = get_time_text(row);
    if (!is_bare_date(time)) {
      has_time_of_day_ = collector_.is_timestamp(time);
      return;
    }
    for (const SkippedColumn& skipped : skipped_columns_) {
      if (!unused_time_of_day_ && is_time_of_day(row.get_cell(skipped.column)))
        unused_time_of_day_ = skipped.column;
    }
  }

  // The rows below another header would be read with the wrong columns.
  void check_changed_header(const CsvRow& row) {
    if (std::ranges::any_of(row.cells, is_numeric_cell) ||
        std::ranges::none_of(
            row.cells,
            [this](const std::string& cell) {
              return fields_.find_role(cell) == FieldRole::kTime ||
                     fields_.find_role(
                         trim_spaces(std::string_view(cell).substr(
                             0, cell.find_first_of("([")))) == FieldRole::kTime;
            }) ||
        is_calendar_time(get_time_text(row))) {
      return;
    }
    const CsvHeader other = create_csv_header(row, header_.separator);
    for (std::size_t column = 0; column < other.names.size(); ++column) {
      if (column < header_.names.size() &&
          other.names[column] == header_.names[column] &&
          other.units[column] == header_.units[column]) {
        continue;
      }
      return collector_.add_fatal_error(
          column, absl::InvalidArgumentError(
                      fmt::format("the header changes to \"{:.80}\"; put each "
                                  "table in a file of its own",
                                  row.cells[column])));
    }
  }

  // Finds "time", "time.1" and "TAG time" beside the column "time".
  void find_repeated_time_columns() {
    if (layout_.value && !fields_.time.empty()) return;
    const absl::flat_hash_set<std::string> names(header_.names.begin(),
                                                 header_.names.end());
    for (const auto used : {layout_.time, layout_.date, layout_.milliseconds}) {
      if (!used) continue;
      const std::string& used_name = header_.names[*used];
      for (std::size_t column = 0; column < header_.names.size(); ++column) {
        const std::string& name = header_.names[column];
        const std::size_t separator = name.find_last_of("_.");
        const bool has_same_name =
            name.substr(0, name.find_last_not_of("0123456789_.") + 1) ==
                used_name ||
            (!layout_.value && name.substr(separator + 1) == used_name &&
             names.contains(name.substr(0, separator)));
        if (has_same_name && column != used &&
            header_.units[column] == header_.units[*used] &&
            fields_.find_declared_role(header_.row.cells[column]) !=
                FieldRole::kIgnored &&
            !is_known_tag(get_column_tag(column))) {
          repeated_times_.emplace_back(column, *used);
        }
      }
    }
  }

  void check_repeated_times(const CsvRow& row) {
    for (const auto& [column, used] : repeated_times_) {
      const std::string_view cell = row.get_cell(column);
      if (cell.empty() || cell == row.get_cell(used)) continue;
      if (used != layout_.milliseconds &&
          !is_possible_timestamp(cell, row.get_cell(used))) {
        continue;
      }
      collector_.add_fatal_error(
          column, absl::InvalidArgumentError(
                      fmt::format("\"{:.60}\" differs from the time in column "
                                  "{}; export one time for each row",
                                  cell, format_column(used))));
    }
  }

  // In a wide table a known tag has no other role, whatever its name.
  void release_sensor_columns() {
    const auto is_tag_column = [this](std::size_t column) {
      const std::string& name = header_.row.cells[column];
      return is_known_tag(name) &&
             fields_.find_declared_role(name) == FieldRole::kNone;
    };
    std::erase_if(layout_.tags, is_tag_column);
    // "Robot" may also be a tag that a rule such as "*" ignores.
    std::erase_if(layout_.tags, [this](std::size_t column) {
      return is_robot_column(column) &&
             collector_.get_resolver()
                     .resolve_series({.tag = header_.row.cells[column]})
                     .outcome == SeriesResolution::Outcome::kIgnored;
    });
    std::erase_if(layout_.qualities, [&](const QualityColumn& quality) {
      return is_tag_column(quality.column);
    });
    std::erase_if(layout_.other_times, is_tag_column);
    if (layout_.milliseconds && is_tag_column(*layout_.milliseconds)) {
      layout_.milliseconds.reset();
    }
  }

  void classify_columns() {
    if (layout_.value) value_columns_.push_back({*layout_.value});
    std::vector<std::size_t> tag_columns;
    for (std::size_t column = 0; column < header_.names.size(); ++column) {
      if (layout_.has_role(column)) continue;
      if (layout_.value && !is_unused_in_wide_table(column) &&
          is_tool_field(get_name_without_unit(header_, column))) {
        tool_columns_.push_back(column);
      } else if (layout_.value || is_unused_in_wide_table(column)) {
        skipped_columns_.push_back({column, format_unused_rule(column)});
      } else {
        tag_columns.push_back(column);
      }
    }
    classify_tag_columns(tag_columns);
    if (layout_.value) return;
    assign_repeated_qualities(tag_columns);
    find_unpaired_qualities();
  }

  // The skipped columns of a wide table are tags, times or comments.
  void find_context_columns() {
    context_columns_ = layout_.locations;
    if (!layout_.value) return;
    for (const SkippedColumn& skipped : skipped_columns_) {
      const std::size_t column = skipped.column;
      const std::string_view name = get_name_without_unit(header_, column);
      const FieldRole role = fields_.find_role(name);
      // AVEVA's and WinCC's exports repeat the value, quality and time.
      const bool describes_value =
          role == FieldRole::kTime || role == FieldRole::kValue ||
          role == FieldRole::kQuality || column == layout_.text_value ||
          canonicalize_name(name) == "qualitydetail";
      if (!describes_value && !is_unused_in_wide_table(column)) {
        context_columns_.push_back(column);
      }
    }
  }

  void record_context(const CsvRow& row, SensorIndex sensor) {
    if (context_columns_.empty()) return;
    ContextFields context;
    for (const std::size_t column : context_columns_)
      context.emplace_back(header_.row.cells[column], row.get_cell(column));
    collector_.record_context(sensor, context);
  }

  // Each of several quality columns with one name belongs to the tag before it.
  void assign_repeated_qualities(const std::vector<std::size_t>& tag_columns) {
    std::map<std::string, std::vector<QualityColumn>> qualities_by_name;
    for (const QualityColumn& quality : layout_.qualities) {
      qualities_by_name[header_.names[quality.column]].push_back(quality);
    }
    if (qualities_by_name.size() == layout_.qualities.size()) return;
    layout_.qualities.clear();
    for (const auto& [name, qualities] : qualities_by_name) {
      if (qualities.size() == 1) {
        layout_.qualities.push_back(qualities[0]);
      } else {
        assign_qualities_to_tags(qualities, tag_columns);
      }
    }
    for (ValueColumn& value : value_columns_) {
      if (value.qualities.empty()) continue;
      std::ranges::copy(layout_.qualities, std::back_inserter(value.qualities));
    }
  }

  void assign_qualities_to_tags(const std::vector<QualityColumn>& qualities,
                                const std::vector<std::size_t>& tag_columns) {
    auto tag = tag_columns.begin();
    for (const QualityColumn& quality : qualities) {
      if (std::ranges::lower_bound(tag_columns, quality.column) - tag != 1) {
        return add_ambiguous_qualities(
            std::span(qualities).subspan(tag - tag_columns.begin()));
      }
      const auto value =
          std::ranges::find(value_columns_, *tag++, &ValueColumn::column);
      if (value != value_columns_.end()) value->qualities.push_back(quality);
    }
  }

  // A column "Status" may hold machine states, so only a bad quality in it is
  // an error.
  void add_ambiguous_qualities(std::span<const QualityColumn> qualities) {
    using Convention = QualityCodes::Convention;
    for (const QualityColumn& quality : qualities) {
      if (quality.codes.convention != Convention::kNames &&
          quality.codes.convention != Convention::kNamesOrOpcUa) {
        return collector_.add_fatal_error(quality.column,
                                          create_repeated_quality_error());
      }
      layout_.qualities.emplace_back(quality).has_ambiguous_tag = true;
    }
  }

  std::string format_column_name(std::size_t column) const {
    const std::string& name = header_.row.cells[column];
    return name.empty() ? format_column(column) : name;
  }

  std::string format_unused_rule(std::size_t column) const {
    return "unused column " + format_column_name(column);
  }

  bool is_unused_in_wide_table(std::size_t column) const {
    const std::string& name = header_.row.cells[column];
    return fields_.find_declared_role(format_column_name(column)) ==
               FieldRole::kIgnored ||
           fields_.find_declared_role(get_name_without_unit(header_, column)) ==
               FieldRole::kIgnored ||
           name.empty() ||
           ((header_.is_comment_column(column) ||
             fields_.find_role(get_name_without_unit(header_, column)) ==
                 FieldRole::kTime) &&
            !is_known_tag(get_column_tag(column)));
  }

  std::string get_column_tag(std::size_t column) const {
    const std::string& name = header_.row.cells[column];
    const std::string_view bare_name = get_name_without_unit(header_, column);
    return std::string(
        !is_known_tag(name) && is_known_tag(bare_name) ? bare_name : name);
  }

  void classify_tag_columns(const std::vector<std::size_t>& columns) {
    SubjectIndex names;
    for (const std::size_t column : columns)
      names.add_name(header_.row.cells[column]);
    // The column "TAG Quality" belongs to the column "TAG".
    absl::flat_hash_map<std::string_view, std::size_t> quality_columns;
    std::map<std::size_t, std::string> subjects;
    for (const std::size_t column : columns) {
      const std::string& name = header_.row.cells[column];
      const std::optional<std::string> subject = find_column_subject(name);
      const auto described = subject ? names.find_name(*subject) : std::nullopt;
      if (!described || described == name || is_known_tag(name) ||
          !quality_columns.emplace(*described, column).second) {
        tag_columns_.push_back(column);
      } else {
        subjects.emplace(column, *subject);
      }
    }
    // One tag may have a column for each of several units.
    for (const auto& [column, subject] : subjects) {
      for (const std::string_view described : names.list_names(subject))
        quality_columns.emplace(described, column);
    }
    absl::flat_hash_map<SensorIndex, std::size_t> columns_by_sensor;
    for (const std::size_t column : tag_columns_) {
      const std::string tag = get_column_tag(column);
      if (layout_.tags.empty() &&
          !accept_column(column, tag, columns_by_sensor)) {
        continue;
      }
      value_columns_.push_back({column, tag});
      if (const auto entry = quality_columns.find(header_.row.cells[column]);
          entry != quality_columns.end()) {
        value_columns_.back().qualities.push_back(
            {entry->second,
             fields_.get_quality_codes(header_.row.cells[entry->second])});
      }
    }
  }

  // Finds a column such as "Speed.Quality" beside "Speed.PV", which a prefix
  // rule of the tag map ignores.
  void find_unpaired_qualities() {
    std::set<std::string> keys;
    for (const ValueColumn& value : value_columns_) {
      if (value.qualities.empty()) keys.insert(canonicalize_subject(value.tag));
    }
    for (const SkippedColumn& skipped : skipped_columns_) {
      if (!skipped.rule.ends_with('*')) continue;
      const std::string& name = header_.row.cells[skipped.column];
      const std::string subject =
          canonicalize_subject(find_column_subject(name).value_or(""));
      if (const auto key = keys.lower_bound(subject);
          !subject.empty() && key != keys.end() && key->starts_with(subject)) {
        unpaired_qualities_.push_back(
            {skipped.column, fields_.get_quality_codes(name)});
      }
    }
  }

  void check_unpaired_qualities(const CsvRow& row) {
    for (const QualityColumn& quality : unpaired_qualities_) {
      if (!has_bad_quality(row, {&quality, 1})) continue;
      collector_.add_fatal_error(
          quality.column,
          absl::InvalidArgumentError(
              "the column may be the quality of a tag with a similar name; "
              "name it \"TAG Quality\", or give it to --ignore-field"));
    }
  }

  // Reports an unknown tag once, instead of in each row.
  bool accept_column(
      std::size_t column, const std::string& tag,
      absl::flat_hash_map<SensorIndex, std::size_t>& columns_by_sensor) {
    using Outcome = SeriesResolution::Outcome;
    SeriesResolution resolution =
        collector_.get_resolver().resolve_series({.tag = tag});
    if (resolution.outcome == Outcome::kSensor) {
      const auto [entry, is_new] =
          columns_by_sensor.emplace(resolution.sensor, column);
      if (is_new) return true;
      resolution.reason =
          fmt::format("column {} has the same sensor; ignore one of the two",
                      format_column(entry->second));
    }
    SkippedColumn skipped{column};
    if (resolution.outcome == Outcome::kIgnored) {
      skipped.rule = resolution.reason;
    } else {
      collector_.add_error(column,
                           absl::InvalidArgumentError(resolution.reason), 0);
    }
    skipped_columns_.push_back(std::move(skipped));
    return false;
  }

  // Such a row follows the header, and has units in place of values.
  bool is_units_row(const CsvRow& row) const {
    return row.number == header_.row.number + 1 &&
           (!layout_.value || row.get_cell(layout_.tags.back()).empty()) &&
           std::ranges::none_of(row.cells,
                                [](const std::string& cell) {
                                  return cell != "-" &&
                                         cell.find_first_of("-0123456789") == 0;
                                }) &&
           !is_calendar_time(get_time_text(row));
  }

  std::string get_time_text(const CsvRow& row) const {
    const std::string_view time = row.get_cell(time_column_);
    if (!layout_.date || (layout_.is_date_optional && !is_time_of_day(time)))
      return std::string(time);
    return fmt::format("{} {}", row.get_cell(*layout_.date), time);
  }

  SeriesName get_series_name(const CsvRow& row, const std::string& tag) const {
    if (layout_.tags.empty()) return {.tag = tag};
    if (layout_.tags.size() == 1 && tag.empty() && tool_columns_.empty()) {
      return {.tag = std::string(row.get_cell(layout_.tags[0]))};
    }
    using Kind = PathSegment::Kind;
    std::vector<PathSegment> path;
    for (const std::size_t column : layout_.tags) {
      const bool is_robot = is_robot_column(column);
      if (is_robot && row.get_cell(column).empty()) continue;
      const bool is_location =
          std::ranges::count(layout_.locations, column) > 0;
      path.push_back({std::string(row.get_cell(column)),
                      is_location ? Kind::kContext : Kind::kName, is_robot});
    }
    if (!layout_.value) path.push_back({tag});
    for (const std::size_t column : tool_columns_) {
      if (row.get_cell(column).empty()) continue;
      path.insert(
          path.end() - 1,
          {.text = row.cells[column], .kind = Kind::kDevice, .is_tool = true});
    }
    return SeriesName::from_path(path, SeriesForm::kField);
  }

  // Includes a quality without a certain meaning.
  static bool has_bad_quality(const CsvRow& row,
                              std::span<const QualityColumn> qualities) {
    return std::ranges::any_of(qualities, [&](const QualityColumn& quality) {
      return !parse_is_good_quality(row.get_cell(quality.column), quality.codes)
                  .value_or(false);
    });
  }

  std::size_t select_value_column(const CsvRow& row,
                                  const ValueColumn& value) const {
    const auto is_null = [&](std::size_t column) {
      const std::string name = canonicalize_name(row.get_cell(column));
      return name.empty() || name == "null" || name == "(null)";
    };
    return layout_.text_value && is_null(value.column) &&
                   !is_null(*layout_.text_value)
               ? *layout_.text_value
               : value.column;
  }

  void count_skipped_cells(const CsvRow& row) {
    for (const SkippedColumn& skipped : skipped_columns_) {
      if (row.get_cell(skipped.column).empty()) continue;
      if (skipped.rule.empty()) {
        collector_.add_invalid_count(1);
      } else {
        collector_.add_ignored(skipped.rule);
      }
    }
  }

  std::optional<Time> accept_time(const CsvRow& row, std::size_t value_count) {
    const auto reject_row = [&](std::size_t column, const std::string& text) {
      collector_.add_error(column, absl::InvalidArgumentError(text),
                           value_count);
      return std::nullopt;
    };
    if (row.cells.size() > header_.names.size()) {
      return reject_row(row.cells.size() - 1, kSurplusCellsMessage);
    }
    const std::optional<Time> time =
        collector_.accept_time(time_column_, get_time_text(row), value_count);
    if (!time) return time;
    for (const std::size_t column : layout_.other_times) {
      const absl::Status status = check_unused_time(
          get_name_without_unit(header_, time_column_), *time,
          get_name_without_unit(header_, column),
          parse_csv_time(row.get_cell(column), collector_.get_time_format()));
      if (!status.ok()) collector_.add_fatal_error(column, status);
    }
    if (!layout_.milliseconds) return time;
    const std::string_view cell = row.get_cell(*layout_.milliseconds);
    const auto milliseconds = parse_exact_number<std::uint16_t>(cell);
    if (milliseconds && *milliseconds < 1000 && *time % kSecond == 0) {
      return *time + *milliseconds * kMillisecond;
    }
    return reject_row(*layout_.milliseconds,
                      fmt::format("milliseconds=\"{:.60}\" must be from 0 to "
                                  "999, beside a time in whole seconds",
                                  cell));
  }

  void read_long_row(const CsvRow& row) {
    const std::size_t tag_column = layout_.tags.back();
    if (layout_.is_wincc && row.get_cell(tag_column).starts_with("$RT_")) {
      return collector_.add_ignored("WinCC runtime marker");
    }
    const std::optional<SensorIndex> sensor =
        collector_.accept_series(tag_column, get_series_name(row, ""));
    if (!sensor) return;
    count_skipped_cells(row);
    const std::optional<Time> time = accept_time(row, 1);
    if (!time) return;
    Sample sample{.time = *time};
    if (layout_.sequence) {
      const std::string_view cell = row.get_cell(*layout_.sequence);
      sample.sequence =
          parse_exact_number<std::uint32_t>(cell.empty() ? "0" : cell);
      if (!sample.sequence) {
        return collector_.add_error(
            *layout_.sequence,
            absl::InvalidArgumentError(fmt::format(
                "sequence=\"{:.60}\" must be an integer from 0 to 4294967295",
                cell)));
      }
    }
    read_value(row, value_columns_[0], *sensor, sample);
  }

  // Returns false after reporting an error.
  bool apply_quality(const CsvRow& row, const QualityColumn& quality,
                     Sample& sample) {
    const std::string_view cell = row.get_cell(quality.column);
    if (quality.has_ambiguous_tag &&
        !parse_is_good_quality(cell, quality.codes).value_or(false)) {
      collector_.add_fatal_error(quality.column,
                                 create_repeated_quality_error());
      return false;
    }
    if (!cell.empty() && !quality.codes.is_quality(cell)) {
      if (quality.has_opc_da_code && !quality.has_state_code &&
          is_numeric_cell(cell) &&
          !parse_is_good_quality(cell, {QualityCodes::Convention::kOpcDa})
               .value_or(true)) {
        collector_.add_error(
            quality.column,
            absl::InvalidArgumentError(fmt::format(
                "\"{:.60}\" may be a bad OPC DA quality, since another row has "
                "192; give the column to --quality-field or --ignore-field",
                cell)));
        return false;
      }
      collector_.add_ignored(format_unused_rule(quality.column));
    }
    const absl::StatusOr<bool> is_good =
        parse_is_good_quality(cell, quality.codes);
    if (!is_good.ok()) collector_.add_error(quality.column, is_good.status());
    sample.is_good = sample.is_good && is_good.value_or(false);
    return is_good.ok();
  }

  std::string_view find_stated_unit(const CsvRow& row,
                                    std::size_t column) const {
    if (unit_column_ && !row.get_cell(*unit_column_).empty())
      return row.get_cell(*unit_column_);
    std::string_view unit = units_row_.get_cell(column);
    if (unit.starts_with('[') || unit.starts_with('('))
      unit = unit.substr(1, unit.find_first_of("])") - 1);
    if (unit.empty()) unit = header_.units[column];
    return unit;
  }

  void read_value(const CsvRow& row, const ValueColumn& value,
                  SensorIndex sensor, Sample sample) {
    using plant::SensorKind;
    const std::size_t column = select_value_column(row, value);
    const std::string_view cell = row.get_cell(column);
    sample.value = cell;
    sample.stated_unit = find_stated_unit(row, column);
    bool has_quality = false;
    for (const QualityColumn& quality :
         value.qualities.empty() ? layout_.qualities : value.qualities) {
      if (!apply_quality(row, quality, sample)) return;
      const std::string_view text = row.get_cell(quality.column);
      has_quality |= !text.empty() && quality.codes.is_quality(text);
    }
    // With a good quality, an empty ID and the alarm text "None" are values.
    const bool is_id = collector_.has_sensor_kind(sensor, SensorKind::kBodyId);
    if (cell.empty() || (is_id && canonicalize_name(cell) == "null")) {
      sample.is_good &= has_quality && is_id;
    } else if (has_quality &&
               collector_.has_sensor_kind(sensor, SensorKind::kFault) &&
               canonicalize_name(cell) == "none") {
      sample.value = Value::from_boolean(false);
    }
    record_context(row, sensor);
    collector_.add_sample(column, sensor, sample);
  }

  const CsvHeader& header_;
  ReadingCollector& collector_;
  const FieldOptions& fields_;
  CsvLayout layout_;
  std::size_t time_column_;
  std::vector<ValueColumn> value_columns_;
  std::vector<SkippedColumn> skipped_columns_;
  // Of a wide table, including the ignored and unknown tags.
  std::vector<std::size_t> tag_columns_;
  std::vector<QualityColumn> unpaired_qualities_;
  // Whether a row's time is more than a date.
  bool has_time_of_day_ = false;
  std::optional<std::size_t> unused_time_of_day_;
  // Only in a long table, since they may be tags in a wide one.
  std::vector<std::size_t> tool_columns_;
  // Those that may name a device; see ContextMonitor.
  std::vector<std::size_t> context_columns_;
  // Only in a long table.
  std::optional<std::size_t> unit_column_;
  CsvRow units_row_;
  // An unused column, and the time column whose name it repeats.
  std::vector<std::pair<std::size_t, std::size_t>> repeated_times_;
};

}  // namespace

absl::Status read_historian_csv(std::string_view text, CsvHeader header,
                                ReadingCollector& collector) {
  HistorianReader reader(header, collector);
  header.is_valid_row =
      std::bind_front(&HistorianReader::is_valid_row, &reader);
  TWINWARP_RETURN_IF_ERROR(reader.check_declared_columns());
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(
      text, header, [&](const CsvRow& row) { reader.inspect_row(row); },
      /*skipped_count=*/nullptr, [](const InvalidCsvRow& /*row*/) {}));
  TWINWARP_RETURN_IF_ERROR(reader.check_time_of_day());
  std::size_t skipped_count = 0;
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(
      text, header, [&](const CsvRow& row) { reader.read_row(row); },
      &skipped_count,
      [&](const InvalidCsvRow& row) {
        collector.add_invalid_row(row.message);
      }));
  collector.add_ignored("title or repeated header", skipped_count);
  return absl::OkStatus();
}

}  // namespace twinwarp
