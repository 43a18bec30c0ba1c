#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/status.h"
#include "formats/csv/csv_layout.h"
#include "formats/csv/csv_readers.h"
#include "formats/series/influx_series.h"

namespace twinwarp {
namespace {

// These describe the query, not the series.
constexpr auto kQueryColumnNames =
    std::to_array<std::string_view>({"", "result", "table", "_start", "_stop"});

// Each row is one field of a point. The point's quality, which Telegraf writes
// as a field, is in a row of another table.
class InfluxCsvReader {
 public:
  explicit InfluxCsvReader(ReadingCollector& collector)
      : collector_(collector), fields_(collector.get_options().fields) {}

  void set_header(const CsvHeader& header) {
    collector_.set_header(header);
    names_ = header.row.cells;
    time_column_ = std::ranges::find(names_, "_time") - names_.begin();
    value_column_ = std::ranges::find(names_, "_value") - names_.begin();
  }

  // See CsvHeader::is_valid_row.
  bool is_valid_row(const CsvRow& row) const {
    return row.column_count > 1 &&
           (collector_.is_timestamp(row.get_cell(time_column_)) ||
            std::ranges::count(row.cells, "_time") > 0);
  }

  // The first pass learns what the quality codes mean.
  void inspect_row(const CsvRow& row) {
    if (!start_row(row) || find_cell_count_error(row)) return;
    if (is_oee_figure(field_)) oee_fields_[get_point_key(row)].insert(field_);
    SeriesFields& fields = series_fields_[get_series_key()];
    fields.index.add_name(*fields.names.insert(field_).first);
    if (find_quality_key(row))
      add_quality_sample(field_, row.get_cell(value_column_));
    for (const std::size_t column : quality_columns_)
      add_quality_sample(names_[column], row.get_cell(column));
  }

  // The second pass.
  absl::Status collect_quality(const CsvRow& row) {
    if (!start_row(row)) return absl::OkStatus();
    if (const auto message = find_cell_count_error(row))
      return inspect_invalid_row({*message, row});
    const std::string_view cell = row.get_cell(value_column_);
    if (const std::optional<std::string> key = find_quality_key(row)) {
      Point& point = points_[*key];
      apply_quality(row, field_, cell, point.is_good);
      point.has_quality_field |=
          !cell.empty() && fields_.get_quality_codes(field_).is_quality(cell);
    } else if (fields_.find_declared_role(field_) != FieldRole::kIgnored) {
      collector_.add_number_sample(get_name(), cell);
      if (!apply_quality_tags(row, true).value_or(true))
        points_.try_emplace(get_point_key(row));
    }
    return absl::OkStatus();
  }

  // Also the second pass. An invalid quality invalidates the values of its
  // point. Fails for a header, and for a quality whose point is unknown.
  absl::Status inspect_invalid_row(const InvalidCsvRow& invalid_row) {
    const CsvRow& row = invalid_row.unquoted_row;
    absl::Status error = absl::InvalidArgumentError(invalid_row.message);
    if (std::ranges::count(row.cells, "_time") > 0) return error;
    if (!may_have_quality(row)) return absl::OkStatus();
    if (row.column_count != names_.size()) return error;
    if (const auto key = start_row(row) ? find_quality_key(row) : std::nullopt)
      points_[*key].is_good = error;
    return absl::OkStatus();
  }

  // The third pass.
  void record_value(const CsvRow& row) {
    if (points_.empty() || !start_row(row) || is_quality_row()) return;
    if (const auto field = points_.find(get_field_key(row, field_));
        field != points_.end()) {
      field->second.has_value = true;
    }
    const auto point = points_.find(get_point_key(row));
    if (point == points_.end()) return;
    point->second.has_value = true;
    point->second.has_good_tag |= !quality_columns_.empty() &&
                                  apply_quality_tags(row, true).value_or(false);
  }

  void read_row(const CsvRow& row) {
    if (!start_row(row)) return collector_.add_ignored("annotation or header");
    if (const auto message = find_cell_count_error(row))
      return collector_.add_invalid_row(*message);
    const std::string_view cell = row.get_cell(value_column_);
    if (is_quality_row() &&
        fields_.get_quality_codes(field_).is_quality(cell)) {
      Point& point = points_[get_point_key(row)];
      if (std::exchange(point.has_value, true)) return;
      if (point.is_good.value_or(false)) {
        return collector_.add_ignored("unused field " + field_);
      }
      // Telegraf omits the field of a node that has never had a good value.
      field_ = "value";
    } else if (is_quality_row() ||
               fields_.find_declared_role(field_) == FieldRole::kIgnored) {
      return collector_.add_ignored("unused field " + field_);
    } else if (const auto key = find_quality_key(row);
               key && points_[*key].has_value) {
      if (points_[*key].has_quality_field) return;
      return collector_.add_ignored("unused field " + field_);
    }
    const SeriesName name = get_name();
    const auto sensor = collector_.accept_series(value_column_, name);
    if (sensor &&
        !collector_.get_resolver().is_mapped_series({.tag = name.tag}))
      collector_.record_context(*sensor, list_context_tags(series_));
    const auto time = sensor ? collector_.accept_time(
                                   time_column_, row.get_cell(time_column_))
                             : std::nullopt;
    if (time) read_value(row, *sensor, {.time = *time, .value = cell});
  }

 private:
  // A point that has a quality field, or a bad quality as a tag; or one field
  // of a point that has a field such as "FIELD_quality".
  struct Point {
    absl::StatusOr<bool> is_good = true;
    bool has_value = false;
    bool has_good_tag = false;
    bool has_quality_field = false;
  };

  struct SeriesFields {
    std::set<std::string> names;
    // Refers to `names`.
    SubjectIndex index;
  };

  std::optional<std::string> find_cell_count_error(const CsvRow& row) const {
    if (row.cells.size() <= names_.size()) return std::nullopt;
    return fmt::format("row {}: {}", row.number, kSurplusCellsMessage);
  }

  // For a row whose cells may be in other columns.
  bool may_have_quality(const CsvRow& row) const {
    return std::ranges::any_of(row.cells, [&](const std::string& name) {
      return (is_quality_name(name) || find_quality_subject(name)) &&
             std::ranges::any_of(
                 row.cells, std::bind_front(&QualityCodes::is_quality,
                                            fields_.get_quality_codes(name)));
    });
  }

  void add_quality_sample(const std::string& name, std::string_view text) {
    const auto entry =
        qualities_
            .try_emplace(
                {get_series_key(), name},
                QualityColumn{.codes = fields_.get_quality_codes(name)})
            .first;
    infer_convention(text, entry->second);
  }

  void apply_quality(const CsvRow& row, const std::string& name,
                     std::string_view text,
                     absl::StatusOr<bool>& is_good) const {
    const auto entry = qualities_.find({get_series_key(), name});
    QualityCodes codes = entry == qualities_.end()
                             ? fields_.get_quality_codes(name)
                             : entry->second.codes;
    if (!oee_fields_.empty()) {
      const auto point = oee_fields_.find(get_point_key(row));
      codes.is_beside_oee =
          point != oee_fields_.end() && has_oee_figures(point->second);
    }
    const absl::StatusOr<bool> result = parse_is_good_quality(text, codes);
    if (is_good.ok() && !result.value_or(false)) is_good = result;
  }

  absl::StatusOr<bool> apply_quality_tags(const CsvRow& row,
                                          absl::StatusOr<bool> is_good) const {
    for (const std::size_t column : quality_columns_) {
      apply_quality(row, names_[column], row.get_cell(column), is_good);
    }
    return is_good;
  }

  // Combines the qualities of the row's point and of its field.
  Point get_point(const CsvRow& row) const {
    if (points_.empty()) return {};
    const auto entry = points_.find(get_point_key(row));
    Point point = entry == points_.end() ? Point() : entry->second;
    if (const auto field = points_.find(get_field_key(row, field_));
        field != points_.end()) {
      if (point.is_good.value_or(false)) point.is_good = field->second.is_good;
      point.has_quality_field |= field->second.has_quality_field;
    }
    return point;
  }

  void read_value(const CsvRow& row, SensorIndex sensor, Sample sample) {
    const Point point = get_point(row);
    const absl::StatusOr<bool> is_good = apply_quality_tags(row, point.is_good);
    if (!is_good.ok())
      return collector_.add_error(value_column_, is_good.status());
    // As in line protocol, it follows the good point with the same timestamp.
    if (!*is_good && point.has_good_tag) sample.sequence = 1;
    // The nulls of aggregateWindow keep the tags of their series, so only a
    // quality field shows that an empty value is an empty ID register.
    const bool allows_empty_value =
        point.has_quality_field &&
        collector_.has_sensor_kind(sensor, plant::SensorKind::kBodyId);
    sample.is_good = *is_good && (allows_empty_value ||
                                  !row.get_cell(value_column_).empty());
    collector_.add_sample(value_column_, sensor, sample);
  }

  // A field such as "Q" is more often a physical quantity.
  bool is_quality_name(std::string_view name) const {
    return (name.size() > 1
                ? fields_.find_role(name)
                : fields_.find_declared_role(name)) == FieldRole::kQuality;
  }

  // Returns false for an annotation, and for the header of another table.
  bool start_row(const CsvRow& row) {
    if (row.cells[0].starts_with('#')) return false;
    if (std::ranges::count(row.cells, "_time") > 0) {
      set_header({.row = row});
      return false;
    }
    collector_.start_row(row.number);
    series_ = {};
    field_.clear();
    quality_columns_.clear();
    for (std::size_t column = 0; column < names_.size(); ++column) {
      const std::string& name = names_[column];
      const std::string_view cell = row.get_cell(column);
      if (name == "_measurement") {
        series_.measurement = cell;
      } else if (name == "_field") {
        field_ = cell;
      } else if (column != time_column_ && column != value_column_ &&
                 !cell.empty() && !contains_name(kQueryColumnNames, name) &&
                 fields_.find_declared_role(name) != FieldRole::kIgnored) {
        if (is_quality_name(name) &&
            fields_.get_quality_codes(name).is_quality(cell)) {
          quality_columns_.push_back(column);
        } else {
          series_.tags.emplace_back(name, cell);
        }
      }
    }
    std::ranges::sort(series_.tags);
    return true;
  }

  SeriesName get_name() const {
    return InfluxFieldNamer(series_, collector_.get_resolver().has_tag_map())
        .get_field_name(field_);
  }

  bool is_quality_row() const {
    return is_quality_name(field_) &&
           !collector_.get_resolver().is_known_series(get_name());
  }

  std::string get_series_key() const {
    return InfluxFieldNamer(series_, /*has_tag_map=*/false).get_key();
  }

  std::string get_point_key(const CsvRow& row) const {
    return get_series_key() + ' ' + std::string(row.get_cell(time_column_));
  }

  std::string get_field_key(const CsvRow& row, std::string_view field) const {
    return get_point_key(row) + ' ' + std::string(field);
  }

  // Returns the key in points_ of the point or field whose quality `row` is.
  std::optional<std::string> find_quality_key(const CsvRow& row) const {
    if (is_quality_row()) return get_point_key(row);
    const auto subject = find_quality_subject(field_);
    if (!subject || fields_.find_declared_role(field_) != FieldRole::kNone ||
        collector_.get_resolver().is_known_series(get_name())) {
      return std::nullopt;
    }
    const auto fields = series_fields_.find(get_series_key());
    if (fields == series_fields_.end()) return get_field_key(row, *subject);
    return get_field_key(
        row, fields->second.index.find_name(*subject).value_or(*subject));
  }

  ReadingCollector& collector_;
  const FieldOptions& fields_;
  std::vector<std::string> names_;
  std::size_t time_column_ = 0;
  std::size_t value_column_ = 0;
  // Of the current row.
  InfluxSeries series_;
  std::string field_;
  std::vector<std::size_t> quality_columns_;
  absl::flat_hash_map<std::string, Point> points_;
  std::map<std::string, SeriesFields> series_fields_;
  // By series and name, since each series may have its own source.
  absl::flat_hash_map<std::pair<std::string, std::string>, QualityColumn>
      qualities_;
  // The names of the OEE figures of each point that has one.
  absl::flat_hash_map<std::string, std::set<std::string>> oee_fields_;
};

}  // namespace

bool is_influx_csv_header(const CsvHeader& header) {
  return std::ranges::all_of(
      std::array{"_time", "_value", "_field", "_measurement"},
      [&](const char* name) {
        return std::ranges::count(header.row.cells, name) > 0;
      });
}

absl::Status read_influx_csv(std::string_view text, const CsvHeader& header,
                             ReadingCollector& collector) {
  collector.get_number_format().set_separator(header.separator);
  InfluxCsvReader reader(collector);
  // With this header, read_csv_rows passes on every header of the file.
  const CsvHeader start{
      .row = {.number = header.row.number - 1},
      .separator = header.separator,
      .is_valid_row = std::bind_front(&InfluxCsvReader::is_valid_row, &reader)};
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(
      text, start, [&](const CsvRow& row) { reader.inspect_row(row); },
      /*skipped_count=*/nullptr, [](const InvalidCsvRow& /*row*/) {}));
  absl::Status quoting_status;
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(
      text, start,
      [&](const CsvRow& row) {
        quoting_status.Update(reader.collect_quality(row));
      },
      /*skipped_count=*/nullptr,
      [&](const InvalidCsvRow& row) {
        quoting_status.Update(reader.inspect_invalid_row(row));
      }));
  TWINWARP_RETURN_IF_ERROR(quoting_status);
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(
      text, start, [&](const CsvRow& row) { reader.record_value(row); },
      /*skipped_count=*/nullptr, [](const InvalidCsvRow& /*row*/) {}));
  std::size_t skipped_count = 0;
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(
      text, start, [&](const CsvRow& row) { reader.read_row(row); },
      &skipped_count,
      [&](const InvalidCsvRow& row) {
        collector.add_invalid_row(row.message);
      }));
  collector.add_ignored("annotation or header", skipped_count);
  return absl::OkStatus();
}

}  // namespace twinwarp
