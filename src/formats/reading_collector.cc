#include "formats/reading_collector.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "formats/raw_value.h"
#include "formats/series/field_names.h"

namespace twinwarp {

ReadingCollector::ReadingCollector(const plant::PlantDefinition& plant,
                                   const ReadingsFileOptions& options,
                                   bool ignores_case)
    : options_(options),
      resolver_(plant, options.tag_map, bindings_,
                {.ignores_case = ignores_case}),
      builder_(resolver_, {.numbers = NumberFormat(options.decimal_separator),
                           .accepts_parameters = true}),
      time_format_(options.time_format) {}

void ReadingCollector::start_row(std::size_t row_number) {
  row_number_ = row_number;
  builder_.set_index(static_cast<std::uint32_t>(row_number));
}

const SeriesResolution& ReadingCollector::resolve_series(
    const SeriesName& name) {
  const auto [entry, is_new] = resolutions_.try_emplace(name.tag);
  if (is_new) entry->second = resolver_.resolve_series(name);
  return entry->second;
}

void ReadingCollector::add_number_sample(const SeriesName& name,
                                         std::string_view cell) {
  const SeriesResolution& resolution = resolve_series(name);
  if (resolution.outcome == SeriesResolution::Outcome::kSensor &&
      !has_sensor_kind(resolution.sensor, plant::SensorKind::kBodyId)) {
    const std::optional<TextWithUnit> text =
        split_unit(resolver_.get_plant(), resolution.sensor, cell);
    get_number_format().add_sample(text ? text->number : cell);
    infer_none_value(resolution.sensor, cell);
  } else {
    get_number_format().add_unused_sample(cell);
  }
}

// "None" is a missing value if the sensor has another spelling for no fault.
// Otherwise it is the opposite of a name such as "Alarm".
void ReadingCollector::infer_none_value(SensorIndex sensor,
                                        std::string_view cell) {
  if (!has_sensor_kind(sensor, plant::SensorKind::kFault)) return;
  const absl::StatusOr<Value> value = convert_raw_value(
      resolver_.get_plant(), sensor, cell, get_number_format());
  if (!value.ok()) return;
  if (*value == Value::from_boolean(false) || *value == Value::from_number(0)) {
    none_values_.insert_or_assign(sensor, Value::from_bad_quality());
  } else if (is_fault_name(cell)) {
    none_values_.try_emplace(sensor, Value::from_boolean(false));
  }
}

bool ReadingCollector::has_sensor_kind(SensorIndex sensor,
                                       plant::SensorKind kind) const {
  const auto& sensors = resolver_.get_plant().sensors;
  return sensor < sensors.size() && sensors[sensor].kind == kind;
}

std::optional<SensorIndex> ReadingCollector::accept_series(
    std::size_t column, const SeriesName& name) {
  const std::optional<SensorIndex> sensor =
      builder_.accept_resolution(resolve_series(name));
  report_refusals(column);
  return sensor;
}

std::optional<Time> ReadingCollector::accept_time(std::size_t column,
                                                  std::string_view text,
                                                  std::size_t value_count) {
  if (text != last_time_text_ || !last_time_.ok()) {
    last_time_ = parse_csv_time(text, time_format_);
    last_time_text_ = text;
  }
  if (last_time_.ok()) return *last_time_;
  // An option is missing, which affects every row.
  if (absl::IsFailedPrecondition(last_time_.status())) {
    add_fatal_error(column, last_time_.status());
  } else {
    add_error(column, last_time_.status(), value_count);
  }
  return std::nullopt;
}

void ReadingCollector::add_sample(std::size_t column, SensorIndex sensor,
                                  const Sample& sample) {
  has_explicit_sequences_ |= sample.sequence.has_value();
  Sample resolved = sample;
  const auto* const text = std::get_if<std::string_view>(&sample.value);
  if (const auto entry = none_values_.find(sensor);
      entry != none_values_.end() && text != nullptr &&
      canonicalize_name(*text) == "none") {
    resolved.value = entry->second;
  }
  builder_.add_sample(sensor, resolved);
  report_refusals(column);
}

void ReadingCollector::add_error(std::size_t column, const absl::Status& error,
                                 std::size_t value_count) {
  invalid_count_ += value_count;
  report_error(describe_position(column) + ": " + std::string(error.message()));
}

void ReadingCollector::add_fatal_error(std::size_t column,
                                       const absl::Status& error) {
  if (!fatal_error_.ok()) return;
  fatal_error_ = absl::InvalidArgumentError(describe_position(column) + ": " +
                                            std::string(error.message()));
}

absl::StatusOr<ReadingsFile> ReadingCollector::take_result() {
  TWINWARP_RETURN_IF_ERROR(fatal_error_);
  using Entry = ReadingBatch::Entry;
  std::vector<Entry>& entries = builder_.get_batch().entries;
  // Only in a file that is sorted does the order of the rows say which of two
  // values with one time is the later.
  if (!has_explicit_sequences_ && !is_in_time_order()) {
    for (Entry& entry : entries) entry.reading.sequence = 0;
  }
  if (!std::ranges::is_sorted(entries, ReadingOrder(), &Entry::reading)) {
    std::ranges::stable_sort(entries, ReadingOrder(), &Entry::reading);
  }
  ReadingsFile file{.ignored = builder_.get_batch().ignored,
                    .warnings = builder_.take_warnings()};
  file.readings.reserve(entries.size());
  const Entry* previous = nullptr;
  for (const Entry& entry : entries) {
    if (previous == nullptr ||
        ReadingOrder()(previous->reading, entry.reading)) {
      file.readings.push_back(entry.reading);
      previous = &entry;
    } else if (previous->reading.value == entry.reading.value) {
      ++file.duplicate_count;
    } else {
      ++invalid_count_;
      report_error(fmt::format(
          "{0} {1}: {0} {2} has another value for the same sensor at time={3}; "
          "sort the file by time, or give each value a sequence",
          header_ ? "row" : "line", entry.index, previous->index,
          format_time(entry.reading.time)));
    }
  }
  file.invalid_count = invalid_count_;
  if (error_count_ == 0) return file;
  if (error_count_ > first_errors_.size()) {
    first_errors_.push_back(
        fmt::format("and {} more errors", error_count_ - first_errors_.size()));
  }
  return absl::InvalidArgumentError(
      fmt::format("{}", fmt::join(first_errors_, "\n")));
}

std::string ReadingCollector::describe_position(std::size_t column) const {
  return header_ ? header_->describe_cell(row_number_, column)
                 : fmt::format("line {}", row_number_);
}

void ReadingCollector::report_error(std::string message) {
  constexpr std::size_t kMaxListedErrorCount = 20;
  if (!fatal_error_.ok()) return;
  if (options_.handle_invalid_row) {
    options_.handle_invalid_row(message);
  } else if (++error_count_ <= kMaxListedErrorCount) {
    first_errors_.push_back(std::move(message));
  }
}

void ReadingCollector::report_refusals(std::size_t column) {
  std::vector<ReadingBatch::Refusal>& refusals = builder_.get_batch().refusals;
  for (const ReadingBatch::Refusal& refusal : refusals) {
    add_error(column, absl::InvalidArgumentError(refusal.message));
  }
  refusals.clear();
}

// A file that is grouped by tag, or consists of exports that overlap, has few
// steps backward. One that is descending or shuffled has many.
bool ReadingCollector::is_in_time_order() {
  std::size_t forward_count = 0;
  std::size_t backward_count = 0;
  const std::vector<ReadingBatch::Entry>& entries =
      builder_.get_batch().entries;
  for (std::size_t index = 1; index < entries.size(); ++index) {
    const Time time = entries[index].reading.time;
    const Time previous_time = entries[index - 1].reading.time;
    forward_count += time > previous_time ? 1 : 0;
    backward_count += time < previous_time ? 1 : 0;
  }
  return 2 * backward_count <= forward_count;
}

}  // namespace twinwarp
