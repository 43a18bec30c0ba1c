#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/ingest/readings_parser.h"
#include "api/test_plant.h"
#include "client/reading_json.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

void check_round_trip(const Reading& reading) {
  const std::string sensor =
      plant::get_sensor_name(get_test_plant(), reading.sensor);
  std::string body = R"({"readings":[)";
  append_reading_json(body, {.sensor = sensor,
                             .time = reading.time,
                             .sequence = reading.sequence,
                             .value = reading.value});
  const auto parsed = parse_readings_request(body + "]}", get_test_plant());
  TWINWARP_CHECK(parsed.ok() && parsed->readings == std::vector{reading});
}

// Each reading is either kept or refused, and every response is valid JSON.
void check_body(const std::string& body) {
  const auto request = parse_readings_request(body, get_test_plant());
  const HttpResponse response =
      request.ok() ? create_ingest_response({.refusals = request->refusals})
                   : create_error_response(request.status());
  TWINWARP_CHECK(nlohmann::json::accept(response.body));
  if (!request.ok()) return;
  TWINWARP_CHECK(nlohmann::json::parse(body).at("readings").size() ==
                 request->readings.size() + request->refusals.size());
  std::for_each(request->readings.begin(), request->readings.end(),
                check_round_trip);
}

}  // namespace
}  // namespace twinwarp

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  twinwarp::check_body({data, size});
  return 0;
}
