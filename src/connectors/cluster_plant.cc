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

// The two functions throw if the sensor `entry` lacks a field or has an unknown
// value.

ObjectIndex find_or_add_object(element entry, plant::PlantDefinition& catalog) {
  if (const auto index = catalog.find_object(entry["object"])) return *index;
  plant::ObjectDefinition& object = catalog.objects.emplace_back();
  object.name = std::string_view(entry["object"]);
  object.lp = entry["lp"].get_uint64();
  catalog.object_names.append_name(object.name);
  catalog.lp_count = std::max(catalog.lp_count, object.lp + 1);
  return catalog.objects.size() - 1;
}

void add_sensor(element entry, plant::PlantDefinition& catalog) {
  plant::SensorDefinition& sensor = catalog.sensors.emplace_back();
  sensor.name = std::string_view(entry["name"]);
  sensor.object = find_or_add_object(entry, catalog);
  sensor.kind = plant::find_name<plant::SensorKind>(plant::kSensorKindNames,
                                                    entry["kind"])
                    .value();
  if (!entry["min"].error()) sensor.min = entry["min"].get_double();
  if (!entry["max"].error()) sensor.max = entry["max"].get_double();
  catalog.sensor_names.append_name(sensor.name);
}

}  // namespace

absl::StatusOr<std::shared_ptr<const plant::PlantDefinition>>
fetch_sensor_catalog(const ClusterClientOptions& options) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string body,
                            fetch_from_random_node(options, "/v1/sensors"));
  auto catalog = std::make_shared<plant::PlantDefinition>();
  try {
    simdjson::dom::parser parser;
    for (const element entry : parser.parse(body)["sensors"])
      add_sensor(entry, *catalog);
  } catch (const std::exception& error) {
    return absl::InternalError(
        fmt::format("invalid response to GET /v1/sensors: {}", error.what()));
  }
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
