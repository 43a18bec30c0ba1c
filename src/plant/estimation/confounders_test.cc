// Causes outside an object that must not change its estimates.

#include <gtest/gtest.h>

#include "plant/generator/ground_truth.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

// Returns null without an estimate.
Json find_estimate(const TestPlant& plant, std::string_view object,
                   const std::string& parameter) {
  return plant.get_state(object)["estimates"][parameter]["estimated"];
}

// Framing is modeled at 60 s and takes 66 s. A change slows its supplier during
// `slow_job_count` jobs.
TEST(ConfoundersTest, PaceOfANeighborThatAChangeSlowsIsNoCycleTime) {
  for (const int slow_job_count : {40, 900}) {
    TestPlant live(format_plant_file(
        R"({"name":"floors","type":"source","next":"framing"},
           {"name":"panels","type":"source","next":"sides"},
           {"name":"sides","type":"station","cycle_time":"50s","next":"rack"},
           {"name":"rack","type":"buffer","capacity":20,"next":"framing"},
           {"name":"framing","type":"assembly","cycle_time":"60s",
            "components":["rack"],"next":"out"},
           {"name":"out","type":"sink"})",
        create_sensor("framing", "counter").dump()));
    Duration time = kMinute;
    int count = 0;
    const auto run_jobs = [&](int job_count, Duration interval) {
      for (int job = 0; job < job_count; ++job)
        live.add_reading(time += interval, "framing.counter", count++);
      return find_estimate(live.run_until(time), "framing", "cycle_time");
    };
    EXPECT_EQ(run_jobs(330, 66 * kSecond), "1m6s");
    live.add_changes(R"({"object":"sides","set":{"cycle_time":"90s"}})");
    EXPECT_EQ(run_jobs(slow_job_count, 90 * kSecond), "1m6s");
    live.add_changes(R"({"object":"sides","set":{"cycle_time":"50s"}})");
    EXPECT_EQ(run_jobs(200, 66 * kSecond), "1m6s");
    EXPECT_NE(run_jobs(200, 80 * kSecond), "1m6s");
  }
}

TEST(ConfoundersTest, CycleTimeIsLearnedOnceANeighborIsFaster) {
  TestPlant live(format_series(
      {create_station("weld", kMinute), create_buffer("queue", 2000),
       create_station("mark", 90 * kSecond)},
      {create_sensor("weld", "counter")}));
  Duration time = 0;
  for (int job = 0; job < 800; ++job) {
    time += (job < 400 ? 90 : 66) * kSecond;
    live.add_reading(time, "weld.counter", job);
    if (job == 400) live.add_reading(time, "mark:cycle_time", "30s");
  }
  EXPECT_EQ(find_estimate(live.run_until(time), "weld", "cycle_time"), "1m6s");
}

// The real queue is full, and the store before the slowest station is not.
TEST(ConfoundersTest, PaceOfACountedNeighborThatIsNotTheSlowestIsNoCycleTime) {
  TestPlant live(format_series(
      {create_station("weld", 46 * kSecond), create_buffer("queue", 400),
       create_station("check", 54 * kSecond), create_buffer("store", 400),
       create_station("mark", 57 * kSecond)},
      {create_sensor("weld", "counter"), create_sensor("check", "counter")}));
  for (const char* sensor : {"weld.counter", "check.counter"})
    add_counter_samples(live, sensor, {54 * kSecond, 54 * kSecond}, kShift);
  EXPECT_EQ(find_estimate(live.run_until(kShift), "weld", "cycle_time"),
            nullptr);
}

// The real conveyor holds 12 parts instead of 14, so the twin's never fills.
TEST(ConfoundersTest, LineBehindWhichTheQueueIsAtItsPeakMayBeBlocked) {
  TestPlant live(format_series(
      {create_station("side", 50 * kSecond), create_buffer("conveyor", 14),
       create_station("framing", 52 * kSecond)},
      {create_sensor("side", "counter"), create_sensor("framing", "counter")}));
  for (int job = 0; job <= 1400; ++job) {
    live.add_reading(1 + std::max(50 * job, 100 + 57 * (job - 14)) * kSecond,
                     "side.counter", job);
    live.add_reading((50 + 57 * job) * kSecond, "framing.counter", job);
  }
  EXPECT_EQ(find_estimate(live.run_until(kDay), "framing", "cycle_time"),
            "57s");
  EXPECT_EQ(find_estimate(live, "side", "cycle_time"), nullptr);
}

// The assembly is the first of eight stations, whose failures only the last
// one's counter shows. The feeder fails as modeled.
TEST(ConfoundersTest, FeederThatAnUngatedAssemblyBlocksHasNotFailed) {
  std::vector<Json> objects;
  for (int index = 0; index < 8; ++index) {
    Json& station = objects.emplace_back(
        create_station(fmt::format("framing-{}", index), 57 * kSecond));
    station.update({{"mtbf", "exponential 8h"}, {"mttr", "8m"}});
    objects.push_back(create_buffer(fmt::format("roller-{}", index), 1));
  }
  objects[0].update({{"type", "assembly"}, {"components", {"rack"}}});
  Json file =
      Json::parse(format_series(objects, {create_sensor("framing-7", "counter"),
                                          create_sensor("side", "counter")}));
  for (const Json& object : Json::parse(
           R"([{"name":"panels","type":"source","next":"side"},
               {"name":"side","type":"station","cycle_time":"54s",
                "mtbf":"exponential 8h","mttr":"5m","next":"rack"},
               {"name":"rack","type":"buffer","capacity":12,
                "next":"framing-0"}])"))
    file["objects"].push_back(object);
  TestPlant live(file.dump());
  live.add_readings(
      GroundTruth(unwrap_result(parse_plant(file.dump())), 7, kTestStartTime)
          .run_until(kTestStartTime + 7 * kDay));
  const Json mtbf = find_estimate(live.run_until(7 * kDay), "side", "mtbf");
  EXPECT_TRUE(mtbf.is_null() ||
              *parse_duration(mtbf.get<std::string>()) > 5 * kHour)
      << mtbf;
}

// Lane a takes a body whenever it is free, and lane b gets the others with
// gaps.
TEST(ConfoundersTest, WaitOfTheLastLaneIsNoCycleTime) {
  const std::string file = format_plant_file(
      R"({"name":"in","type":"source","next":"seal"},
         {"name":"seal","type":"station","cycle_time":"64s","next":"store"},
         {"name":"store","type":"buffer","capacity":40,
          "next":["a-entry","b-entry"]},
         {"name":"a-entry","type":"buffer","capacity":3,"next":"a"},
         {"name":"b-entry","type":"buffer","capacity":3,"next":"b"},
         {"name":"a","type":"station","cycle_time":"120s","next":"out"},
         {"name":"b","type":"station","cycle_time":"120s","next":"out"},
         {"name":"out","type":"sink"})",
      fmt::format("{},{},{}", create_sensor("seal", "counter").dump(),
                  create_sensor("a", "counter").dump(),
                  create_sensor("b", "counter").dump()));
  TestPlant live(file);
  // The twin keeps the bodies in the entry of b, and none before the split.
  const auto add_counts = [&](const char* sensor, Duration interval,
                              Duration delay) {
    live.add_reading(1, sensor, 0);
    for (int job = 1; job * interval < kDay; ++job)
      live.add_reading(delay + job * interval, sensor, job);
  };
  add_counts("seal.counter", 64 * kSecond, 0);
  add_counts("a.counter", 120 * kSecond, 380 * kSecond);
  add_counts("b.counter", 960 * kSecond / 7, 380 * kSecond);
  EXPECT_EQ(find_estimate(live.run_until(kDay), "b", "cycle_time"), nullptr);
}

// The real loop has 10 skids instead of 12, and so a job every 66 s.
TEST(ConfoundersTest, LineWhoseLoansAreAtTheirPeakMayLackCarriers) {
  TestPlant live(format_plant_file(
      R"({"name":"in","type":"source","next":"load"},
         {"name":"skids","type":"carrier_pool","count":12,"return_time":"10m"},
         {"name":"load","type":"station","cycle_time":"60s",
          "load_carrier":"skids","next":"out"},
         {"name":"out","type":"sink"})",
      create_sensor("load", "counter").dump()));
  add_counter_samples(live, "load.counter", {66 * kSecond, 66 * kSecond},
                      kShift);
  EXPECT_EQ(find_estimate(live.run_until(kShift), "load", "cycle_time"),
            nullptr);
}

// Every 20 jobs, the inspection before the line rejects two parts in a row.
TEST(ConfoundersTest, UnreportedRejectsAreNoFailuresOfTheNextLine) {
  Json check = create_station("check", 50 * kSecond);
  check.update({{"type", "inspection"},
                {"rework", "repair"},
                {"rework_rate", 0.01},
                {"next", "wax"}});
  Json repair = create_station("repair", kMinute);
  repair["next"] = "out";
  Json wax = create_station("wax", kMinute);
  wax.update({{"mtbf", "10h"}, {"mttr", "5m"}});
  TestPlant live(
      format_series({check, repair, wax}, {create_sensor("wax", "counter")}));
  for (int job = 0; job <= 1200; ++job)
    live.add_reading((1 + job + job / 20 * 2) * kMinute, "wax.counter", job);
  EXPECT_EQ(find_estimate(live.run_until(kDay), "wax", "mtbf"), nullptr);
}

// Two consecutive parts in 20 fail, and an inspection takes 80 s instead of 60.
TEST(ConfoundersTest, VerdictChangesGiveARateOnlyIfAGateCountsTheParts) {
  Json check = create_station("check", kMinute);
  check.update(
      {{"type", "inspection"}, {"rework", "repair"}, {"next", "pack"}});
  for (const std::string gate : {"", "cut", "check", "pack"}) {
    SCOPED_TRACE(gate);
    std::vector<Json> sensors = {create_sensor("check", "verdict")};
    if (!gate.empty()) sensors.push_back(create_sensor(gate, "counter"));
    TestPlant live(format_series(
        {create_station("cut", kMinute), check,
         create_station("repair", kSecond), create_station("pack", kMinute)},
        sensors));
    for (int job = 0; job < 1000; ++job) {
      const Duration time = kSecond * 80 * (job + 1);
      if (!gate.empty()) live.add_reading(time, gate + ".counter", job);
      if (job % 20 == 0) live.add_reading(time, "check.verdict", "rework");
      if (job % 20 == 2) live.add_reading(time, "check.verdict", "pass");
    }
    const Json rate =
        find_estimate(live.run_until(80000 * kSecond), "check", "rework_rate");
    ASSERT_EQ(rate.is_null(), gate.empty());
    if (rate.is_null()) continue;
    EXPECT_NEAR(rate, 0.1, 0.005);
  }
}

TEST(ConfoundersTest, PlannedStopOfAStationOrItsRobotIsNoRepairOfTheOther) {
  for (const auto& [failing, stopped] :
       {std::pair<std::string, std::string>("arm", "weld"), {"weld", "arm"}}) {
    for (const Duration stop_delay : {-kMinute, kMinute}) {
      TestPlant live(format_plant_file(
          R"({"name":"in","type":"source","next":"weld"},
             {"name":"weld","type":"station","cycle_time":"1m","next":"out"},
             {"name":"arm","type":"robot","station":"weld"},
             {"name":"out","type":"sink"})",
          create_sensor(failing, "fault").dump()));
      for (int hour = 1; hour <= 10; ++hour) {
        live.add_reading(hour * kHour, failing + ".fault", 1);
        live.add_reading(hour * kHour + (hour < 10 ? 5 * kMinute : kShift),
                         failing + ".fault", 0);
      }
      live.add_reading(10 * kHour + stop_delay, stopped + ":stop_for", "8h");
      EXPECT_EQ(find_estimate(live.run_until(kDay), failing, "mttr"), "5m")
          << failing << " " << stop_delay;
    }
  }
}

// One part in 10 fails, and an inspection takes 80 s instead of 60.
TEST(ConfoundersTest, SilentGateOfAnotherObjectGivesNoWrongReworkRate) {
  const auto compute_error = [](bool is_silent) {
    Json check = create_station("check", kMinute);
    check.update(
        {{"type", "inspection"}, {"rework", "repair"}, {"next", "pack"}});
    TestPlant live(format_series(
        {create_station("cut", kMinute), check,
         create_station("repair", kSecond), create_station("pack", kMinute)},
        {create_sensor("check", "verdict"), create_sensor("cut", "counter")}));
    for (int job = 0; job < 1000; ++job) {
      const Duration time = kSecond * 80 * (job + 1);
      if (!is_silent) live.add_reading(time, "cut.counter", job);
      if (job % 10 == 0) live.add_reading(time, "check.verdict", "rework");
    }
    const Json rate =
        find_estimate(live.run_until(80000 * kSecond), "check", "rework_rate");
    return rate.is_null() ? 0 : std::abs(rate.get<double>() - 0.1);
  };
  EXPECT_LT(compute_error(false), 0.005);
  EXPECT_LT(compute_error(true), 0.005);
}

// The counter has a gap of 10 minutes every 30 jobs while its supplier, or the
// supplier's robot, fails that often.
TEST(ConfoundersTest, FailuresThatAChangeGivesANeighborAreNotThoseOfTheLine) {
  for (const std::string neighbor : {"sides", "arm"}) {
    TestPlant live(format_plant_file(
        R"({"name":"panels","type":"source","next":"sides"},
           {"name":"sides","type":"station","cycle_time":"20s","next":"rack"},
           {"name":"arm","type":"robot","station":"sides"},
           {"name":"rack","type":"buffer","capacity":4,"next":"framing"},
           {"name":"framing","type":"station","cycle_time":"60s","mtbf":"10h",
            "mttr":"10m","next":"out"},
           {"name":"out","type":"sink"})",
        create_sensor("framing", "counter").dump()));
    Duration time = kMinute;
    int count = 0;
    live.add_reading(time, neighbor + ":mttr", "14m");
    for (const char* mtbf : {"10m", "1000h"}) {
      live.add_reading(time + 1, neighbor + ":mtbf", mtbf);
      for (int job = 1; job <= 1500; ++job) {
        time += (count < 1500 && job % 30 == 0 ? 11 : 1) * kMinute;
        live.add_reading(time, "framing.counter", count++);
      }
      const Json estimate =
          find_estimate(live.run_until(time), "framing", "mtbf");
      if (estimate.is_null()) continue;
      EXPECT_GT(parse_duration(estimate.get<std::string>()).value(), 5 * kHour)
          << neighbor << " mtbf=" << mtbf;
    }
  }
}

}  // namespace
}  // namespace twinwarp::plant
