#include <gtest/gtest.h>

#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

std::string add_day_shift(const std::string& text) {
  Json plant = Json::parse(text);
  plant.update(
      R"({"calendar": "day", "calendars": [{"name": "day", "time_zone": "UTC",
    "shifts": [{"start": "06:00", "end": "14:00"}]}]})"_json);
  return plant.dump();
}

std::string list_statuses(const TestPlant& plant, std::string_view names,
                          Mode mode = Mode::kLive) {
  std::vector<std::string> statuses;
  const PlantDefinition& definition = plant.get_definition();
  const Snapshot snapshot =
      mode == Mode::kLive
          ? plant.take_snapshot()
          : derive_device_activities(definition, plant.take_snapshot());
  for (const char name : names) {
    statuses.emplace_back(get_status_name(
        snapshot.objects[definition.find_object({&name, 1}).value()].bytes));
  }
  return fmt::format("{}", fmt::join(statuses, " "));
}

// Each of the stations "a" to "e" has a sensor of each of `kinds`.
std::string format_stopped_line(const std::vector<std::string>& kinds) {
  std::vector<Json> objects;
  std::vector<Json> sensors;
  for (const std::string name : {"a", "b", "c", "d", "e"}) {
    objects.push_back(create_station(name, kMinute));
    objects.push_back(create_buffer(name + "-exit", 20));
    objects.back()["initial_parts"] = 10;
    for (const std::string& kind : kinds)
      sensors.push_back(create_sensor(name, kind));
  }
  return format_series(objects, sensors);
}

// "c" stops after 1 h. The model's buffers stay half full, while the real ones
// are full or empty after two more jobs.
void add_stop_readings(TestPlant& plant,
                       const std::vector<std::string>& kinds) {
  for (const char name : std::string_view("abcde")) {
    const Duration stop_time = kHour + 2 * kMinute * std::abs(name - 'c');
    add_counter_samples(plant, fmt::format("{}.counter", name),
                        {kMinute, 10 * kSecond, stop_time}, 2 * kHour);
    if (kinds.back() == "running") {
      plant.add_reading(stop_time + kSecond, fmt::format("{}.running", name),
                        0);
    }
  }
}

TEST(StatusTest, OneStopMakesOneStationDownAndAForkRepairsOnlyThatOne) {
  for (const auto& kinds : {std::vector<std::string>{"counter"},
                            std::vector<std::string>{"counter", "running"}}) {
    TestPlant live(format_stopped_line(kinds));
    add_stop_readings(live, kinds);
    EXPECT_EQ(list_statuses(live.run_until(2 * kHour), "abcde"),
              "blocked blocked down starved starved");
    TestPlant fork(live, 2);
    fork.run_until(2 * kHour + 1);
    for (const std::string name : {"a", "b", "c", "d", "e"}) {
      EXPECT_EQ(fork.get_status(name) == "down", name == "c") << name;
    }
  }
}

TEST(StatusTest, FaultSensorWithBadQualityDoesNotRuleOutAFailure) {
  TestPlant plant(format_series(
      {create_station("a", kMinute)},
      {create_sensor("a", "counter"), create_sensor("a", "fault")}));
  plant.add_reading(1, "a.counter", 0);
  plant.add_reading(kHour + 1, "a.fault", Value::from_bad_quality());
  plant.add_reading(2 * kHour + 1, "a.fault", 0);
  EXPECT_EQ(list_statuses(plant.run_until(kHour), "a"), "starved");
  EXPECT_EQ(list_statuses(plant.run_until(2 * kHour), "a"), "down");
  EXPECT_EQ(list_statuses(plant.run_until(3 * kHour), "a"), "starved");
}

TEST(StatusTest, FaultSensorsDecideWhichSilentStationIsDown) {
  TestPlant plant(format_stopped_line({"counter", "fault"}));
  add_stop_readings(plant, {"counter", "fault"});
  plant.add_reading(90 * kMinute, "d.fault", 1);
  EXPECT_EQ(list_statuses(plant.run_until(80 * kMinute), "abcde"),
            "blocked blocked starved starved starved");
  EXPECT_EQ(list_statuses(plant.run_until(2 * kHour), "abcde"),
            "blocked blocked blocked down starved");
}

TEST(StatusTest, StationThatStaysSilentAfterTheOthersResumeIsDown) {
  TestPlant plant(format_stopped_line({"counter"}));
  add_stop_readings(plant, {"counter"});
  for (int minute = 1; minute <= 10; ++minute) {
    for (const char name : std::string_view("bcde")) {
      plant.add_reading(2 * kHour + minute * kMinute,
                        fmt::format("{}.counter", name),
                        60 + 2 * std::abs(name - 'c') + minute);
    }
  }
  EXPECT_EQ(plant.run_until(130 * kMinute).get_status("a"), "down");
}

// "weld" is modeled at 60 s and takes 62 s.
TEST(StatusTest, CountedStationThatWaitsForTheBottleneckIsNotWorking) {
  std::vector<Json> objects = {create_station("weld", kMinute),
                               create_buffer("belt", 2),
                               create_station("mark", 30 * kSecond, "mark")};
  for (int order = 0; order < 2; ++order) {
    std::ranges::reverse(objects);
    TestPlant plant(format_series(objects, {create_sensor("mark", "counter")}));
    add_counter_samples(plant, "mark.counter", {62 * kSecond, 2 * kSecond},
                        kShift);
    const KpiReport report = plant.measure_until(kShift);
    const PlantDefinition& definition = plant.get_definition();
    EXPECT_EQ(report.plant.bottleneck, definition.find_object("weld"));
    EXPECT_NEAR(
        report.areas[definition.find_area("mark").value()].activity_shares[0],
        30.0 / 62, 0.01);
  }
}

TEST(StatusTest, CountedStationThatIsSlowerThanItsModelIsTheBottleneck) {
  TestPlant plant(format_series(
      {create_station("weld", 50 * kSecond), create_station("seal", kMinute)},
      {create_sensor("weld", "counter"), create_sensor("seal", "counter")}));
  add_counter_samples(plant, "weld.counter", {80 * kSecond, kSecond}, kHour);
  add_counter_samples(
      plant, "seal.counter",
      {.cycle_time = 80 * kSecond, .period = kSecond, .delay = kMinute}, kHour);
  EXPECT_EQ(plant.measure_until(kHour).plant.bottleneck_candidates.at(0),
            plant.get_definition().find_object("weld"));
}

TEST(StatusTest, SilentStationWithoutABodyIsStarvedAndNeedsNoRepair) {
  TestPlant live(format_series(
      {create_station("weld", kMinute)},
      {create_sensor("weld", "counter"), create_sensor("weld", "presence")}));
  live.add_reading(1, "weld.counter", 0);
  live.add_reading(1, "weld.presence", 0);
  EXPECT_EQ(live.run_until(kHour).get_status("weld"), "starved");
  EXPECT_EQ(TestPlant(live, 2).measure_until(2 * kHour).plant.job_count, 60);
}

TEST(StatusTest, StationThatIsNotRunningOffShiftNeedsNoRepair) {
  TestPlant live(add_day_shift(format_series(
      {create_station("weld", kMinute)}, {create_sensor("weld", "running")})));
  live.add_reading(kShift, "weld.running", 0);
  EXPECT_EQ(live.run_until(kDay - kSecond).get_status("weld"), "off_shift");
  EXPECT_EQ(TestPlant(live, 2).run_until(kDay).get_status("weld"), "working");
}

TEST(StatusTest, OvertimeCountsAsPlannedTime) {
  for (const Duration period : {10 * kSecond, 5 * kMinute}) {
    for (const Duration overtime : {Duration{0}, 2 * kHour}) {
      TestPlant plant(
          add_day_shift(format_series({create_station("cut", 50 * kSecond),
                                       create_station("weld", 50 * kSecond)},
                                      {create_sensor("weld", "counter")})));
      add_counter_samples(plant, "weld.counter",
                          {kMinute, period, kShift + overtime}, 12 * kHour);
      EXPECT_NEAR(plant.measure_until(12 * kHour).plant.oee.value(), 50.0 / 60,
                  0.01)
          << period << " " << overtime;
    }
  }
}

TEST(StatusTest, RobotsWorkOnlyWhileTheirStationDoes) {
  Json file = Json::parse(
      format_series({create_station("a", kMinute), create_station("b", kMinute),
                     create_station("c", kMinute)},
                    {}));
  for (const auto& [robot, station] :
       {std::pair{"A", "a"}, {"B", "b"}, {"C", "c"}}) {
    file["objects"].push_back(
        {{"name", robot}, {"type", "robot"}, {"station", station}});
  }
  for (const Mode mode : {Mode::kLive, Mode::kForecast}) {
    TestPlant plant(file.dump(), mode);
    EXPECT_EQ(list_statuses(plant.run_until(kHour), "ABC", mode),
              "working working working");
    plant.add_changes(R"({"object":"b","stop_for":"1h"})");
    EXPECT_EQ(list_statuses(plant.run_until(2 * kHour), "ABC", mode),
              "blocked starved starved");
    EXPECT_EQ(list_statuses(plant.run_until(3 * kHour), "ABC", mode),
              "working working working");
    plant.add_changes(R"({"object":"B","stop_for":"1h"})");
    EXPECT_EQ(list_statuses(plant.run_until(4 * kHour), "ABC", mode),
              "blocked down starved");
  }
}

TEST(StatusTest, CountedJobsAreWorkAlthoughTheModelSuppliesTheirPartsLate) {
  for (const int minutes : {1, 2}) {
    TestPlant plant(format_series(
        {create_station("weld", minutes * kMinute), create_buffer("store", 10),
         create_station("seal", kMinute)},
        {create_sensor("seal", "counter")}));
    add_counter_samples(plant, "seal.counter",
                        {minutes * kMinute, 5 * kSecond, kMaxTime, 5 * kSecond},
                        kShift);
    const std::string bytes = plant.run_until(kShift).get_bytes("seal");
    EXPECT_NEAR(
        StateView(bytes)
            .get_core()
            .activity_times[static_cast<std::size_t>(Activity::kWorking)],
        static_cast<double>(kShift) / minutes, 5 * kMinute);
  }
}

}  // namespace
}  // namespace twinwarp::plant
