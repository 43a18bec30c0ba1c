#include "connectors/cluster_plant.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>

#include "client/cluster_fetch.h"
#include "formats/raw_value.h"
#include "plant/model/names.h"
#include "plant/model/sensors.h"

namespace twinwarp {
namespace {

using simdjson::dom::element;

// The two functions throw if `entry` lacks a field or has an unknown value.

void add_object(element entry, plant::PlantDefinition& catalog) {
  plant::ObjectDefinition& object = catalog.objects.emplace_back();
  object.name = std::string_view(entry["name"]);
  object.lp = entry["lp"].get_uint64();
  catalog.object_names.append_name(object.name);
  catalog.lp_count = std::max(catalog.lp_count, object.lp + 1);
}

void add_sensor(element entry, plant::PlantDefinition& catalog) {
  plant::SensorDefinition& sensor = catalog.sensors.emplace_back();
  sensor.name = std::string_view(entry["name"]);
  sensor.object = catalog.find_object(entry["object"]).value();
  sensor.kind = plant::find_name<plant::SensorKind>(plant::kSensorKindNames,
                                                    entry["kind"])
                    .value();
  if (!entry["min"].error()) sensor.min = entry["min"].get_double();
  if (!entry["max"].error()) sensor.max = entry["max"].get_double();
  catalog.sensor_names.append_name(sensor.name);
}

// Calls `add_entry` for each element of the array `key` in GET `target`.
absl::Status fetch_entries(const ClusterClientOptions& options,
                           std::string_view target, std::string_view key,
                           void (*add_entry)(element, plant::PlantDefinition&),
                           plant::PlantDefinition& catalog) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string body,
                            fetch_from_random_node(options, target));
  try {
    simdjson::dom::parser parser;
    for (const element entry : parser.parse(body)[key])
      add_entry(entry, catalog);
  } catch (const std::exception& error) {
    return absl::InternalError(
        fmt::format("invalid response to GET {}: {}", target, error.what()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::shared_ptr<const plant::PlantDefinition>>
fetch_sensor_catalog(const ClusterClientOptions& options) {
  auto catalog = std::make_shared<plant::PlantDefinition>();
  TWINWARP_RETURN_IF_ERROR(fetch_entries(options, "/v1/sensor-slots", "objects",
                                         add_object, *catalog));
  TWINWARP_RETURN_IF_ERROR(
      fetch_entries(options, "/v1/sensors", "sensors", add_sensor, *catalog));
  return catalog;
}

SensorLps list_sensor_lps(const plant::PlantDefinition& plant) {
  SensorLps sensor_lps;
  sensor_lps.reserve(plant.sensors.size());
  for (const plant::SensorDefinition& sensor : plant.sensors) {
    sensor_lps.emplace(sensor.name, plant.objects[sensor.object].lp);
  }
  return sensor_lps;
}

}  // namespace twinwarp
