// Errors of content must not accumulate.

#include <gtest/gtest.h>

#include <map>

#include "plant/kpi/disagreement.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

constexpr std::string_view kRepaintLoop = R"(
    {"name":"in","type":"source","interval":"62s","next":"bank"},
    {"name":"bank","type":"buffer","capacity":40,"next":["a","b"]},
    {"name":"a","type":"station","cycle_time":"100s","next":"oven"},
    {"name":"b","type":"station","cycle_time":"100s","next":"oven"},
    {"name":"oven","type":"conveyor","capacity":30,"travel_time":"1200s",
     "next":"check"},
    {"name":"check","type":"inspection","cycle_time":"30s","rework_rate":0.04,
     "rework":"return","next":"store"},
    {"name":"return","type":"conveyor","capacity":30,"travel_time":"434s",
     "next":"bank"},
    {"name":"store","type":"buffer","capacity":120,"next":"exit"},
    {"name":"exit","type":"station","cycle_time":"40s","next":"out"},
    {"name":"out","type":"sink"})";

// Adds two days of exact readings, and returns the true output. A body enters a
// booth every minute, and every 25th returns once. The oven is 3% slower than
// its model. No body waits in "bank" or "store", so their levels report once.
int add_repaint_readings(TestPlant& twin) {
  const auto add_reading = [&](int second, std::string_view sensor,
                               const auto& value) {
    if (find_sensor(twin.get_definition(), sensor).has_value())
      twin.add_reading(second * kSecond, sensor, value);
  };
  for (const char* sensor : {"exit.counter", "bank.count", "store.count"})
    add_reading(1, sensor, 0);
  std::map<int, int> returning_bodies;
  int body_count = 0;
  int exit_count = 0;
  for (int minute = 1; minute < 48 * 60; ++minute) {
    const int second = 60 * minute;
    const bool is_new = !returning_bodies.contains(minute);
    const int body = is_new ? ++body_count : returning_bodies[minute];
    const std::string id = fmt::format("VIN{}", body);
    const bool needs_repaint = is_new && body % 25 == 0;
    if (is_new) add_reading(second - 1, "in.body_id", id);
    add_reading(second, minute % 2 == 0 ? "a.body_id" : "b.body_id", id);
    add_reading(second + 1336, "check.body_id", id);
    add_reading(second + 1363, "check.verdict", needs_repaint ? 0 : 1);
    if (needs_repaint) {
      returning_bodies[minute + 30] = body;
    } else if ((second + 1406) * kSecond <= 2 * kDay) {
      add_reading(second + 1406, "exit.counter", ++exit_count);
    }
  }
  return exit_count;
}

void check_repaint_loop(std::initializer_list<const char*> readers,
                        bool has_levels) {
  std::vector<Json> sensors = {create_sensor("exit", "counter")};
  for (const char* name : readers)
    sensors.push_back(create_sensor(name, "body_id"));
  if (has_levels) {
    sensors.push_back(create_sensor("bank", "count"));
    sensors.push_back(create_sensor("store", "count"));
  }
  for (const bool has_verdicts : {false, true}) {
    if (has_verdicts) sensors.push_back(create_sensor("check", "verdict"));
    Json file = Json::parse(format_plant_file(kRepaintLoop));
    file["sensors"] = sensors;
    SCOPED_TRACE(file["sensors"].dump());
    TestPlant twin(file.dump());
    const int job_count = add_repaint_readings(twin);
    EXPECT_EQ(twin.run_until(2 * kDay).get_totals().shipped, job_count);
    EXPECT_LE(twin.count_held("bank"), 3);
    EXPECT_LE(twin.count_held("store"), 3);
  }
}

TEST(DriftTest, ReadersOfAllLanesWithdrawShippedBodies) {
  check_repaint_loop({"in", "a", "b"}, /*has_levels=*/false);
  check_repaint_loop({"in", "a", "b", "check"}, /*has_levels=*/false);
}

TEST(DriftTest, SilentLevelsWithdrawShippedBodies) {
  check_repaint_loop({"in", "a"}, /*has_levels=*/true);
  check_repaint_loop({"in", "a", "b"}, /*has_levels=*/true);
}

TEST(DriftTest, ReaderOfOneLaneWithdrawsShippedBodies) {
  check_repaint_loop({"in", "a"}, /*has_levels=*/false);
}

// Every tenth body leaves the line unseen before the store.
TEST(DriftTest, LevelSetsTheContentWhateverTheIds) {
  TestPlant twin(format_series(
      {create_buffer("store", 120), create_station("exit", 40 * kSecond)},
      {create_sensor("in", "body_id"), create_sensor("store", "count"),
       create_sensor("exit", "counter")}));
  twin.add_reading(1, "exit.counter", 0);
  for (int body = 1; body <= 1000; ++body) {
    const Duration time = body * kMinute;
    twin.add_reading(time, "in.body_id", fmt::format("VIN{}", body));
    twin.add_reading(time + 20 * kSecond, "store.count", 0);
    const int job_count = body - body / 10;
    twin.add_reading(time + 40 * kSecond, "exit.counter", job_count);
  }
  EXPECT_EQ(twin.run_until(1001 * kMinute).get_totals().shipped, 900);
  EXPECT_LE(twin.count_held("store"), 4);
}

TEST(DriftTest, LastingLevelMismatchIsADisagreement) {
  TestPlant twin(format_series(
      {create_buffer("store", 20), create_station("weld", kMinute)},
      {create_sensor("store", "count")}));
  twin.add_reading(kMinute, "store.count", 0);
  twin.add_reading(kHour, "store.count", 20);
  const auto find_at_minute = [&](int minute) {
    return find_disagreement(
        twin.run_until(minute * kMinute).get_bytes("store"));
  };
  EXPECT_FALSE(find_at_minute(15));
  EXPECT_EQ(find_at_minute(30).value().code,
            static_cast<std::uint32_t>(Discrepancy::kOccupancy));
  EXPECT_FALSE(find_at_minute(61));
}

}  // namespace
}  // namespace twinwarp::plant
