// A live change, a what-if's change and an edit to the same value behave alike,
// and an edit keeps what it does not name.

#include <gtest/gtest.h>

#include <random>

#include "model/revision/edited_plant.h"
#include "plant/kpi/deadlock.h"
#include "plant/testing/invariants.h"

namespace twinwarp::plant {
namespace {

using nlohmann::json;

struct Setting {
  const char* object;
  const char* parameter;
  json values;
};

const std::vector<Setting>& list_settings() {
  static const std::vector<Setting> kSettings = {
      {"in", "interval", {"1s", "7s"}},
      {"weld", "cycle_time", {"3s", "8s", "13s"}},
      {"oven", "capacity", {2, 5, 9}},
      {"oven", "dwell_time", {"40s", "90s"}},
      {"store", "capacity", {1, 3, 6, 12}},
      {"bridge", "capacity", {1, 2, 8}},
      {"belt", "capacity", {1, 4}},
      {"belt", "travel_time", {"10s", "50s"}}};
  return kSettings;
}

EditedPlant start_oven_line() {
  return EditedPlant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1s","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"10s","next":["oven"]},
         {"name":"gun","type":"robot","station":"weld"},
         {"name":"oven","type":"oven","capacity":5,"dwell_time":"40s","next":["store"]},
         {"name":"store","type":"buffer","capacity":6,"next":["bridge","belt"]},
         {"name":"bridge","type":"transfer","capacity":40,"travel_time":"2m","next":["out"]},
         {"name":"belt","type":"conveyor","capacity":4,"travel_time":"10s","next":["out"]},
         {"name":"out","type":"sink"})",
      R"({"name":"weld.count","object":"weld","kind":"counter"},
         {"name":"store.count","object":"store","kind":"count"},
         {"name":"gun.running","object":"gun","kind":"running"})",
      R"("variants":{"sedan":1,"suv":0},"colors":{"red":1,"white":0},)"));
}

json create_change(const Setting& setting, const json& value) {
  return {{"object", setting.object}, {"set", {{setting.parameter, value}}}};
}

// Returns the output of the second hour after a fork with `changes`.
double forecast_output(const EditedPlant& live, const json& changes) {
  std::vector<Reading> readings =
      unwrap_result(convert_changes(*live.plant, changes, live.snapshot.time));
  std::ranges::copy(create_fork_readings(*live.plant, live.snapshot, false),
                    std::back_inserter(readings));
  std::ranges::sort(readings, ReadingOrder());
  const auto count_shipped = [&](Duration horizon) {
    return count_parts(
               *live.plant,
               simulate_plant({live.plant, 1, Mode::kForecast}, live.snapshot,
                              readings, live.snapshot.time + horizon)
                   .snapshot)
        .shipped;
  };
  return static_cast<double>(count_shipped(2 * kHour) - count_shipped(kHour));
}

double measure_output(EditedPlant& line) {
  line.run_for(kHour);
  check_parts(*line.plant, line.snapshot);
  check_credits(*line.plant, line.snapshot);
  return static_cast<double>(line.run_for(kHour));
}

// The expected output is that of a new plant whose file has the values.
TEST(EquivalenceTest, AnyMixOfChangesAndEditsGivesTheOutputOfTheirValues) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 random(seed);
    EditedPlant line = start_oven_line();
    // With first_free, the output also depends on the phase of the branches.
    line.get_entry("store")["routing"] = "round_robin";
    line.apply_file();
    EditedPlant reference = line;
    for (int round = 0; round < 12; ++round) {
      const Setting& setting =
          list_settings()[random() % list_settings().size()];
      const json value = setting.values[random() % setting.values.size()];
      const json changes = json::array({create_change(setting, value)});
      SCOPED_TRACE(fmt::format("seed={} round={} changes={}", seed, round,
                               changes.dump()));
      reference.get_entry(setting.object)[setting.parameter] = value;
      EditedPlant restarted(reference.file.dump());
      const double expected = measure_output(restarted);
      // An hour may end just before or after a full load of the oven.
      constexpr double kTolerance = 9;
      ASSERT_NEAR(forecast_output(line, changes), expected, kTolerance);
      json& field = line.get_entry(setting.object)[setting.parameter];
      if (random() % 2 == 0 && field != value) {
        field = value;
        line.apply_file();
      } else {
        line.apply_changes(changes.dump().c_str());
      }
      ASSERT_NEAR(measure_output(line), expected, kTolerance);
    }
  }
}

TEST(EquivalenceTest, AnEditKeepsTheChangesThatItDoesNotName) {
  const json patches = R"([
      {"op":"add","path":"/colors/blue","value":1},
      {"op":"add","path":"/objects/1/type","value":"inspection"},
      {"op":"add","path":"/objects/3/max_dwell_time","value":"1h"},
      {"op":"add","path":"/objects/4/routing","value":"round_robin"},
      {"op":"remove","path":"/sensors/0"}])"_json;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 random(seed);
    EditedPlant line = start_oven_line();
    json changes = json::array();
    for (const Setting& setting : list_settings()) {
      changes.push_back(create_change(
          setting, setting.values[random() % setting.values.size()]));
    }
    line.apply_changes(changes.dump().c_str());
    line.apply_changes(R"([{"object":"in","set":{"variant_mix":{"suv":1}}}])");
    line.run_for(kHour);
    const EditedPlant former = line;
    line.file.patch_inplace(json::array({patches[seed % patches.size()]}));
    line.apply_file();
    line.run_for(kHour);
    for (const auto& [object, parameter, values] : list_settings()) {
      EXPECT_EQ(line.get_state(object)["parameters"][parameter],
                former.get_state(object)["parameters"][parameter]);
    }
    for (const PartLocation& part : list_parts(*line.plant, line.snapshot)) {
      ASSERT_EQ(convert_to_json(*line.plant, part)["variant"], "suv");
    }
    EXPECT_EQ(line.get_totals().withdrawn, 0);
  }
}

TEST(EquivalenceTest, AChangeOutOfServiceAppliesAtTheReturn) {
  EditedPlant line = start_oven_line();
  line.apply_changes(R"([{"object":"weld","remove":true}])");
  line.apply_changes(R"([{"object":"weld","set":{"cycle_time":"*2"}}])");
  line.apply_changes(R"([{"object":"weld","remove":false},
                         {"object":"weld","set":{"cycle_time":"+10s"}}])");
  EXPECT_EQ(measure_output(line), 120);
}

TEST(EquivalenceTest, AnOvenDoesNotReserveABypassedBuffer) {
  EditedPlant line = start_oven_line();
  line.apply_changes(R"([{"object":"store","remove":true}])");
  EXPECT_EQ(measure_output(line), 360);
}

TEST(EquivalenceTest, ARobotStopsItsStationOnlyInService) {
  EditedPlant line = start_oven_line();
  line.apply_changes(R"([{"object":"weld","remove":true}])");
  line.apply_reading("gun.running", Value::from_number(0));
  EXPECT_EQ(measure_output(line), 450);
  line.apply_changes(R"([{"object":"weld","remove":false}])");
  EXPECT_EQ(measure_output(line), 0);
}

TEST(EquivalenceTest, ATransferStopsAndResumesAdmittingAtOnce) {
  for (const auto& [stop, resumption] :
       {std::pair(R"([{"object":"bridge","remove":true}])",
                  R"([{"object":"bridge","remove":false}])"),
        std::pair(R"([{"object":"bridge","stop_for":"1h"}])",
                  R"([{"object":"bridge","stop_for":"0s"}])")}) {
    EditedPlant line = start_oven_line();
    line.run_for(kHour + 5 * kSecond);
    line.apply_changes(stop);
    line.run_for(99 * kSecond);
    line.file["description"] = "edited";
    line.apply_file();
    line.run_for(500 * kSecond);
    line.apply_changes(resumption);
    EXPECT_GE(line.get_state("belt")["departed_count"], 59) << stop;
    line.run_for(kHour);
    EXPECT_EQ(line.get_state("belt")["departed_count"], 60) << stop;
  }
}

TEST(EquivalenceTest, AStoppedTransferCausesNoDeadlock) {
  EditedPlant line(format_plant_file(
      R"({"name":"in","type":"source","interval":"3s","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"1s","next":["bridge","loop"]},
         {"name":"loop","type":"conveyor","capacity":1,"travel_time":"10s","next":["weld"]},
         {"name":"bridge","type":"transfer","capacity":20,"travel_time":"2s","next":["out"]},
         {"name":"out","type":"sink"})"));
  line.apply_changes(R"([{"object":"bridge","stop_for":"1h"}])");
  line.run_for(kMinute);
  ASSERT_EQ(line.get_state("weld")["status"], "blocked");
  EXPECT_TRUE(
      find_deadlocks(*line.plant, list_waits(*line.plant, line.snapshot))
          .empty());
}

EditedPlant start_transfer_line() {
  return EditedPlant(format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"10s","next":["bridge"]},
         {"name":"bridge","type":"transfer","capacity":200,"travel_time":"2m","next":["out"]},
         {"name":"out","type":"sink"})",
      R"({"name":"weld.count","object":"weld","kind":"counter"},
         {"name":"bridge.fault","object":"bridge","kind":"fault"})"));
}

int count_departures(const EditedPlant& line) {
  return line.get_state("weld")["departed_count"];
}

TEST(EquivalenceTest, CountedJobsEnterAStoppedTransfer) {
  for (const bool has_buffer : {false, true}) {
    SCOPED_TRACE(fmt::format("has_buffer={}", has_buffer));
    EditedPlant line = start_transfer_line();
    if (has_buffer) {
      line.get_entry("weld")["next"] = {"store"};
      line.file["objects"].push_back(
          R"({"name":"store","type":"buffer","capacity":0,"next":["bridge"]})"_json);
      line = EditedPlant(line.file.dump());
    }
    line.apply_reading("bridge.fault", Value::from_number(1));
    for (int count = 0; count <= 20; ++count) {
      line.apply_reading("weld.count", Value::from_number(count));
      line.run_for(9 * kSecond);
      // As before a stopped conveyor, the last job waits in its station.
      ASSERT_EQ(count_departures(line), std::max(count - 1, 0));
      ASSERT_TRUE(!has_buffer || line.get_state("store")["part_count"] == 0);
    }
  }
}

TEST(EquivalenceTest, ATransferAdmitsFromANewPredecessorUnlessStopped) {
  for (const bool is_stopped : {false, true}) {
    SCOPED_TRACE(fmt::format("is_stopped={}", is_stopped));
    EditedPlant line = start_transfer_line();
    line.run_for(kHour + 4 * kSecond);
    line.apply_reading("bridge.fault", Value::from_number(is_stopped ? 1 : 0));
    line.get_entry("weld")["next"] = {"store"};
    line.file["objects"].push_back(
        R"({"name":"store","type":"buffer","capacity":1,"next":["bridge"]})"_json);
    line.apply_file();
    line.run_for(10 * kMinute);
    EXPECT_EQ(line.get_state("store")["departed_count"], is_stopped ? 0 : 60);
  }
}

TEST(EquivalenceTest, AnEditEndsALiveMixWithARemovedName) {
  for (const int weight : {0, 1}) {
    EditedPlant line = start_oven_line();
    line.file["variants"] = {{"sedan", 1}, {"suv", weight}, {"van", 1}};
    line.get_entry("in")["variant_mix"] = {{"sedan", 1}};
    line.apply_file();
    line.apply_changes(R"([{"object":"in","set":{"variant_mix":{"suv":1}}}])");
    for (const auto& [removed, expected] :
         {std::pair("van", "suv"), std::pair("suv", "sedan")}) {
      line.file["variants"].erase(removed);
      line.apply_file();
      line.run_for(kHour);
      EXPECT_EQ(line.get_state("weld")["parts"][0]["variant"], expected)
          << "weight=" << weight;
    }
  }
}

TEST(EquivalenceTest, ASmallerTransferAdmitsExactlyWhatFits) {
  // After 1 min, 6 parts are in transit, of which 4 leave within 100 s. After
  // 1 h, 12 parts and 12 credits are.
  for (const auto& [start, capacity, expected] :
       {std::tuple(kMinute, 199, 10), std::tuple(kMinute, 9, 7),
        std::tuple(kMinute, 2, 0), std::tuple(kHour, 199, 10),
        std::tuple(kHour, 2, 0)}) {
    for (const bool is_edit : {false, true}) {
      SCOPED_TRACE(fmt::format("start={} capacity={} is_edit={}", start,
                               capacity, is_edit));
      EditedPlant line = start_transfer_line();
      line.run_for(start + 5 * kSecond);
      line.get_entry("bridge")["capacity"] = capacity;
      if (is_edit) {
        line.apply_file();
      } else {
        const json change = create_change({"bridge", "capacity", {}}, capacity);
        line.apply_changes(json::array({change}).dump().c_str());
      }
      const int former_count = count_departures(line);
      line.run_for(100 * kSecond);
      // That edit withdraws 4 of the 6 parts, so both slots become free.
      const bool is_emptied = is_edit && start == kMinute && capacity == 2;
      EXPECT_EQ(count_departures(line) - former_count,
                is_emptied ? 2 : expected);
      line.run_for(kHour - 100 * kSecond);
      // A slot carries one part in 4 min.
      EXPECT_NEAR(count_departures(line) - former_count,
                  std::min(15 * capacity, 360), 3);
    }
  }
}

TEST(EquivalenceTest, ACapacityBelowTheReportedLevelKeepsTheLineRunning) {
  EditedPlant edited = start_oven_line();
  edited.apply_reading("store.count", Value::from_number(6));
  edited.run_for(kMinute);
  EditedPlant changed = edited;
  edited.get_entry("store")["capacity"] = 3;
  edited.apply_file();
  changed.apply_changes(R"([{"object":"store","set":{"capacity":3}}])");
  EXPECT_EQ(measure_output(edited), 360);
  EXPECT_EQ(measure_output(changed), 360);
}

TEST(EquivalenceTest, ASmallerCapacityTakesEffectAsPartsLeave) {
  EditedPlant line = start_oven_line();
  line.run_for(kHour + 5 * kSecond);
  line.apply_changes(R"([{"object":"oven","set":{"capacity":2}}])");
  EXPECT_EQ(line.get_state("oven")["parameters"]["capacity"], 4);
  EXPECT_EQ(line.get_state("oven")["target_capacity"], 2);
  line.run_for(kMinute);
  EXPECT_EQ(line.get_state("oven")["parameters"]["capacity"], 2);
  EXPECT_FALSE(line.get_state("oven").contains("target_capacity"));
  EXPECT_EQ(line.get_totals().withdrawn, 0);
}

TEST(EquivalenceTest, AnAddedTimeoutReleasesAClosedGate) {
  EditedPlant line = start_oven_line();
  line.apply_reading("weld.count", Value::from_number(100));
  ASSERT_EQ(measure_output(line), 0);
  line.get_entry("weld.count", "sensors")["timeout"] = "1m";
  line.apply_file();
  EXPECT_EQ(measure_output(line), 360);
}

TEST(EquivalenceTest, AnInspectionSamplesVerdictsWithoutItsSensor) {
  EditedPlant line(format_plant_file(
      R"({"name":"in","type":"source","next":["check"]},
         {"name":"check","type":"inspection","cycle_time":"1s","scrap_rate":0.5,"next":["out"]},
         {"name":"out","type":"sink"})",
      R"({"name":"verdict","object":"check","kind":"verdict"})"));
  line.apply_reading("verdict", Value::from_string("pass"));
  line.apply_changes(R"([{"sensor":"verdict","remove":true}])");
  EXPECT_NEAR(measure_output(line), 1800, 120);
}

TEST(EquivalenceTest, DownloadedOffsetsNeverOverrideAnotherTimeZone) {
  for (const char* const name : {"days", "renamed"}) {
    EditedPlant line = start_oven_line();
    line.file["calendars"] = R"([{"name":"days","time_zone":"Europe/Berlin",
        "utc_offsets_zone":"Europe/Berlin",
        "utc_offsets":[[0,3600]],"shifts":[{"start":"06:00","end":"22:00"}]}])"_json;
    line.apply_file();
    json& calendar = line.file["calendars"][0];
    calendar.update({{"name", name}, {"time_zone", "Asia/Tokyo"}});
    line.apply_file();
    EXPECT_EQ(line.apply_file().difference.count, 0);
    EXPECT_EQ(line.plant->calendars[0].utc_offsets.back().offset, 9 * kHour);
    calendar["time_zone"] = "Europe/Berlin";
    line.apply_file();
    EXPECT_EQ(line.plant->calendars[0].utc_offsets.size(), 1);
  }
}

// Model version 2 acknowledged the readings before an upgrade.
TEST(EquivalenceTest, RetiredChangesApplyAtTheirTime) {
  EditedPlant line(format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"10s","next":["out"]},
         {"name":"out","type":"sink"})",
      "", R"("spare_objects":3,)"));
  line.source.first_model_version = 2;
  line.plant = unwrap_result(load_definition(line.source));
  line.snapshot = create_initial_snapshot(line.create_model(), kTestStartTime);
  line.run_for(kMinute - 1);
  std::vector<Reading> readings;
  for (const auto& [sensor, text] :
       {std::pair("weld:add_sensor", "1 fault stop - -"),
        std::pair("spare-1:insert", "buffer 1 0 30 0s"),
        std::pair("spare-2:insert", "station 1 0 1 20s"),
        std::pair("spare-2:selection", "- 2 2"),
        std::pair("spare-2:selected_value", "30s")}) {
    readings.push_back({line.snapshot.time + 1,
                        find_sensor(*line.plant, sensor).value(), 0,
                        Value::from_string(text)});
  }
  line.run_for(kSecond, readings);
  EXPECT_EQ(line.get_state("spare-1")["type"], "buffer");
  EXPECT_EQ(measure_output(line), 120);
  line.apply_reading("weld:sensor1", Value::from_number(1));
  EXPECT_EQ(measure_output(line), 0);
}

}  // namespace
}  // namespace twinwarp::plant
