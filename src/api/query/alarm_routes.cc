#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>

#include "api/query/object_json.h"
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
  if (state["sensors"].contains(name)) {
    alarm["value"] = state["sensors"][name]["value"];
    // Only an edit can have changed the unit since then.
    if (plant.revision > 0)
      alarm["value_time"] = state["sensors"][name]["time"];
  }
  for (const SensorIndex index : object.sensors) {
    const plant::SensorDefinition& sensor = plant.sensors[index];
    if (sensor.name == name && !sensor.unit.empty())
      alarm["unit"] = sensor.unit;
  }
}

// Returns the number of alarms, and a line for each: its "since", a tab and its
// JSON. A forecast has no `last_readings`.
std::string collect_alarms(const std::vector<Reading>& last_readings,
                           const PlantVersion& version,
                           const Snapshot& snapshot,
                           std::string_view argument) {
  const auto query = decode_record<AlarmQuery>(argument);
  const plant::PlantDefinition& plant = version.get_definition();
  std::uint64_t alarm_count = 0;
  std::string lines;
  for (const ObjectState& state : snapshot.objects) {
    json object_alarms = version.list_alarms(state.bytes);
    if (object_alarms.empty()) continue;
    const json description =
        describe_object(version, state.object, state.bytes, last_readings);
    if (query.area != kAllAreas &&
        (query.area >= plant.areas.size() ||
         description["area"] != plant.areas[query.area])) {
      continue;
    }
    const plant::ObjectDefinition& object = plant.objects[state.object];
    for (json& alarm : object_alarms) {
      alarm["object"] = object.name;
      if (query.has_full_detail != 0) {
        add_alarm_details(plant, object, description, alarm);
      }
      ++alarm_count;
      lines += alarm["since"].get<std::string>() + '\t' +
               serialize_json(alarm) + '\n';
    }
  }
  return encode_record(alarm_count) + lines;
}

struct AlarmLines {
  std::uint64_t alarm_count = 0;
  // At most kMaxAlarmCount, newest first.
  std::vector<std::string_view> lines;
};

AlarmLines select_newest_alarms(std::span<const std::string> results) {
  AlarmLines newest;
  for (std::string_view bytes : results) {
    newest.alarm_count += consume_record<std::uint64_t>(bytes);
    for (; !bytes.empty(); bytes.remove_prefix(newest.lines.back().size())) {
      newest.lines.push_back(bytes.substr(0, bytes.find('\n') + 1));
    }
  }
  // The text of these times sorts as they do.
  std::ranges::stable_sort(
      newest.lines, std::greater(),
      [](std::string_view line) { return line.substr(0, line.find('\t')); });
  newest.lines.resize(std::min(newest.lines.size(), kMaxAlarmCount));
  return newest;
}

std::string merge_alarms(std::span<const std::string> results) {
  const AlarmLines newest = select_newest_alarms(results);
  std::string merged = encode_record(newest.alarm_count);
  for (const std::string_view line : newest.lines) merged += line;
  return merged;
}

json reduce_alarms(const PlantAnswer& answer) {
  const AlarmLines newest = select_newest_alarms(answer.results);
  json alarms = json::array();
  for (const std::string_view line : newest.lines) {
    alarms.push_back(json::parse(line.substr(line.find('\t'))));
  }
  return {{"alarms", std::move(alarms)}, {"alarm_count", newest.alarm_count}};
}

std::unique_ptr<SegmentMapper> create_alarm_mapper(
    const ApiContext& context, const MapArguments& arguments) {
  const auto query = decode_record<AlarmQuery>(arguments.argument);
  return create_state_mapper(
      {.has_last_readings = query.has_full_detail != 0},
      [&context](const LpState& state, const MapArguments& mapped) {
        return collect_alarms(state.last_readings,
                              get_plant_version(context, mapped.version),
                              state.snapshot, mapped.argument);
      },
      arguments);
}

}  // namespace

void add_alarm_routes(ApiContext& context) {
  add_reduction_route(context, "alarms",
                      std::bind_front(collect_alarms, std::vector<Reading>()),
                      reduce_alarms,
                      {{"area", "detail"},
                       std::bind_front(parse_alarm_query, std::cref(context))});
  // Replaces the route's history function, which gets no readings.
  context.service.register_history_function(
      "alarms",
      {std::bind_front(create_alarm_mapper, std::cref(context)), merge_alarms});
}

}  // namespace twinwarp
