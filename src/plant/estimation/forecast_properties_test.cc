// Compares forecasts with the run whose readings the twin has received.

#include <gtest/gtest.h>

#include <random>

#include "plant/generator/ground_truth.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

constexpr Duration kLearningTime = 10 * kDay;
constexpr Duration kForecastEnd = 20 * kDay;

// What holds up the line in some plants, until a what-if speeds up "slow".
enum class Constraint {
  kNone,
  kComponents,
  kCarriers,
  kMergeBehind,
  kMergeBefore,
  kUncountedSuccessor,
  kReaderBehind,
};

struct LineOptions {
  std::uint64_t seed = 0;
  Constraint constraint = Constraint::kNone;
  double cycle_factor = 1;
  double failure_factor = 1;
};

void add_constraint(Constraint constraint, std::vector<Json>& objects,
                    std::vector<Json>& sensors) {
  using enum Constraint;
  if (constraint == kNone) return;
  const std::string first_name = objects.front()["name"];
  const auto add_source = [&](const char* name, std::string_view next,
                              const char* interval) {
    objects.back().emplace("next", "out");
    objects.push_back({{"name", name},
                       {"type", "source"},
                       {"area", "body"},
                       {"interval", interval},
                       {"next", next}});
  };
  if (constraint == kCarriers) {
    objects.front()["load_carrier"] = "skids";
    return;
  }
  if (constraint == kComponents || constraint == kMergeBefore)
    add_source("panels", "slow", "0s");
  if (constraint == kMergeBehind || constraint == kUncountedSuccessor)
    objects.push_back(create_buffer("rack", 4));
  objects.push_back(create_station("slow", 2 * kMinute));
  if (constraint == kUncountedSuccessor) {
    objects.back()["cycle_time"] = "normal 2m 20s";
    return;
  }
  sensors.push_back(create_sensor("slow", "counter"));
  if (constraint == kComponents) {
    objects.emplace_back(create_buffer("rack", 4))["next"] = first_name;
    objects.front().update({{"type", "assembly"}, {"components", {"rack"}}});
  } else if (constraint == kMergeBehind) {
    add_source("spares", "rack", "8h");
  } else if (constraint == kMergeBefore) {
    objects.back()["next"] = first_name;
    objects.insert(objects.begin(), create_station("rare", kShift));
    sensors.push_back(create_sensor("rare", "counter"));
  } else {
    sensors.push_back(create_sensor("slow", "body_id"));
  }
}

// One to four stations, of which the last has a counter.
std::string format_random_line(const LineOptions& options) {
  std::mt19937_64 random(options.seed);
  const auto station_count = 1 + random() % 4;
  const auto variation = random() % 4;
  const auto failure_signal = random() % 4;
  std::vector<Json> objects;
  std::vector<Json> sensors;
  for (std::size_t index = 0; index < station_count; ++index) {
    const std::string name = fmt::format("weld-{}", index);
    if (index > 0 && random() % 3 == 0)
      objects.push_back(create_buffer(name + "-queue", 2));
    const double seconds =
        static_cast<double>(55 + random() % 6) * options.cycle_factor;
    Json& station = objects.emplace_back(create_station(name, kMinute));
    station["cycle_time"] =
        variation == 1
            ? fmt::format("normal {:.2f}s {:.2f}s", seconds, seconds / 6)
            : fmt::format("{:.2f}s", seconds);
    if (variation == 2)
      station["variant_cycle_times"]["suv"] =
          fmt::format("{:.2f}s", 2.5 * seconds);
    if (variation == 3 && index == 0)
      station["changeover"] = {{"by", "variant"}, {"time", "90s"}};
    if (failure_signal == 0) continue;
    station["mtbf"] =
        fmt::format("exponential {:.2f}h", 8 / options.failure_factor);
    station["mttr"] = "exponential 5m";
    if (failure_signal > 1)
      sensors.push_back(
          create_sensor(name, failure_signal == 2 ? "fault" : "running"));
  }
  sensors.push_back(
      create_sensor(objects.back()["name"].get<std::string>(), "counter"));
  add_constraint(options.constraint, objects, sensors);
  Json plant = Json::parse(format_series(objects, sensors));
  plant["variants"] = {{"sedan", 1}, {"suv", 1}};
  for (Json& object : plant["objects"]) {
    if (object["type"] == "source")
      object["variant_mix"] = {{"sedan", 9}, {"suv", 1}};
  }
  if (options.constraint == Constraint::kCarriers) {
    plant["objects"].push_back(R"({"name":"skids","type":"carrier_pool",
        "area":"body","count":1,"return_time":"1m"})"_json);
  }
  return plant.dump();
}

// Returns the jobs of the twin's what-if over those of the plant with `actual`.
double compute_forecast_ratio(const LineOptions& actual) {
  const std::string text = format_random_line(actual);
  TestPlant live(format_random_line({actual.seed, actual.constraint}));
  for (const SensorDefinition& sensor : live.get_definition().sensors) {
    if (sensor.kind == SensorKind::kCounter)
      live.add_reading(1, sensor.name, 0);
  }
  live.add_readings(
      GroundTruth(unwrap_result(parse_plant(text)), 7, kTestStartTime)
          .run_until(kTestStartTime + kLearningTime));
  TestPlant forecast(live.run_until(kLearningTime), 7);
  TestPlant plant(text, Mode::kForecast, 7);
  const auto count_jobs = [&](TestPlant& run) {
    if (actual.constraint == Constraint::kCarriers) {
      run.add_changes(R"({"object":"skids","set":{"count":20}})");
    } else if (actual.constraint != Constraint::kNone) {
      run.add_changes(R"({"object":"slow","set":{"cycle_time":"10s"}})");
    }
    return static_cast<double>(run.measure_until(kForecastEnd).plant.job_count);
  };
  return count_jobs(forecast) / count_jobs(plant.run_until(kLearningTime));
}

TEST(ForecastPropertiesTest, ReadingsOfTheModelKeepItsForecast) {
  for (std::uint64_t seed = 1; seed <= 32; ++seed)
    EXPECT_NEAR(compute_forecast_ratio({seed}), 1, 0.03)
        << format_random_line({seed});
}

TEST(ForecastPropertiesTest, WaitingIsNotLearnedAsCycleTime) {
  for (std::uint64_t seed = 1; seed <= 36; ++seed) {
    const LineOptions options = {seed, static_cast<Constraint>(1 + seed % 6)};
    EXPECT_NEAR(compute_forecast_ratio(options), 1, 0.03)
        << format_random_line(options);
  }
}

TEST(ForecastPropertiesTest, DeviationsAreLearned) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    const LineOptions options = {.seed = seed,
                                 .cycle_factor = seed % 2 == 0 ? 1.2 : 0.85,
                                 .failure_factor = seed % 2 == 0 ? 2 : 0.5};
    EXPECT_NEAR(compute_forecast_ratio(options), 1, 0.04)
        << format_random_line(options);
  }
}

}  // namespace
}  // namespace twinwarp::plant
