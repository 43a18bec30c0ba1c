#include <nlohmann/json.hpp>

#include "api/test_plant.h"
#include "http/request_parsing.h"
#include "plant/changes/changes.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

// The body of POST /v1/changes yields an error or readings that are valid.
void check_body(std::string_view text) {
  auto body = parse_json_object(text);
  if (!body.ok() || !check_known_fields(*body, {"time", "changes"}).ok()) {
    return;
  }
  parse_json_time((*body)["time"], "time").IgnoreError();
  const auto readings =
      plant::convert_changes(get_test_plant(), (*body)["changes"], 0);
  if (!readings.ok()) return;
  for (const Reading& reading : *readings) {
    TWINWARP_CHECK(plant::has_sensor(get_test_plant(), reading.sensor));
    TWINWARP_CHECK(
        plant::validate_value(get_test_plant(), reading.sensor, reading.value)
            .ok());
  }
}

}  // namespace
}  // namespace twinwarp

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  twinwarp::check_body({data, size});
  return 0;
}
