#pragma once

// Seeded plants of arbitrary topology, and arbitrary readings. For tests.

#include <random>

#include "plant/definition/names.h"
#include "plant/definition/parameters.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {

class RandomPlant {
 public:
  static constexpr int kObjectCount = 16;

  explicit RandomPlant(std::uint64_t seed) : random_(seed) {}

  // Whole seconds make simultaneous events common.
  std::string draw_valid_file() {
    while (true) {
      std::string text = draw_file().dump();
      if (validate_plant(text).empty()) return text;
    }
  }
  std::shared_ptr<const PlantDefinition> draw_definition() {
    return unwrap_result(parse_plant(draw_valid_file()));
  }

  // Returns readings of every kind of sensor, implicit ones included, in
  // ReadingOrder. Some of the values are invalid.
  std::vector<Reading> draw_readings(const PlantDefinition& plant, int count,
                                     Duration duration) {
    std::vector<Reading> readings;
    while (std::ssize(readings) < count) {
      const SensorIndex sensor = draw_sensor(plant);
      if (!has_sensor(plant, sensor)) continue;
      readings.push_back(
          {kTestStartTime + (1 + draw_index(duration / kSecond)) * kSecond,
           sensor, static_cast<std::uint32_t>(readings.size()),
           draw_value(plant, sensor)});
    }
    std::sort(readings.begin(), readings.end(), ReadingOrder());
    return readings;
  }

  int draw_index(std::size_t count) { return random_() % count; }

 private:
  using Json = nlohmann::json;

  const char* draw_text(std::initializer_list<const char*> choices) {
    return choices.begin()[draw_index(choices.size())];
  }
  const char* draw_time() {
    return draw_text({"0s", "2s", "3s", "5s", "exponential 4s"});
  }
  static std::string get_name(int index) { return fmt::format("o{}", index); }

  SensorIndex draw_sensor(const PlantDefinition& plant) {
    const ObjectIndex object = draw_index(plant.objects.size());
    const int choice = draw_index(20);
    if (choice > 3) return draw_index(plant.sensors.size());
    return get_parameter_sensor(
        object, static_cast<Parameter>(draw_index(
                    static_cast<std::size_t>(Parameter::kInventory))));
  }

  std::string draw_change(const PlantDefinition& plant, Parameter parameter) {
    switch (parameter) {
      case Parameter::kRemove:
        return draw_text({"true", "false"});
      case Parameter::kRemoveSensor:
        return fmt::format("{} true", draw_index(plant.sensors.size()));
      default:
        return draw_text(
            {"1s", "7s", "0", "3", "+1", "-1", "*2", "0.5", "red=3"});
    }
  }

  Value draw_value(const PlantDefinition& plant, SensorIndex sensor) {
    if (is_parameter_sensor(sensor)) {
      return Value::from_string(draw_change(plant, get_parameter(sensor)));
    }
    if (draw_index(20) == 0) return Value::from_bad_quality();
    switch (plant.sensors[sensor].kind) {
      case SensorKind::kBodyId:
        return Value::from_string(
            draw_index(3) == 0
                ? fmt::format("VIN{}", draw_index(8))
                : fmt::format("P{}-{}", draw_index(4), draw_index(20)));
      case SensorKind::kVerdict:
        return Value::from_string(draw_text({"pass", "rework", "scrap", "?"}));
      case SensorKind::kFault:
      case SensorKind::kAnalog:
        return Value::from_boolean(draw_index(5) == 4);
      case SensorKind::kRunning:
        return Value::from_boolean(draw_index(5) > 0);
      default:
        return Value::from_number(draw_index(4));
    }
  }

  // Objects 0 and 1 are sources, and the last one is a sink.
  Json draw_object(int index) {
    const std::string type =
        index < 2 ? "source"
        : index == kObjectCount - 1
            ? "sink"
            : draw_text({"station", "station", "inspection", "buffer", "buffer",
                         "conveyor", "transfer", "oven", "agv", "assembly"});
    Json object = {{"name", get_name(index)}, {"type", type}};
    if (type == "sink") return object;
    object["next"] = {get_name(std::max(index + 1, 2))};
    if (draw_index(4) == 0) {
      object["next"].push_back(get_name(2 + draw_index(kObjectCount - 2)));
      object["routing"] = draw_text({"first_free", "round_robin"});
    }
    if (type == "source") {
      object["interval"] = draw_time();
    } else if (is_station(*find_name<ObjectType>(kTypeNames, type))) {
      add_station_fields(type, object);
    } else {
      add_queue_fields(type, object);
    }
    return object;
  }

  void add_station_fields(const std::string& type, Json& object) {
    object["cycle_time"] = draw_time();
    object["initial_parts"] = draw_index(2);
    object["mtbf"] = "exponential 60s";
    object["mttr"] = "4s";
    if (draw_index(4) == 0) object["load_carrier"] = "skids";
    if (draw_index(2) == 0) object["unload_carrier"] = true;
    if (draw_index(4) == 0) {
      object["changeover"] = {{"by", "color"}, {"time", "1s"}};
    }
    if (type == "inspection") {
      object["scrap_rate"] = 0.1;
      object["rework_rate"] = 0.1;
      object["rework"] = get_name(2 + draw_index(kObjectCount - 2));
    }
  }

  void add_queue_fields(const std::string& type, Json& object) {
    const int capacity = draw_index(4) + (type == "buffer" ? 0 : 1);
    object["capacity"] = capacity;
    object["initial_parts"] = draw_index(capacity + 1);
    if (type == "buffer") {
      object["batch_size"] = 1 + draw_index(3);
    } else if (type == "oven") {
      object["dwell_time"] = draw_time();
    } else if (type == "agv") {
      object["fleet"] = "fleet";
      object["length"] = 3;
    } else {
      object["travel_time"] = draw_text({"0s", "2s", "5s"});
    }
  }

  // Each object gets an analog sensor and one of a kind that suits its type.
  void add_sensors(const Json& object, Json& sensors) {
    const std::string name = object["name"];
    sensors.push_back({{"name", name + ".analog"},
                       {"object", name},
                       {"kind", "analog"},
                       {"max", 0.5},
                       {"effect", draw_text({"slow", "stop", "rework"})}});
    const char* kind = draw_text({"fault", "running"});
    if (object.contains("cycle_time")) {
      kind =
          draw_text({kind, "cycle_complete", "counter", "presence", "body_id",
                     object.contains("rework") ? "verdict" : "body_id"});
    } else if (object.contains("capacity")) {
      kind = draw_text({kind, "count", "body_id"});
    } else if (object.contains("next") || object["type"] == "sink") {
      kind = draw_text({kind, kind, "body_id"});
    }
    sensors.push_back(
        {{"name", name + ".status"}, {"object", name}, {"kind", kind}});
  }

  Json draw_file() {
    Json file = Json::parse(R"({"format":1,"colors":{"red":1,"blue":1},
        "sensors":[{"name":"position","object":"fleet","kind":"agv_position","vehicle":1}]})");
    Json& objects = file["objects"];
    for (int index = 0; index < kObjectCount; ++index) {
      objects.push_back(draw_object(index));
    }
    for (int index = 0; index < kObjectCount; ++index) {
      const std::string name = get_name(index);
      if (objects[index]["type"] != "assembly") continue;
      objects[index]["components"] = {name + "-parts"};
      objects.push_back(
          {{"name", name + "-parts"}, {"type", "source"}, {"next", {name}}});
    }
    objects.push_back({{"name", "skids"},
                       {"type", "carrier_pool"},
                       {"count", 8},
                       {"return_time", draw_text({"0s", "2s"})}});
    objects.push_back({{"name", "fleet"},
                       {"type", "agv_fleet"},
                       {"count", 3},
                       {"approach_time", draw_text({"0s", "2s"})},
                       {"battery_time", "20s"},
                       {"charge_time", "4s"}});
    for (const Json& object : objects) add_sensors(object, file["sensors"]);
    return file;
  }

  std::mt19937_64 random_;
};

}  // namespace twinwarp::plant
