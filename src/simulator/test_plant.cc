#include <array>
#include <nlohmann/json.hpp>

#include "base/compression.h"
#include "model/live_plant.h"
#include "model/plant_version.h"
#include "model/revision/plant_edit.h"
#include "plant/definition/sensor_values.h"
#include "plant/definition/sensors.h"
#include "plant/kpi/parts.h"
#include "plant/model/plant_model.h"
#include "simulator/test_model.h"

namespace twinwarp::simulator {
namespace {

// Has every object type and every sensor kind. Its durations are so short that
// parts cross the whole plant within one simulation.
constexpr std::string_view kPlant = R"({
  "format": 1,
  "variants": {"sedan": 2, "wagon": 1},
  "colors": {"red": 1, "white": 1},
  "objects": [
    {"name": "in", "type": "source", "next": ["load"]},
    {"name": "carriers", "type": "carrier_pool", "count": 9,
     "return_time": "100ms"},
    {"name": "load", "type": "station", "cycle_time": "200ms",
     "load_carrier": "carriers", "next": ["weld", "robot"],
     "routing": "round_robin"},
    {"name": "weld", "type": "station", "next": ["queue"], "initial_parts": 1,
     "cycle_time": {"distribution": "exponential", "mean": "300ms"},
     "mtbf": {"distribution": "exponential", "mean": "2s"}, "mttr": "200ms"},
    {"name": "gun", "type": "robot", "station": "weld"},
    {"name": "robot", "type": "robot", "cycle_time": "400ms",
     "next": ["queue"]},
    {"name": "queue", "type": "buffer", "capacity": 3, "initial_parts": 2,
     "next": ["join"]},
    {"name": "doors", "type": "source", "interval": "200ms", "next": ["join"]},
    {"name": "join", "type": "assembly", "cycle_time": "150ms",
     "components": ["doors"], "unload_carrier": true, "next": ["route"]},
    {"name": "fleet", "type": "agv_fleet", "count": 2, "speed": 50,
     "approach_time": "40ms", "battery_time": "2s", "charge_time": "300ms"},
    {"name": "route", "type": "agv", "fleet": "fleet", "length": 10,
     "capacity": 2, "next": ["selector"]},
    {"name": "selector", "type": "buffer", "capacity": 4, "batch_size": 2,
     "initial_parts": 3, "merge_priority": ["repair"], "next": ["paint"]},
    {"name": "paint", "type": "station", "cycle_time": "100ms",
     "changeover": {"by": "color", "time": "50ms"}, "next": ["oven"]},
    {"name": "oven", "type": "oven", "capacity": 3, "dwell_time": "400ms",
     "max_dwell_time": "900ms", "initial_parts": 1, "next": ["belt"]},
    {"name": "belt", "type": "conveyor", "capacity": 3, "initial_parts": 1,
     "travel_time": "200ms", "next": ["audit"]},
    {"name": "audit", "type": "inspection", "cycle_time": "100ms",
     "rework_rate": 0.2, "scrap_rate": 0.1, "rework": "repair",
     "next": ["bridge"]},
    {"name": "repair", "type": "station", "cycle_time": "300ms",
     "next": ["selector"]},
    {"name": "bridge", "type": "transfer", "capacity": 2,
     "travel_time": "100ms", "next": ["out"]},
    {"name": "out", "type": "sink"}
  ],
  "sensors": [
    {"name": "s0", "object": "weld", "kind": "analog", "max": 8},
    {"name": "s1", "object": "paint", "kind": "analog", "max": 8,
     "effect": "rework"},
    {"name": "s2", "object": "gun", "kind": "fault"},
    {"name": "s3", "object": "belt", "kind": "running"},
    {"name": "s4", "object": "robot", "kind": "cycle_complete",
     "timeout": "200ms"},
    {"name": "s5", "object": "paint", "kind": "counter", "max": 9,
     "timeout": "100ms"},
    {"name": "s6", "object": "repair", "kind": "presence", "debounce": "50ms"},
    {"name": "s7", "object": "queue", "kind": "count", "debounce": "50ms"},
    {"name": "s8", "object": "join", "kind": "body_id"},
    {"name": "s9", "object": "oven", "kind": "body_id"},
    {"name": "s10", "object": "audit", "kind": "verdict"},
    {"name": "s11", "object": "fleet", "kind": "agv_position", "vehicle": 1}
  ]
})";

// JSON patches, each of the previous result. They add a parallel station and
// sensors, remove objects that hold parts, and rename and resize others.
constexpr std::array kEdits = {
    R"([{"op": "add", "path": "/objects/-", "value": {"name": "weld2",
         "type": "station", "cycle_time": "250ms", "next": ["queue"]}},
        {"op": "add", "path": "/objects/2/next/0", "value": "weld2"},
        {"op": "add", "path": "/sensors/-",
         "value": {"name": "s12", "object": "weld2", "kind": "body_id"}},
        {"op": "remove", "path": "/sensors/3"}])",
    R"([{"op": "replace", "path": "/objects/2/next", "value": ["weld", "weld2"]},
        {"op": "replace", "path": "/objects/6/capacity", "value": 2},
        {"op": "replace", "path": "/objects/13/next", "value": ["audit"]},
        {"op": "remove", "path": "/objects/14"},
        {"op": "remove", "path": "/objects/5"},
        {"op": "remove", "path": "/sensors/8"},
        {"op": "remove", "path": "/sensors/3"},
        {"op": "replace", "path": "/sensors/0/name", "value": "current"},
        {"op": "add", "path": "/sensors/0/renamed_from", "value": "s0"}])"};

// The last revision returns to `file`.
std::vector<PartitionedModel> create_revisions(const nlohmann::json& file,
                                               ModelSource source,
                                               PartitionedModel current) {
  std::vector<PartitionedModel> revisions;
  const auto add_revision = [&](const nlohmann::json& edited) {
    source.deltas.push_back(
        create_plant_edit(source, current.get_plant().get_definition(),
                          edited.dump())
            .value()
            .delta);
    current = revisions.emplace_back(load_live_plant(source).value());
  };
  nlohmann::json edited = file;
  for (const char* patch : kEdits)
    add_revision(edited = edited.patch(nlohmann::json::parse(patch)));
  add_revision(file);
  return revisions;
}

// Only this release's handler exists, so the later versions have the same one.
// They take what-ifs and their saved replications across a version switch.
std::vector<PartitionedModel> create_upgrades(PartitionedModel model) {
  constexpr std::size_t kUpgradeCount = 3;
  model.migrate_to_next_version = [](ModelVersion, Snapshot&) {};
  std::vector<PartitionedModel> upgrades;
  while (upgrades.size() < kUpgradeCount) {
    ++model.version;
    model.plant_versions.push_back(model.plant_versions.back());
    upgrades.push_back(model);
  }
  return upgrades;
}

Value draw_sensor_value(plant::SensorKind kind, Random& random) {
  if (random.draw_one_in(20)) return Value::from_bad_quality();
  switch (kind) {
    case plant::SensorKind::kFault:
      return Value::from_boolean(random.draw_one_in(4));
    case plant::SensorKind::kRunning:
    case plant::SensorKind::kCycleComplete:
    case plant::SensorKind::kPresence:
      return Value::from_boolean(!random.draw_one_in(4));
    case plant::SensorKind::kBodyId:
      // A body that the model has somewhere else, or one that it does not know.
      return Value::from_string((random.draw_one_in(4) ? "VIN" : "P0-") +
                                std::to_string(random.draw_index(12)));
    case plant::SensorKind::kVerdict:
      return Value::from_string(plant::kVerdictNames[1 + random.draw_index(3)]);
    case plant::SensorKind::kCount:
      return Value::from_number(random.draw_index(4));
    default:
      return Value::from_number(random.draw_index(10));
  }
}

}  // namespace

TestModel create_plant_model(LpIndex lp_count, Random& random,
                             bool has_revisions) {
  nlohmann::json file = nlohmann::json::parse(kPlant);
  LpIndex object_index = 0;
  for (nlohmann::json& object : file["objects"]) {
    object["lp"] =
        object_index < lp_count ? object_index++ : random.draw_index(lp_count);
  }
  const ModelSource source{.definition = compress_bytes(file.dump()),
                           .first_model_version = plant::kModelVersion,
                           .seed = random.draw_bits()};
  TestModel model{.name = "plant",
                  .partitioned = load_live_plant(source).value()};
  if (has_revisions) {
    model.revisions = create_revisions(file, source, model.partitioned);
  } else {
    model.upgrades = create_upgrades(model.partitioned);
  }
  const auto definition =
      model.get_last_revision().get_plant().share_definition();
  for (SensorIndex sensor = 0; sensor < definition->sensors.size(); ++sensor) {
    model.sensors.push_back(sensor);
  }
  for (const char* name : {"load:cycle_time", "oven:stop_for"}) {
    model.sensors.push_back(plant::find_sensor(*definition, name).value());
  }
  model.draw_value = [definition](SensorIndex sensor, Random& generator) {
    return plant::is_parameter_sensor(sensor)
               ? Value::from_string(format_duration(
                     generator.draw_uniform(5, 30) * 10 * kMillisecond))
               : draw_sensor_value(definition->sensors[sensor].kind, generator);
  };
  model.compute_part_balance = [definition](const Snapshot& snapshot) {
    const plant::PartTotals totals = plant::count_parts(*definition, snapshot);
    return static_cast<std::int64_t>(totals.present + totals.shipped +
                                     totals.scrapped + totals.withdrawn -
                                     totals.entered);
  };
  return model;
}

}  // namespace twinwarp::simulator
