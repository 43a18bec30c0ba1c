#include "connectors/readings_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "client/reading_json.h"

namespace twinwarp {
namespace {

struct LocatedReading {
  Reading reading;
  std::size_t line_number = 0;
};

absl::Status create_line_error(std::size_t line_number,
                               const std::string& message) {
  return absl::InvalidArgumentError(
      fmt::format("line {}: {}", line_number, message));
}

absl::StatusOr<std::vector<Reading>> sort_and_deduplicate(
    std::vector<LocatedReading> entries) {
  std::stable_sort(entries.begin(), entries.end(),
                   [](const LocatedReading& left, const LocatedReading& right) {
                     return ReadingOrder()(left.reading, right.reading);
                   });
  std::vector<Reading> readings;
  readings.reserve(entries.size());
  const LocatedReading* previous = nullptr;
  for (const LocatedReading& entry : entries) {
    if (previous == nullptr ||
        ReadingOrder()(previous->reading, entry.reading)) {
      readings.push_back(entry.reading);
      previous = &entry;
    } else if (previous->reading.value != entry.reading.value) {
      return create_line_error(
          entry.line_number,
          fmt::format("line {} has another value for the same sensor, time={} "
                      "and sequence={}",
                      previous->line_number, format_time(entry.reading.time),
                      entry.reading.sequence));
    }
  }
  return readings;
}

absl::StatusOr<Reading> parse_line(simdjson::dom::parser& parser,
                                   std::string_view line,
                                   const SensorResolver& resolve_sensor) {
  simdjson::dom::element element;
  if (const auto error = parser.parse(line.data(), line.size()).get(element)) {
    return absl::InvalidArgumentError(
        fmt::format("invalid JSON: {}", simdjson::error_message(error)));
  }
  TWINWARP_ASSIGN_OR_RETURN(const NamedReading named,
                            parse_reading_json(element));
  const std::optional<SensorIndex> sensor = resolve_sensor(named.sensor);
  if (!sensor) {
    return absl::InvalidArgumentError(
        fmt::format("sensor=\"{}\" is not in the plant", named.sensor));
  }
  return Reading{named.time, *sensor, named.sequence, named.value};
}

}  // namespace

absl::StatusOr<std::vector<Reading>> parse_readings_json_lines(
    std::string_view text, const SensorResolver& resolve_sensor) {
  simdjson::dom::parser parser;
  std::vector<LocatedReading> entries;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    const auto reading = parse_line(parser, line, resolve_sensor);
    if (!reading.ok()) {
      return create_line_error(line_number,
                               std::string(reading.status().message()));
    }
    entries.push_back({*reading, line_number});
  }
  return sort_and_deduplicate(std::move(entries));
}

absl::StatusOr<std::vector<Reading>> load_readings(
    const std::filesystem::path& path, const SensorResolver& resolve_sensor) {
  simdjson::padded_string text;
  if (simdjson::padded_string::load(path.string()).get(text) !=
      simdjson::SUCCESS) {
    return absl::NotFoundError(
        fmt::format("cannot read the file \"{}\"", path.string()));
  }
  auto readings = parse_readings_json_lines(text, resolve_sensor);
  if (readings.ok()) return readings;
  return absl::InvalidArgumentError(fmt::format(
      "{}: {}", path.string(), std::string(readings.status().message())));
}

}  // namespace twinwarp
