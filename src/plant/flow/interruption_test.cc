// What the end of a shift, a stop or an alarm does to the objects around it.

#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

constexpr std::string_view kDayAndNightCalendars = R"(
    "calendar":"day","calendars":[
    {"name":"day","time_zone":"UTC","shifts":[{"start":"06:00","end":"14:00"}]},
    {"name":"night","time_zone":"UTC",
     "shifts":[{"start":"22:00","end":"06:00"}]}],)";

TEST(InterruptionTest, DeadlockIsListedWhileDownOrOffShift) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":["queue"]},
         {"name":"queue","type":"buffer","capacity":2,"next":["check"]},
         {"name":"check","type":"inspection","cycle_time":"50s","next":["out"],
          "rework":"repair","rework_rate":0.3},
         {"name":"repair","type":"station","cycle_time":"5m","next":["queue"]},
         {"name":"out","type":"sink"})",
      "", kDayAndNightCalendars));
  const auto cycles = plant.run_until(6 * kHour).list_deadlocks();
  ASSERT_EQ(cycles.size(), 1);
  plant.add_changes(R"({"object":"repair","stop_for":"90m"})");
  EXPECT_EQ(plant.run_until(7 * kHour).list_deadlocks(), cycles);
  EXPECT_EQ(plant.run_until(9 * kHour).list_deadlocks(), cycles);
}

TEST(InterruptionTest, OffShiftSinkOrOvenAdmitsNoPart) {
  for (const char* object : {"oven", "out"}) {
    TestPlant plant(format_plant_file(
        R"({"name":"in","type":"source","interval":"61s","next":["oven"],
            "calendar":"none"},
           {"name":"oven","type":"oven","capacity":100,"dwell_time":"5m",
            "next":["out"]},
           {"name":"out","type":"sink"})",
        "", kDayAndNightCalendars));
    plant.add_changes(
        fmt::format(R"({{"object":"{}","set":{{"calendar":"day"}}}})", object));
    const int part_count = plant.run_until(8 * kHour).count_held(object);
    EXPECT_EQ(plant.run_until(23 * kHour).count_held(object), part_count);
    EXPECT_GT(plant.measure_until(25 * kHour).plant.job_count, 50);
  }
}

TEST(InterruptionTest, CounterPushesPartsIntoAnOffShiftSink) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"1m","next":["out"]},
         {"name":"out","type":"sink","calendar":"night"})",
      R"({"name":"count","object":"weld","kind":"counter"})",
      kDayAndNightCalendars));
  for (int count = 0; count <= 20; ++count)
    plant.add_reading(kSecond + count * kMinute, "count", count);
  EXPECT_GE(plant.run_until(21 * kMinute).count_departed("weld"), 19);
  EXPECT_EQ(plant.get_state("weld")["unaccounted_count"], 0);
}

TEST(InterruptionTest, StopsPostponeThePartsInATransfer) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"1m","next":["bridge"]},
      {"name":"bridge","type":"transfer","capacity":100,"travel_time":"30m",
       "next":["out"]},
      {"name":"out","type":"sink"})"));
  plant.add_changes(R"({"object":"bridge","after":"3630s","stop_for":"1h"},
                       {"object":"bridge","after":"7530s","stop_for":"2m"})");
  EXPECT_EQ(plant.run_until(7230 * kSecond).get_totals().shipped, 30);
  EXPECT_EQ(plant.run_until(7530 * kSecond).get_totals().shipped, 35);
  EXPECT_EQ(plant.run_until(8250 * kSecond).get_totals().shipped, 45);
}

std::string format_robot_cell(std::string_view calendar,
                              std::string_view effect) {
  return format_plant_file(
      fmt::format(R"(
      {{"name":"in","type":"source","next":["weld"],"calendar":"none"}},
      {{"name":"arm","type":"robot","station":"weld"}},
      {{"name":"weld","type":"station","cycle_time":"1m","next":["check"],
        "calendar":"{}"}},
      {{"name":"check","type":"inspection","cycle_time":"1s","next":["out"],
        "calendar":"none"}},
      {{"name":"out","type":"sink"}})",
                  calendar),
      fmt::format(R"({{"name":"current","object":"arm","kind":"analog",
                      "max":12,"effect":"{}"}})",
                  effect),
      kDayAndNightCalendars);
}

TEST(InterruptionTest, RobotAlarmAppliesToItsStationUntilItEnds) {
  for (const auto& [effect, job_count] :
       {std::pair("slow", 30), std::pair("rework", 0)}) {
    TestPlant plant(format_robot_cell("day", effect));
    plant.add_reading(kSecond, "current", 14);
    EXPECT_NEAR(plant.measure_until(kHour).plant.job_count, job_count, 1);
    EXPECT_GT(TestPlant(plant, 1).measure_until(5 * kHour).plant.job_count,
              200);
    plant.add_reading(kHour + kSecond, "current", 10);
    EXPECT_NEAR(plant.measure_until(2 * kHour).plant.job_count, 60, 2);
  }
}

TEST(InterruptionTest, RobotAlarmHasNoEffectWhileItsStationIsRemoved) {
  TestPlant plant(format_robot_cell("day", "rework"));
  plant.add_reading(kSecond, "current", 14);
  plant.run_until(kMinute).add_changes(R"({"object":"weld","remove":true})");
  plant.measure_until(5 * kMinute);
  EXPECT_NEAR(plant.measure_until(6 * kMinute).plant.job_count, 60, 1);
  plant.add_changes(R"({"object":"weld","remove":false})");
  plant.measure_until(10 * kMinute);
  EXPECT_EQ(plant.measure_until(kHour).plant.job_count, 0);
}

TEST(InterruptionTest, RobotFollowsTheCalendarOfItsStation) {
  TestPlant plant(format_robot_cell("night", "stop"));
  EXPECT_EQ(plant.run_until(kHour).get_status("arm"), "off_shift");
  EXPECT_EQ(plant.run_until(17 * kHour).get_status("arm"), "working");
  plant.add_changes(
      R"({"object":"weld","set":{"calendar":"day","overtime":"2h"}})");
  EXPECT_EQ(plant.run_until(33 * kHour).get_status("arm"), "working");
}

TEST(InterruptionTest, RepeatedHourRepeatsNoBoundary) {
  // Local time returns from 03:00 to 02:00.
  constexpr Time kTransitionTime = kTestStartTime + 19 * kHour;
  Calendar calendar;
  calendar.utc_offsets = {{0, 2 * kHour}, {kTransitionTime, kHour}};
  const auto sum_working_time = [&] {
    Duration total = 0;
    for (Time time = kTestStartTime; time < kTestStartTime + kDay;) {
      const ShiftStatus status = calendar.get_shift_status(time, 0);
      if (status.is_on_shift) total += status.valid_until - time;
      time = status.valid_until;
    }
    return total;
  };
  calendar.shifts = {{22 * kHour, 26 * kHour + 30 * kMinute}};
  EXPECT_EQ(sum_working_time(), 270 * kMinute);
  calendar.shifts = {{22 * kHour, 30 * kHour}};
  calendar.breaks = {{26 * kHour, 26 * kHour + 30 * kMinute}};
  EXPECT_EQ(sum_working_time(), 510 * kMinute);
}

// The only carrier is on a component that waits for a body.
TEST(InterruptionTest, DeadlockIsListedWhileAnEmptyMemberIsStopped) {
  for (const char* object : {"load", "belt", "gap", "join"}) {
    TestPlant plant(format_plant_file(
        R"({"name":"skids","type":"carrier_pool","count":1},
           {"name":"in","type":"source","interval":"10m","next":"load"},
           {"name":"load","type":"station","cycle_time":"1m",
            "load_carrier":"skids","next":"belt"},
           {"name":"belt","type":"conveyor","capacity":2,"travel_time":"1m","next":"gap"},
           {"name":"gap","type":"buffer","capacity":0,"next":"join"},
           {"name":"doors","type":"source","next":"hang"},
           {"name":"hang","type":"station","cycle_time":"1m",
            "load_carrier":"skids","next":"join"},
           {"name":"join","type":"assembly","cycle_time":"1m",
            "components":["hang"],"next":"out"},
           {"name":"out","type":"sink"})"));
    const auto cycles = plant.run_until(kHour).list_deadlocks();
    ASSERT_EQ(cycles.size(), 1);
    plant.add_changes(
        fmt::format(R"({{"object":"{}","stop_for":"90m"}})", object));
    EXPECT_EQ(plant.run_until(2 * kHour).list_deadlocks(), cycles) << object;
  }
}

// A cycle that is listed during a stop must outlast it, and conversely.
TEST(InterruptionTest, StopOfAnEmptyObjectNeitherAddsNorHidesAFullLoop) {
  for (const char* object : {"oven", "cooling", "check", "gap", "repair"}) {
    for (int minute = 1; minute <= 120; ++minute) {
      SCOPED_TRACE(fmt::format("{} minute={}", object, minute));
      TestPlant plant(format_plant_file(
          R"({"name":"in","type":"source","interval":"80s","next":"oven"},
             {"name":"oven","type":"oven","capacity":2,"dwell_time":"10s","next":"cooling"},
             {"name":"cooling","type":"buffer","capacity":2,"next":"check"},
             {"name":"check","type":"inspection","cycle_time":"50s","next":"out",
              "rework":"gap","rework_rate":0.3},
             {"name":"gap","type":"buffer","capacity":0,"next":"repair"},
             {"name":"repair","type":"station","cycle_time":"8m","next":"oven"},
             {"name":"out","type":"sink"})"));
      const auto before = plant.run_until(minute * kMinute).list_deadlocks();
      ASSERT_TRUE(minute < 120 || !before.empty());
      plant.add_changes(
          fmt::format(R"({{"object":"{}","stop_for":"4h"}})", object));
      const auto during = plant.run_until(4 * kHour).list_deadlocks();
      ASSERT_TRUE(before.empty() || during == before);
      const std::uint64_t handoff_count = plant.get_totals().handoff_count;
      plant.run_until(7 * kHour);
      ASSERT_TRUE(during.empty() ||
                  plant.get_totals().handoff_count == handoff_count);
    }
  }
}

TEST(InterruptionTest, RemovedBranchDoesNotHideADeadlock) {
  for (const char* routing : {"first_free", "round_robin"}) {
    TestPlant plant(format_plant_file(fmt::format(
        R"({{"name":"in","type":"source","next":"split"}},
           {{"name":"split","type":"station","cycle_time":"10s","routing":"{}",
             "next":["right","left"]}},
           {{"name":"right","type":"station","cycle_time":"1m","next":"check"}},
           {{"name":"left","type":"station","cycle_time":"1m","next":"check"}},
           {{"name":"check","type":"inspection","cycle_time":"1m","next":"out",
             "rework":"repair","rework_rate":0.5}},
           {{"name":"repair","type":"station","cycle_time":"1m","next":"split"}},
           {{"name":"out","type":"sink"}})",
        routing)));
    plant.add_changes(R"({"object":"right","remove":true})");
    EXPECT_TRUE(plant.run_until(kMinute).list_deadlocks().empty()) << routing;
    const auto cycles = plant.run_until(kDay).list_deadlocks();
    ASSERT_EQ(cycles.size(), 1) << routing;
    EXPECT_EQ(cycles[0].size(), 4) << routing;
  }
}

}  // namespace
}  // namespace twinwarp::plant
