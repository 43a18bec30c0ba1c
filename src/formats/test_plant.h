#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "client/reading_json.h"
#include "formats/batch_builder.h"
#include "plant/definition/sensors.h"
#include "plant/file/plant_file.h"

// For the tests and fuzzers of the formats.
namespace twinwarp {

inline const plant::PlantDefinition& get_test_plant() {
  static const auto kPlant = plant::parse_plant(R"({"format": 1,
    "objects": [
      {"name": "in", "type": "source", "next": ["weld"]},
      {"name": "weld", "type": "station", "cycle_time": "50s", "next": ["seal"]},
      {"name": "seal", "type": "station", "cycle_time": "50s", "next": ["out"]},
      {"name": "out", "type": "sink"}],
    "sensors": [
      {"name": "a", "object": "weld", "kind": "analog", "min": 1, "max": 2},
      {"name": "weld.b", "object": "weld", "kind": "analog"},
      {"name": "done", "object": "weld", "kind": "cycle_complete"},
      {"name": "weld.current", "object": "weld", "kind": "analog"},
      {"name": "weld.fault", "object": "weld", "kind": "fault"},
      {"name": "weld.running", "object": "weld", "kind": "running"},
      {"name": "seal.count", "object": "seal", "kind": "counter"},
      {"name": "seal.body", "object": "seal", "kind": "body_id"},
      {"name": "Temperature", "object": "seal", "kind": "analog"}]})")
                                 .value();
  return *kPlant;
}

// Parses the rows of a tag map.
inline TagMap create_tag_map(const std::string& rows) {
  return TagMap::parse_csv("tag,sensor\n" + rows).value();
}

// Returns "SENSOR@MILLISECONDS=VALUE", with "#SEQUENCE" after the time unless
// that is 0. The time is relative to `origin`.
inline std::string format_reading(const Reading& reading, Time origin = 0) {
  std::string text = fmt::format(
      "{}@{}{}=", plant::get_sensor_name(get_test_plant(), reading.sensor),
      (reading.time - origin) / kMillisecond,
      reading.sequence == 0 ? "" : fmt::format("#{}", reading.sequence));
  append_value_json(text, reading.value);
  return text;
}

// Returns the readings, and then the messages of the refusals.
inline std::vector<std::string> format_batch(const ReadingBatch& batch) {
  std::vector<std::string> lines;
  lines.reserve(batch.entries.size() + batch.refusals.size());
  for (const ReadingBatch::Entry& entry : batch.entries) {
    lines.push_back(format_reading(entry.reading));
  }
  for (const ReadingBatch::Refusal& refusal : batch.refusals) {
    lines.push_back(refusal.message);
  }
  return lines;
}

// Aborts unless `reading` survives a request, since one that is not valid JSON
// would stop its writer.
inline void check_round_trip(const Reading& reading) {
  const NamedReading named{"a", reading.time, reading.sequence, reading.value};
  std::string text;
  append_reading_json(text, named);
  simdjson::dom::parser parser;
  TWINWARP_CHECK(parse_reading_json(parser.parse(text)).value() == named);
}

}  // namespace twinwarp
