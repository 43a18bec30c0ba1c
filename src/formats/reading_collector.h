#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "formats/batch_builder.h"
#include "formats/csv/csv_table.h"
#include "formats/readings_file.h"

namespace twinwarp {

// Collects the readings and the errors of one file. Each `column` is an index
// into the current row, for error messages.
class ReadingCollector {
 public:
  // `plant` and `options` must outlive this object.
  ReadingCollector(const plant::PlantDefinition& plant,
                   const ReadingsFileOptions& options, bool ignores_case);

  // Until this is called, errors name a line instead of a row and column.
  void set_header(const CsvHeader& header) { header_ = header; }
  void start_row(std::size_t row_number);

  // Returns the sensor, or else accounts for one invalid or ignored value.
  std::optional<SensorIndex> accept_series(std::size_t column,
                                           const SeriesName& name);

  // Lets `cell` decide the decimal separator if `name` is a numeric sensor,
  // and the meaning of "None" if it is a fault sensor.
  void add_number_sample(const SeriesName& name, std::string_view cell);

  bool has_sensor_kind(SensorIndex sensor, plant::SensorKind kind) const;

  // Whether `text` is a timestamp, even if its zone or date order is unknown.
  bool is_timestamp(std::string_view text) const {
    return is_calendar_time(text) || parse_csv_time(text, time_format_).ok();
  }

  // Returns the time, or else accounts for `value_count` invalid values.
  std::optional<Time> accept_time(std::size_t column, std::string_view text,
                                  std::size_t value_count = 1);

  void add_sample(std::size_t column, SensorIndex sensor, const Sample& sample);
  void add_error(std::size_t column, const absl::Status& error,
                 std::size_t value_count = 1);
  // `message` names the row, which counts as one value.
  void add_invalid_row(std::string message) {
    ++invalid_count_;
    report_error(std::move(message));
  }
  // Accounts for values whose error has been reported.
  void add_invalid_count(std::size_t count) { invalid_count_ += count; }
  void add_ignored(std::string_view rule, std::size_t count = 1) {
    builder_.add_ignored(rule, count);
  }
  void record_context(SensorIndex sensor, const ContextFields& fields) {
    builder_.record_context(sensor, fields);
  }
  // Fails the whole file, even with options.handle_invalid_row.
  void add_fatal_error(std::size_t column, const absl::Status& error);

  const ReadingsFileOptions& get_options() const { return options_; }
  const SeriesResolver& get_resolver() const { return resolver_; }
  TimeFormat& get_time_format() { return time_format_; }
  NumberFormat& get_number_format() { return builder_.get_number_format(); }

  absl::StatusOr<ReadingsFile> take_result();

 private:
  const SeriesResolution& resolve_series(const SeriesName& name);
  void infer_none_value(SensorIndex sensor, std::string_view cell);
  std::string describe_position(std::size_t column) const;
  void report_error(std::string message);
  void report_refusals(std::size_t column);
  bool is_in_time_order();

  const ReadingsFileOptions& options_;
  SeriesBindings bindings_;
  SeriesResolver resolver_;
  BatchBuilder builder_;
  absl::flat_hash_map<std::string, SeriesResolution> resolutions_;
  TimeFormat time_format_;
  std::string last_time_text_;
  absl::StatusOr<Time> last_time_;
  std::optional<CsvHeader> header_;
  std::size_t row_number_ = 0;
  bool has_explicit_sequences_ = false;
  std::vector<std::string> first_errors_;
  std::size_t error_count_ = 0;
  std::size_t invalid_count_ = 0;
  absl::Status fatal_error_;
  // What "None" means for each fault sensor whose other values show it.
  absl::flat_hash_map<SensorIndex, Value> none_values_;
};

}  // namespace twinwarp
