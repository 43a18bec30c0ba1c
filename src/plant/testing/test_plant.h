#pragma once

// A plant on the sequential engine, driven and observed by name. For tests.

#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/files.h"
#include "kernel/sequential_engine.h"
#include "plant/changes/changes.h"
#include "plant/definition/sensors.h"
#include "plant/file/plant_file.h"
#include "plant/kpi/deadlock.h"
#include "plant/kpi/kpi.h"
#include "plant/kpi/parts.h"
#include "plant/kpi/state_json.h"
#include "plant/model/plant_model.h"

namespace twinwarp::plant {

// Monday, 2027-01-04T06:00:00Z.
inline constexpr Time kTestStartTime = 1799042400 * kSecond;

template <typename Result>
Result unwrap_result(absl::StatusOr<Result> result) {
  if (!result.ok()) throw std::runtime_error(result.status().ToString());
  return *std::move(result);
}

// `objects` and `sensors` are JSON arrays without their brackets. `fields` are
// further top-level members, each with a trailing comma.
inline std::string format_plant_file(std::string_view objects,
                                     std::string_view sensors = "",
                                     std::string_view fields = "") {
  return fmt::format(R"({{"format":1,{}"objects":[{}],"sensors":[{}]}})",
                     fields, objects, sensors);
}

inline std::string read_example(std::string_view name) {
  return unwrap_result(
      read_file(fmt::format("{}/{}.json", TWINWARP_EXAMPLES_DIRECTORY, name)));
}

// All times are offsets from kTestStartTime.
class TestPlant {
 public:
  explicit TestPlant(const std::string& text, Mode mode = Mode::kLive,
                     std::uint64_t seed = 1)
      : model_(unwrap_result(parse_plant(text)), seed, mode),
        engine_(model_, create_initial_snapshot(model_, kTestStartTime)) {}

  // Forks a forecast from the current state of `live`.
  TestPlant(const TestPlant& live, std::uint64_t seed,
            bool uses_estimates = true)
      : model_(live.model_.share_definition(), seed, Mode::kForecast),
        engine_(model_, live.take_snapshot()) {
    add_readings(create_fork_readings(get_definition(), take_snapshot(),
                                      uses_estimates));
  }

  const PlantDefinition& get_definition() const {
    return model_.get_definition();
  }
  Snapshot take_snapshot() const { return engine_.take_snapshot(); }

  void add_readings(const std::vector<Reading>& readings) {
    for (const Reading& reading : readings) engine_.add_reading(reading);
  }
  void add_reading(Duration time, std::string_view sensor, const Value& value) {
    engine_.add_reading({kTestStartTime + time,
                         find_sensor(get_definition(), sensor).value(),
                         sequence_++, value});
  }
  void add_reading(Duration time, std::string_view sensor, double number) {
    add_reading(time, sensor, Value::from_number(number));
  }
  void add_reading(Duration time, std::string_view sensor,
                   const std::string& text) {
    add_reading(time, sensor, Value::from_string(text));
  }
  // `changes` is a JSON array without its brackets. They apply 1 ns from now.
  void add_changes(std::string_view changes) {
    add_readings(unwrap_result(convert_changes(
        get_definition(), nlohmann::json::parse(fmt::format("[{}]", changes)),
        engine_.get_time())));
  }

  TestPlant& run_until(Duration time) {
    engine_.run_until(kTestStartTime + time);
    return *this;
  }

  std::string get_bytes(std::string_view object) const {
    return std::string(
        engine_.get_state(get_definition().find_object(object).value()));
  }
  nlohmann::json get_state(std::string_view object) const {
    return convert_state_to_json(get_definition(),
                                 get_definition().find_object(object).value(),
                                 get_bytes(object));
  }
  std::string get_status(std::string_view object) const {
    return get_state(object)["status"];
  }
  int count_held(std::string_view object) const {
    return get_state(object)["part_count"];
  }
  int count_departed(std::string_view object) const {
    return get_state(object)["departed_count"];
  }
  std::string get_part_id(std::string_view object) const {
    return get_state(object)["parts"].at(0)["id"];
  }
  std::string get_last_discrepancy(std::string_view object) const {
    return get_state(object).value("/last_discrepancy/kind"_json_pointer,
                                   "none");
  }
  PartTotals get_totals() const {
    return count_parts(get_definition(), take_snapshot());
  }
  KpiTotals get_kpi_totals() const {
    return count_kpis(get_definition(), take_snapshot());
  }
  // Runs through `time`, and returns the KPIs of this run.
  KpiReport measure_until(Duration time) {
    const KpiTotals from = get_kpi_totals();
    return derive_kpi_report(get_definition(), from,
                             run_until(time).get_kpi_totals());
  }
  std::vector<std::vector<std::string>> list_deadlocks() const {
    const PlantDefinition& plant = get_definition();
    std::vector<std::vector<std::string>> cycles;
    for (const auto& cycle :
         find_deadlocks(plant, list_waits(plant, take_snapshot()))) {
      std::vector<std::string>& names = cycles.emplace_back();
      for (const ObjectIndex object : cycle) {
        names.emplace_back(plant.objects[object].name);
      }
    }
    return cycles;
  }

 private:
  PlantModel model_;
  SequentialEngine engine_;
  std::uint32_t sequence_ = 0;
};

}  // namespace twinwarp::plant
