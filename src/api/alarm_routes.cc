#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>

#include "api/object_json.h"
#include "api/routes.h"
#include "base/record_codec.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxAlarmCount = 1000;
constexpr auto kAllAreas = std::numeric_limits<plant::AreaIndex>::max();

struct AlarmQuery {
  plant::AreaIndex area = kAllAreas;
  std::uint32_t has_full_detail = 0;
};

absl::StatusOr<std::string> parse_alarm_query(const ApiContext& context,
                                              const HttpRequest& request) {
  AlarmQuery query;
  TWINWARP_ASSIGN_OR_RETURN(const auto area, parse_area(context, request));
  if (area) query.area = *area;
  TWINWARP_ASSIGN_OR_RETURN(query.has_full_detail, parse_full_detail(request));
  return encode_record(query);
}

// `state` is the result of describe_object for `object`.
void add_alarm_details(const plant::PlantDefinition& plant,
                       const plant::ObjectDefinition& object, const json& state,
                       json& alarm) {
  const auto name = alarm["sensor"].get<std::string>();
  if (object.is_device()) alarm["station"] = plant.objects[object.station].name;
  if (state["sensors"].contains(name))
    alarm["value"] = state["sensors"][name]["value"];
  for (const SensorIndex index : object.sensors) {
    const plant::SensorDefinition& sensor = plant.sensors[index];
    if (sensor.name == name && !sensor.unit.empty())
      alarm["unit"] = sensor.unit;
  }
}

// `segment` has the readings of `snapshot`, and is null for a forecast.
std::string collect_alarms(const Segment* segment, const PlantVersion& version,
                           const Snapshot& snapshot,
                           std::string_view argument) {
  const auto query = decode_record<AlarmQuery>(argument);
  const plant::PlantDefinition& plant = version.get_definition();
  std::vector<Reading> last_readings;
  json alarms = json::array();
  for (const ObjectState& state : snapshot.objects) {
    json object_alarms = version.list_alarms(state.bytes);
    if (object_alarms.empty()) continue;
    if (query.has_full_detail != 0 && segment != nullptr &&
        last_readings.empty()) {
      last_readings = restore_lp(*segment, snapshot.time).last_readings;
    }
    const json description =
        describe_object(version, state.object, state.bytes, last_readings);
    if (query.area != kAllAreas &&
        description["area"] != plant.areas[query.area]) {
      continue;
    }
    const plant::ObjectDefinition& object = plant.objects[state.object];
    for (json& alarm : object_alarms) {
      alarm["object"] = object.name;
      if (query.has_full_detail != 0) {
        add_alarm_details(plant, object, description, alarm);
      }
      alarms.push_back(std::move(alarm));
    }
  }
  return serialize_json(alarms);
}

json reduce_alarms(const PlantAnswer& answer) {
  std::vector<json> alarms;
  for (const std::string& result : answer.results) {
    for (json& alarm : json::parse(result)) alarms.push_back(std::move(alarm));
  }
  // The text of these times sorts as they do.
  std::stable_sort(alarms.begin(), alarms.end(),
                   [](const json& left, const json& right) {
                     return left["since"] > right["since"];
                   });
  const std::size_t alarm_count = alarms.size();
  alarms.resize(std::min(alarm_count, kMaxAlarmCount));
  return {{"alarms", alarms}, {"alarm_count", alarm_count}};
}

}  // namespace

void add_alarm_routes(ApiContext& context) {
  add_reduction_route(context, "alarms",
                      std::bind_front(collect_alarms, nullptr), reduce_alarms,
                      {{"area", "detail"},
                       std::bind_front(parse_alarm_query, std::cref(context))});
  // Replaces the route's history function, which gets no readings.
  context.service.register_history_function(
      "alarms", [&context](const Segment& segment, Time time, Time /*to*/,
                           std::string_view argument) {
        return collect_alarms(&segment,
                              get_plant_version(context, segment.version),
                              restore_snapshot(segment, time), argument);
      });
}

}  // namespace twinwarp
