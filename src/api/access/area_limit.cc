#include "api/access/area_limit.h"

#include <fmt/format.h>

#include "http/request_parsing.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

const std::string& get_sensor_area(const plant::PlantDefinition& plant,
                                   SensorIndex sensor) {
  return plant.areas[plant.objects[get_sensor_object(plant, sensor)].area];
}

}  // namespace

bool may_write_sensor(const SharedToken& token,
                      const plant::PlantDefinition& plant, SensorIndex sensor) {
  return !has_area_limit(token) ||
         token->areas.contains(get_sensor_area(plant, sensor));
}

std::string describe_area_refusal(const Token& token,
                                  const plant::PlantDefinition& plant,
                                  SensorIndex sensor) {
  return fmt::format(
      "sensor={} is in area={}, which is not among the areas of token \"{}\"",
      quote_text(get_sensor_name(plant, sensor)),
      quote_text(get_sensor_area(plant, sensor)), token.name);
}

absl::Status check_area_limit(const SharedToken& token,
                              const plant::PlantDefinition& plant,
                              std::span<const Reading> readings) {
  for (const Reading& reading : readings) {
    if (may_write_sensor(token, plant, reading.sensor)) continue;
    return absl::PermissionDeniedError(
        describe_area_refusal(*token, plant, reading.sensor));
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
