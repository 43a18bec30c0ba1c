#include <algorithm>
#include <array>

#include "base/status.h"
#include "formats/csv_readers.h"
#include "formats/influx_series.h"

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

  // The first pass.
  void collect_quality(const CsvRow& row) {
    if (!start_row(row)) return;
    collector_.get_number_format().add_sample(row.get_cell(value_column_));
    if (!is_quality_row()) return;
    qualities_[get_point_key(row)].push_back(parse_is_good_quality(
        row.get_cell(value_column_), fields_.get_quality_codes(field_)));
  }

  void read_row(const CsvRow& row) {
    if (!start_row(row)) return collector_.add_ignored("annotation or header");
    if (is_quality_row() && fields_.get_quality_codes(field_).is_quality(
                                row.get_cell(value_column_))) {
      return;
    }
    if (is_quality_row() ||
        fields_.find_declared_role(field_) == FieldRole::kIgnored) {
      return collector_.add_ignored("unused field " + field_);
    }
    const auto sensor = collector_.accept_series(value_column_, get_name());
    const auto time = sensor ? collector_.accept_time(
                                   time_column_, row.get_cell(time_column_))
                             : std::nullopt;
    if (!time) return;
    const std::string_view cell = row.get_cell(value_column_);
    Sample sample{.time = *time, .value = cell, .is_good = !cell.empty()};
    if (const auto entry = qualities_.find(get_point_key(row));
        entry != qualities_.end()) {
      for (const absl::StatusOr<bool>& is_good : entry->second) {
        if (!is_good.ok()) {
          return collector_.add_error(value_column_, is_good.status());
        }
        sample.is_good = sample.is_good && *is_good;
      }
    }
    collector_.add_sample(value_column_, *sensor, sample);
  }

 private:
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
        series_.tags.emplace_back(name, cell);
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
    return field_.size() > 1 &&
           fields_.find_role(field_) == FieldRole::kQuality &&
           !collector_.get_resolver().is_known_series(get_name());
  }

  std::string get_point_key(const CsvRow& row) const {
    return InfluxFieldNamer(series_, /*has_tag_map=*/false).get_key() + ' ' +
           std::string(row.get_cell(time_column_));
  }

  ReadingCollector& collector_;
  const FieldOptions& fields_;
  std::vector<std::string> names_;
  std::size_t time_column_ = 0;
  std::size_t value_column_ = 0;
  // Of the current row.
  InfluxSeries series_;
  std::string field_;
  absl::flat_hash_map<std::string, std::vector<absl::StatusOr<bool>>>
      qualities_;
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
  const CsvHeader start{.row = {.number = header.row.number - 1},
                        .separator = header.separator};
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(
      text, start, [&](const CsvRow& row) { reader.collect_quality(row); }));
  std::size_t skipped_count = 0;
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(
      text, start, [&](const CsvRow& row) { reader.read_row(row); },
      &skipped_count));
  collector.add_ignored("annotation or header", skipped_count);
  return absl::OkStatus();
}

}  // namespace twinwarp
