#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

// "weld" finishes P0-0 at 60 s, which then stays in "paint" for an hour.
std::string format_line(std::string_view object, std::string_view kind,
                        std::string_view fields = "") {
  return format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"60s","next":["queue"]},
         {"name":"queue","type":"buffer","capacity":20,"next":["paint"]},
         {"name":"paint","type":"inspection","cycle_time":"1h","rework":"repair","next":["out"]},
         {"name":"repair","type":"station","cycle_time":"1h","next":["out"]},
         {"name":"out","type":"sink"})",
      fmt::format(R"({{"name":"sensor","object":"{}","kind":"{}"{}}})", object,
                  kind, fields));
}

TEST(VerdictTest, ReadingReplacesTheSampledOutcome) {
  TestPlant plant(format_line("paint", "verdict"));
  plant.add_reading(kHour, "sensor", "Rework");
  plant.add_reading(2 * kHour, "sensor", "scrap");
  EXPECT_EQ(plant.run_until(62 * kMinute).count_held("repair"), 1);
  EXPECT_EQ(plant.run_until(122 * kMinute).get_totals().scrapped, 1);
}

TEST(VerdictTest, PassesDoNotSlowAnInspectionWithoutAGate) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"check"},
         {"name":"check","type":"inspection","cycle_time":"5s","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"verdict","object":"check","kind":"verdict"})"));
  for (Duration time = 4 * kSecond; time < kHour; time += 10 * kSecond)
    plant.add_reading(time, "verdict", "pass");
  EXPECT_EQ(plant.run_until(kHour + kSecond).get_totals().shipped, 720);
}

TEST(VerdictTest, FullTransferPushesNoPassedPartToRepair) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"check"},
         {"name":"check","type":"inspection","cycle_time":"1m","rework":"repair","next":"link"},
         {"name":"repair","type":"conveyor","capacity":9,"travel_time":"1h","next":"check"},
         {"name":"link","type":"transfer","capacity":2,"travel_time":"5m","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"count","object":"check","kind":"counter"},
         {"name":"verdict","object":"check","kind":"verdict"})"));
  for (int count = 0; count <= 4; ++count) {
    plant.add_reading(count * kMinute + 1, "count", count);
    plant.add_reading(count * kMinute + 1, "verdict", "pass");
  }
  EXPECT_EQ(plant.run_until(30 * kMinute).count_held("repair"), 0);
  EXPECT_EQ(plant.get_totals().shipped, 4);
}

TEST(TransferPullTest, PulledPartTakesTheFirstIdInTransit) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1m","next":"link"},
         {"name":"link","type":"transfer","capacity":40,"travel_time":"5m","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"10s","next":"belt"},
         {"name":"belt","type":"conveyor","capacity":40,"travel_time":"9h","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"count","object":"weld","kind":"counter"})"));
  plant.add_reading(1, "count", 0);
  // The plant's transfer takes 15 s less.
  for (int count = 1; count <= 12; ++count)
    plant.add_reading((count + 5) * kMinute - (count > 3 ? 5 : -10) * kSecond,
                      "count", count);
  const nlohmann::json parts =
      plant.run_until(kHour).get_state("belt")["parts"];
  ASSERT_EQ(parts.size(), 12);
  for (std::size_t index = 0; index < parts.size(); ++index)
    EXPECT_EQ(parts[index]["id"], fmt::format("P0-{}", index));
}

TEST(TransferPullTest, SightingWaitsForItsBodyInTransit) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"20s","next":"link"},
         {"name":"link","type":"transfer","capacity":10,"travel_time":"2m","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"in","object":"in","kind":"body_id"},
         {"name":"out","object":"out","kind":"body_id"})"));
  for (int index = 1; index <= 30; ++index) {
    const std::string id = fmt::format("V{}", index);
    plant.add_reading(index * 55 * kSecond, "in", id);
    plant.add_reading((index * 55 + 135) * kSecond, "out", id);
  }
  const PartTotals totals = plant.run_until(kHour).get_totals();
  EXPECT_EQ(totals.entered, 30);
  EXPECT_EQ(totals.shipped, 30);
}

TEST(LanePullTest, SightingPullsFromTheLaneOfItsBody) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"25s","next":["a","b","spare"]},
         {"name":"a","type":"station","cycle_time":"93s","next":"store"},
         {"name":"b","type":"station","cycle_time":"93s","next":"store"},
         {"name":"spare","type":"station","cycle_time":"93s","next":"store"},
         {"name":"store","type":"buffer","capacity":5,"next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"in","object":"in","kind":"body_id"},
         {"name":"a","object":"a","kind":"body_id"},
         {"name":"b","object":"b","kind":"body_id"},
         {"name":"out","object":"out","kind":"body_id"})"));
  for (int index = 1; index <= 30; ++index) {
    const std::string id = fmt::format("V{}", index);
    plant.add_reading(index * 55 * kSecond, "in", id);
    plant.add_reading((index * 55 + 25) * kSecond, index % 2 == 1 ? "a" : "b",
                      id);
    plant.add_reading((index * 55 + 112) * kSecond, "out", id);
  }
  EXPECT_EQ(plant.run_until(kHour).count_departed("spare"), 0);
  EXPECT_EQ(plant.get_totals().shipped, 30);
}

TEST(VerdictTest, PolledVerdictAppliesToOneInspection) {
  TestPlant plant(format_line("paint", "verdict"));
  for (Duration time = kHour; time < 2 * kHour; time += kMinute) {
    plant.add_reading(time, "sensor", "scrap");
  }
  plant.add_reading(2 * kHour, "sensor", "pass");
  const PartTotals totals = plant.run_until(4 * kHour).get_totals();
  EXPECT_EQ(totals.scrapped, 1);
  EXPECT_EQ(totals.shipped, 2);
}

TEST(VerdictTest, OnlyAnEventCountsAgainAfterBadQuality) {
  for (const auto& [fields, is_polled, expected_count] :
       {std::tuple(R"(,"mode":"level")", false, 1U), std::tuple("", true, 1U),
        std::tuple(R"(,"mode":"event")", false, 2U),
        std::tuple("", false, 2U)}) {
    TestPlant plant(format_line("paint", "verdict", fields));
    plant.add_reading(kHour, "sensor", "scrap");
    if (is_polled) plant.add_reading(kHour + kSecond, "sensor", "scrap");
    plant.add_reading(70 * kMinute, "sensor", Value::from_bad_quality());
    plant.add_reading(71 * kMinute, "sensor", Value::from_bad_quality());
    plant.add_reading(72 * kMinute, "sensor", "scrap");
    EXPECT_EQ(plant.run_until(4 * kHour).get_totals().scrapped, expected_count)
        << fields << is_polled;
  }
}

TEST(VerdictTest, ChangedLevelCountsAfterBadQuality) {
  TestPlant plant(format_line("paint", "verdict", R"(,"mode":"level")"));
  plant.add_reading(10 * kMinute, "sensor", "pass");
  plant.add_reading(20 * kMinute, "sensor", Value::from_bad_quality());
  plant.add_reading(30 * kMinute, "sensor", "scrap");
  EXPECT_EQ(plant.run_until(4 * kHour).get_totals().scrapped, 1);
}

TEST(OccupancyTest, AbsentPartIsOverdueAfterTheDebounceTimeAndNotDeleted) {
  TestPlant plant(format_line("paint", "presence"));
  const auto is_overdue = [&](Duration time) {
    return plant.run_until(time).get_state("paint")["parts"][0]["overdue"];
  };
  plant.add_reading(100 * kSecond, "sensor", 0);
  plant.add_reading(101 * kSecond, "sensor", 1);
  plant.add_reading(110 * kSecond, "sensor", 0);
  EXPECT_EQ(is_overdue(111 * kSecond), false);
  EXPECT_EQ(is_overdue(112 * kSecond), true);
  EXPECT_EQ(plant.get_last_discrepancy("paint"), "occupancy");
}

TEST(OccupancyTest, HigherCountEndsTheUpstreamJob) {
  TestPlant plant(format_line("queue", "count"));
  plant.add_reading(70 * kSecond, "sensor", 1);
  EXPECT_EQ(plant.run_until(71 * kSecond).count_held("queue"), 0);
  EXPECT_EQ(plant.run_until(72 * kSecond).count_held("queue"), 1);
}

TEST(PositionTest, ReadingSetsTheRemainingTravelTime) {
  TestPlant plant(format_plant_file(
      R"({"name":"fleet","type":"agv_fleet","count":1,"speed":1},
         {"name":"in","type":"source","next":["route"]},
         {"name":"route","type":"agv","fleet":"fleet","length":100,"capacity":1,"next":["out"]},
         {"name":"out","type":"sink"})",
      R"({"name":"sensor","object":"fleet","kind":"agv_position","vehicle":1})"));
  plant.add_reading(10 * kSecond, "sensor", 75);
  EXPECT_EQ(plant.run_until(35 * kSecond - 1).get_totals().shipped, 0);
  EXPECT_EQ(plant.run_until(35 * kSecond).get_totals().shipped, 1);
}

}  // namespace
}  // namespace twinwarp::plant
