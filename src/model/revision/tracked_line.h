#pragma once

// The oracle of sensor tracking: a random line with a repair loop follows a
// ground truth through outages and replacements of its sensors. For tests.

#include <map>
#include <random>
#include <set>

#include "model/revision/edited_plant.h"
#include "plant/generator/ground_truth.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {

enum class SensorFault {
  kNone,
  // The affected gates have bad quality for a while.
  kOutage,
  // The affected gate sends nothing for a while.
  kSilence,
  // In an outage, an edit replaces one gate by a sensor with another name.
  kEdit,
  // In an outage, changes remove and restore one gate.
  kRemoval,
};

class TrackedLine {
 public:
  TrackedLine(std::uint64_t seed, SensorFault fault)
      : TrackedLine(seed, fault, std::nullopt) {}

  // A given `text` has the object and sensor names of the random lines.
  TrackedLine(std::uint64_t seed, SensorFault fault,
              const std::optional<std::string>& text)
      : random_(seed), fault_(fault), twin_(text ? *text : draw_file()) {
    for (const Json& sensor : twin_.file["sensors"])
      sensor_names_.insert(sensor["name"]);
    // The true cycle times vary by 3%, so readings are both early and late.
    Json file = twin_.file;
    for (Json& object : file["objects"]) {
      if (!object.contains("cycle_time")) continue;
      const double time = std::stod(object["cycle_time"].get<std::string>());
      object["cycle_time"] =
          fmt::format("uniform {:.2f}s {:.2f}s", 0.97 * time, 1.03 * time);
    }
    if (file["objects"][0].contains("interval") && draw_flag(30))
      file["objects"][0]["interval"] = "64s";
    true_plant_ = unwrap_result(parse_plant(file.dump()));
    GroundTruth truth(true_plant_, seed + 1000, kTestStartTime);
    record_readings(truth.run_until(kEndTime));
    true_snapshot_ = truth.take_snapshot();
    run_twin();
  }

  // Returns each quantity that the sensors determine and the twin has wrong.
  std::vector<std::string> list_errors() const {
    std::vector<std::string> errors;
    const auto compare_values = [&](std::string_view name, double actual,
                                    double expected, double tolerance) {
      if (std::abs(actual - expected) > tolerance)
        errors.push_back(
            fmt::format("{}={:.4g} for {:.4g}", name, actual, expected));
    };
    const PartTotals actual = twin_.get_totals();
    const PartTotals expected = count_parts(*true_plant_, true_snapshot_);
    const bool is_faultless = fault_ == SensorFault::kNone;
    compare_values("shipped", actual.shipped, expected.shipped,
                   is_faultless ? 4 : 12);
    if (has_sensor("in.body_id")) {
      // Only a later reader reveals the queue of a source's outage.
      if (!faulty_gates_.contains("in.body_id") || has_later_reader() ||
          actual.present > expected.present)
        compare_values("present", actual.present, expected.present, 8);
      if (is_faultless)
        compare_values("entered", actual.entered, expected.entered, 10);
    }
    for (const std::string name : {"store", "to-finish"}) {
      if (has_sensor(name + ".count")) {
        compare_values(name, twin_.get_state(name)["part_count"],
                       get_true_state(name)["part_count"], 8);
      }
    }
    if (!true_plant_->find_object("repair") || !is_faultless) return errors;
    const double rework_rate =
        get_true_state("repair")["departed_count"].get<double>() /
        get_true_state("check")["departed_count"].get<double>();
    compare_values(
        "rework_rate",
        twin_.get_state("check").value(
            "/estimates/rework_rate/estimated"_json_pointer, rework_rate),
        rework_rate, 0.025);
    compare_values("first_pass_yield",
                   compute_yield(*twin_.plant, twin_.snapshot),
                   compute_yield(*true_plant_, true_snapshot_), 0.04);
    return errors;
  }

 private:
  static constexpr Time kFaultTime = kTestStartTime + 4 * kHour;
  static constexpr Time kReplacementTime = kFaultTime + 10 * kMinute;
  static constexpr Time kRecoveryTime = kFaultTime + 40 * kMinute;
  static constexpr Time kEndTime = kTestStartTime + 16 * kHour;

  // By the names of their sensors, which outlast an edit.
  using NamedReadings = std::map<std::string, std::vector<Reading>>;

  bool draw_flag(std::uint64_t percentage) {
    return random_() % 100 < percentage;
  }
  std::string draw_time(std::uint64_t min_seconds, std::uint64_t max_seconds) {
    return fmt::format("{}s",
                       min_seconds + random_() % (max_seconds - min_seconds));
  }
  bool has_sensor(const std::string& name) const {
    return sensor_names_.contains(name);
  }

  bool has_later_reader() const {
    return std::ranges::any_of(sensor_names_, [](const std::string& name) {
      return name.ends_with(".body_id") && name != "in.body_id";
    });
  }

  Json draw_station(std::string_view name) {
    Json station = create_station(name, 0);
    station["cycle_time"] = draw_time(40, 52);
    return station;
  }
  Json draw_store(std::string_view name, int capacity) {
    Json store = create_buffer(name, capacity);
    if (draw_flag(50))
      store.update({{"type", "conveyor"}, {"travel_time", draw_time(10, 100)}});
    return store;
  }

  std::vector<Json> draw_objects() {
    std::vector<Json> objects = {
        draw_station("weld"),  draw_store("store", 20),
        draw_station("paint"), create_buffer("to-check", 3),
        draw_station("check"), draw_store("to-finish", 20)};
    if (draw_flag(fault_ == SensorFault::kNone ? 80 : 30)) {
      objects[2]["merge_priority"] = Json::array({"repair"});
      objects[4].update({{"type", "inspection"},
                         {"rework_rate", 0.1},
                         {"rework", "repair-queue"}});
      objects[5]["next"] = "finish";
      objects.push_back(draw_store("repair-queue", 40));
      objects.push_back(draw_station("repair"));
      objects.back().update(
          {{"cycle_time", draw_time(60, 300)}, {"next", "paint"}});
    }
    objects.push_back(draw_station("finish"));
    if (draw_flag(25))
      objects.back().update({{"type", "inspection"}, {"scrap_rate", 0.05}});
    if (draw_flag(25)) objects.push_back(draw_store("to-out", 10));
    return objects;
  }

  // A gate at the end determines the output. Only with a reader on the sink
  // may scrap lack a verdict.
  std::vector<Json> draw_sensors(const std::vector<Json>& objects) {
    std::vector<Json> sensors;
    const auto add_sensor = [&](const std::string& object,
                                std::string_view kind,
                                std::uint64_t percentage) {
      const Json sensor = create_sensor(object, kind);
      if (draw_flag(percentage) && sensor_names_.insert(sensor["name"]).second)
        sensors.push_back(sensor);
    };
    add_sensor("in", "body_id", 75);
    add_sensor("out", "body_id", 50);
    for (const Json& object : objects) {
      const std::string name = object["name"];
      if (object.contains("cycle_time")) {
        add_sensor(name, "body_id", name == "repair" ? 50 : 30);
        add_sensor(name, "counter", 20);
      } else if (name == "store" || name == "to-finish") {
        add_sensor(name, "count", 25);
      }
      if (object["type"] != "inspection") continue;
      const bool is_optional =
          name == "check" ||
          (has_sensor("out.body_id") && fault_ == SensorFault::kNone);
      add_sensor(name, "verdict", is_optional ? 50 : 100);
    }
    if (!has_sensor("out.body_id") || fault_ != SensorFault::kNone)
      add_sensor("finish", "counter", 100);
    return sensors;
  }

  std::string draw_file() {
    const std::vector<Json> objects = draw_objects();
    Json file = Json::parse(format_series(objects, draw_sensors(objects)));
    if (draw_flag(70)) file["objects"][0]["interval"] = "62s";
    return file.dump();
  }

  void record_readings(const std::vector<Reading>& readings) {
    for (const std::string& name : sensor_names_) {
      if (name.ends_with(".counter") || name.ends_with(".count"))
        readings_[name].push_back({.time = kTestStartTime + 1});
    }
    const Duration sink_delay = draw_flag(30) ? 15 * kSecond : 0;
    for (Reading reading : readings) {
      const SensorDefinition& sensor = true_plant_->sensors[reading.sensor];
      const std::string name(sensor.name);
      if (sensor.kind == SensorKind::kBodyId) {
        reading.value =
            Value::from_string(fmt::format("V{}", reading.value.get_string()));
      }
      reading.time += 2 + (name == "out.body_id" ? sink_delay : 0);
      readings_[name].push_back(reading);
    }
  }

  void insert_fault(std::vector<Reading>& readings) const {
    std::erase_if(readings, [](const Reading& reading) {
      return reading.time >= kFaultTime && reading.time <= kRecoveryTime;
    });
    if (fault_ != SensorFault::kSilence)
      readings.push_back(
          {.time = kFaultTime, .value = Value::from_bad_quality()});
  }

  void run_twin_until(Time end_time) {
    std::vector<Reading> readings;
    for (const auto& [name, series] : readings_) {
      for (Reading reading : series) {
        reading.sensor = find_sensor(*twin_.plant, name).value();
        if (reading.time > twin_.snapshot.time && reading.time <= end_time)
          readings.push_back(reading);
      }
    }
    std::ranges::sort(readings, ReadingOrder());
    twin_.run_for(end_time - twin_.snapshot.time, readings);
  }

  void replace_sensor(const std::string& name) {
    if (fault_ == SensorFault::kEdit) {
      twin_.get_entry(name, "sensors")["name"] = "replacement";
      twin_.apply_file();
      readings_["replacement"] = readings_.extract(name).mapped();
      return;
    }
    for (const bool is_removed : {true, false}) {
      const Json change = {{"sensor", name}, {"remove", is_removed}};
      twin_.run_for(
          1, unwrap_result(convert_changes(*twin_.plant, Json::array({change}),
                                           twin_.snapshot.time)));
    }
  }

  void run_twin() {
    std::vector<std::string> gates;
    std::ranges::copy_if(
        sensor_names_, std::back_inserter(gates), [](const std::string& name) {
          return name.ends_with(".counter") || name.ends_with(".body_id");
        });
    const std::string failed_gate = gates[random_() % gates.size()];
    for (const std::string& name : gates) {
      if (fault_ != SensorFault::kNone &&
          (name == failed_gate ||
           (fault_ != SensorFault::kSilence && draw_flag(50)))) {
        insert_fault(readings_[name]);
        faulty_gates_.insert(name);
      }
    }
    if (fault_ >= SensorFault::kEdit) {
      run_twin_until(kReplacementTime);
      replace_sensor(failed_gate);
    }
    run_twin_until(kEndTime);
  }

  Json get_true_state(std::string_view name) const {
    const ObjectIndex object = true_plant_->find_object(name).value();
    return convert_state_to_json(*true_plant_, object,
                                 true_snapshot_.objects[object].bytes);
  }

  static double compute_yield(const PlantDefinition& plant,
                              const Snapshot& snapshot) {
    const KpiCounters counters = count_kpis(plant, snapshot).plant;
    return *derive_kpis({}, counters, kEndTime - kTestStartTime)
                .first_pass_yield;
  }

  std::mt19937_64 random_;
  const SensorFault fault_;
  std::set<std::string> sensor_names_;
  std::set<std::string> faulty_gates_;
  EditedPlant twin_;
  std::shared_ptr<const PlantDefinition> true_plant_;
  Snapshot true_snapshot_;
  NamedReadings readings_;
};

}  // namespace twinwarp::plant
