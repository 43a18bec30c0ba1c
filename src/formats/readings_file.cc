#include "formats/readings_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/files.h"
#include "base/status.h"
#include "client/reading_json.h"
#include "formats/csv/csv_readers.h"
#include "formats/reading_collector.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

absl::StatusOr<NamedReading> parse_line(simdjson::dom::parser& parser,
                                        std::string_view line) {
  simdjson::dom::element element;
  if (const auto error = parser.parse(line.data(), line.size()).get(element)) {
    return absl::InvalidArgumentError(
        fmt::format("invalid JSON: {}", simdjson::error_message(error)));
  }
  return parse_reading_json(element);
}

void read_json_lines(std::string_view text, ReadingCollector& collector) {
  simdjson::dom::parser parser;
  const auto read_line = [&](std::size_t line_number, std::string_view line) {
    const absl::StatusOr<NamedReading> reading = parse_line(parser, line);
    collector.start_row(line_number);
    if (!reading.ok()) return collector.add_error(0, reading.status());
    const auto sensor = collector.accept_series(0, {.tag = reading->sensor});
    if (!sensor) return;
    // An export has exact values, but another program may quote its numbers.
    RawValue value = reading->value;
    if (reading->value.get_type() == Value::Type::kString &&
        !plant::validate_value(collector.get_resolver().get_plant(), *sensor,
                               reading->value)
             .ok()) {
      value = reading->value.get_string();
    }
    collector.add_sample(
        0, *sensor,
        {.time = reading->time, .value = value, .sequence = reading->sequence});
  };
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    if (line.find_first_not_of(" \t\r") != std::string_view::npos)
      read_line(line_number, line);
  }
}

}  // namespace

absl::StatusOr<ReadingsFile> parse_plant_readings(
    std::string_view text, const plant::PlantDefinition& plant,
    const ReadingsFileOptions& options) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  // An interval without readings is exported as empty JSON Lines.
  const std::size_t first = text.find_first_not_of(" \t\r\n");
  const bool is_json = first == std::string_view::npos || text[first] == '{';
  ReadingCollector collector(plant, options, /*ignores_case=*/!is_json);
  if (is_json) {
    read_json_lines(text, collector);
  } else {
    TWINWARP_RETURN_IF_ERROR(read_csv_readings(text, collector));
  }
  return collector.take_result();
}

absl::StatusOr<ReadingsFile> load_plant_readings(
    const std::filesystem::path& path, const plant::PlantDefinition& plant,
    const ReadingsFileOptions& options) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  absl::StatusOr<ReadingsFile> file =
      path.extension() == ".csv" &&
              text.find_first_not_of(" \t\r\n") == std::string::npos
          ? absl::InvalidArgumentError("the file is empty")
          : parse_plant_readings(text, plant, options);
  if (file.ok()) return file;
  return absl::InvalidArgumentError(fmt::format(
      "{}: {}", path.string(), std::string(file.status().message())));
}

}  // namespace twinwarp
