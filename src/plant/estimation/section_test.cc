// Readers without counters.

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

constexpr std::string_view kLanes = R"(
    {"name":"in","type":"source","interval":"30s","next":"bank"},
    {"name":"bank","type":"buffer","capacity":40,"next":["a","b"]},
    {"name":"a","type":"station","cycle_time":"120s","next":"oven"},
    {"name":"b","type":"station","cycle_time":"120s","next":"oven"},
    {"name":"oven","type":"oven","capacity":20,"dwell_time":"600s",
     "next":"store"},
    {"name":"store","type":"buffer","capacity":60,"next":"exit"},
    {"name":"exit","type":"station","cycle_time":"40s","next":"out"},
    {"name":"out","type":"sink"})";

std::string add_readers(std::string_view objects,
                        std::initializer_list<const char*> readers) {
  Json file = Json::parse(format_plant_file(objects));
  for (const char* name : readers)
    file["sensors"].push_back(create_sensor(name, "body_id"));
  return file.dump();
}

// A body passes both readers of kLanes every `interval`, `lead_time` apart.
void add_sightings(TestPlant& twin, Duration interval, Duration lead_time) {
  for (int body = 1; body * interval < kDay; ++body) {
    const std::string id = fmt::format("VIN{}", body);
    twin.add_reading(body * interval, "in.body_id", id);
    twin.add_reading(body * interval + lead_time, "exit.body_id", id);
  }
}

TEST(ReaderSectionTest, QueueGivesThePaceOfTheSlowestLanesAndStaysBeforeThem) {
  TestPlant twin(add_readers(kLanes, {"in", "exit"}));
  add_sightings(twin, 63 * kSecond, (726 + 30 * 63) * kSecond);
  twin.run_until(20 * kHour);
  EXPECT_EQ(twin.get_state("a")["estimates"]["cycle_time"]["estimated"],
            "2m6s");
  EXPECT_NEAR(twin.count_held("bank"), 30, 5);
  EXPECT_NEAR(TestPlant(twin, 1).measure_until(28 * kHour).plant.job_count,
              8 * 3600.0 / 63, 6);
}

// The station stops for 5 minutes after every 100 bodies.
Json estimate_mtbf_from_sightings(std::string_view modeled_mtbf) {
  Json station = create_station("weld", kMinute);
  station.update({{"mtbf", modeled_mtbf}, {"mttr", "5m"}});
  TestPlant twin(format_series({station, create_station("exit", 40 * kSecond)},
                               {create_sensor("exit", "body_id")}));
  for (int body = 1; body < 2500; ++body) {
    twin.add_reading((body + body / 100 * 5) * kMinute, "exit.body_id",
                     fmt::format("VIN{}", body));
  }
  return twin.run_until(40 * kHour)
      .get_state("weld")["estimates"]["mtbf"]["estimated"];
}

TEST(ReaderSectionTest, ExcessOfGapsGivesTheFailureRate) {
  const Json mtbf = estimate_mtbf_from_sightings("exponential 20h");
  ASSERT_TRUE(mtbf.is_string());
  EXPECT_LT(*parse_duration(mtbf.get<std::string>()), 5 * kHour);
  EXPECT_EQ(estimate_mtbf_from_sightings("exponential 100m"), nullptr);
}

TEST(ReaderSectionTest, StarvedSectionHasNoEstimate) {
  TestPlant twin(add_readers(kLanes, {"in", "exit"}));
  // The oven takes 20% longer than modeled.
  add_sightings(twin, 70 * kSecond, 840 * kSecond);
  twin.run_until(20 * kHour);
  EXPECT_EQ(twin.get_state("a")["estimates"]["cycle_time"], nullptr);
}

// The source pauses after every 20th body, and the oven takes `dwell_time`.
// With a `queue_time`, `exit` lets no gap through.
Json estimate_dwell_time(Duration dwell_time, Duration queue_time) {
  TestPlant twin(add_readers(kLanes, {"in", "exit"}));
  for (int body = 1; body < 600; ++body) {
    const std::string id = fmt::format("VIN{}", body);
    const Duration time = (body + body / 20 * 5) * 80 * kSecond;
    twin.add_reading(time, "in.body_id", id);
    twin.add_reading(
        dwell_time + 2 * kMinute +
            (queue_time > 0 ? queue_time + body * 100 * kSecond : time),
        "exit.body_id", id);
  }
  return twin.run_until(16 * kHour)
      .get_state("oven")["estimates"]["dwell_time"]["estimated"];
}

TEST(ReaderSectionTest, BodiesBehindAGapGiveTheDwellTime) {
  EXPECT_EQ(estimate_dwell_time(11 * kMinute, 0), "11m");
  EXPECT_EQ(estimate_dwell_time(9 * kMinute, 0), "9m");
  EXPECT_EQ(estimate_dwell_time(10 * kMinute, kMinute), nullptr);
}

// The model expects 2% of repaints, and 20% of the inspections fail. So the
// part that the twin sends to repair for a body is often repainted itself.
TEST(ReaderSectionTest, OvertakenBodiesGiveTheRepaints) {
  constexpr std::string_view kLoop = R"(
      {"name":"in","type":"source","next":"bank"},
      {"name":"bank","type":"buffer","capacity":40,"next":"booth"},
      {"name":"booth","type":"station","cycle_time":"50s","next":"check"},
      {"name":"check","type":"inspection","cycle_time":"10s",
       "rework_rate":0.02,"rework":"return","next":"store"},
      {"name":"return","type":"conveyor","capacity":30,"travel_time":"1100s",
       "next":"bank"},
      {"name":"store","type":"buffer","capacity":8,"next":"exit"},
      {"name":"exit","type":"station","cycle_time":"40s","next":"out"},
      {"name":"out","type":"sink"})";
  constexpr int kInspectionCount = 24 * 60 - 1;
  for (const bool has_counter : {false, true}) {
    SCOPED_TRACE(fmt::format("has_counter={}", has_counter));
    Json file = Json::parse(add_readers(kLoop, {"in", "booth", "exit"}));
    if (has_counter)
      file["sensors"].push_back(create_sensor("exit", "counter"));
    TestPlant twin(file.dump());
    if (has_counter) twin.add_reading(1, "exit.counter", 0);
    std::mt19937_64 random(1);
    std::map<int, int> returning_bodies;
    int body_count = 0;
    int job_count = 0;
    for (int minute = 1; minute <= kInspectionCount; ++minute) {
      const Duration time = minute * kMinute;
      const bool is_new = !returning_bodies.contains(minute);
      const int body = is_new ? ++body_count : returning_bodies[minute];
      const std::string id = fmt::format("VIN{}", body);
      if (is_new) twin.add_reading(time - kSecond, "in.body_id", id);
      twin.add_reading(time, "booth.body_id", id);
      if (random() % 5 == 0) {
        returning_bodies[minute + 22] = body;
        continue;
      }
      twin.add_reading(time + 61 * kSecond, "exit.body_id", id);
      ++job_count;
      if (has_counter)
        twin.add_reading(time + 101 * kSecond, "exit.counter", job_count);
    }
    twin.run_until(kDay + kMinute);
    EXPECT_EQ(twin.get_totals().shipped, job_count);
    EXPECT_EQ(twin.get_totals().withdrawn, 0);
    EXPECT_LE(twin.count_held("store"), 2);
    EXPECT_NEAR(
        twin.get_state("check")["estimates"]["rework_rate"]["estimated"],
        1 - static_cast<double>(job_count) / kInspectionCount, 0.005);
  }
}

}  // namespace
}  // namespace twinwarp::plant
