#include <gtest/gtest.h>

#include "plant/tracking/test_line.h"

// No series of readings or changes may grow a state, or the work of one
// instant, without bound.
namespace twinwarp::plant {
namespace {

TestPlant create_gated_line(std::string_view kind,
                            Duration cycle_time = kMinute) {
  return TestPlant(format_series(
      {create_station("cut", kMinute), create_station("weld", cycle_time)},
      {create_sensor("weld", kind)}));
}

TestPlant create_counted_yard() {
  return TestPlant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1h","next":["yard"]},
         {"name":"yard","type":"buffer","capacity":300000,"next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"1h","next":["out"]},
         {"name":"out","type":"sink"})",
      R"({"name":"count","object":"yard","kind":"count","debounce":"0s"},
         {"name":"id","object":"weld","kind":"body_id"})"));
}

TEST(InputBoundsTest, ReaderKeepsALimitedNumberOfSightings) {
  TestPlant plant = create_gated_line("body_id");
  for (int index = 0; index < 5000; ++index) {
    plant.add_reading(kSecond, "weld.body_id", fmt::format("V{}", index));
  }
  plant.add_reading(kMinute, "weld.body_id", "NEXT");
  EXPECT_LE(plant.run_until(kMinute).get_totals().shipped, 256);
  EXPECT_EQ(plant.get_part_id("weld"), "NEXT");
}

TestPlant create_buffered_line(int capacity) {
  return TestPlant(format_series(
      {create_buffer("store", capacity), create_station("weld", kSecond)},
      {create_sensor("in", "body_id")}));
}

// The source reads `id_count` IDs, `interval` apart, from 1 s on.
void add_lot_readings(TestPlant& plant, int id_count, Duration interval) {
  for (int index = 0; index < id_count; ++index) {
    plant.add_reading(kSecond + index * interval, "in.body_id",
                      fmt::format("V{}", index));
  }
}

TEST(InputBoundsTest, ReaderAdmitsALotThatFitsTheBufferInOrder) {
  for (const Duration interval : {Duration{0}, kMillisecond}) {
    TestPlant plant = create_buffered_line(2000);
    add_lot_readings(plant, 2000, interval);
    EXPECT_LE(plant.run_until(kSecond + kMillisecond).get_totals().entered,
              256);
    EXPECT_EQ(plant.run_until(1501 * kSecond + kSecond / 2).get_part_id("weld"),
              "V1500");
    EXPECT_EQ(plant.run_until(kHour).get_totals().shipped, 2000);
  }
}

TEST(InputBoundsTest, LotSizeHasALimitInAnyBuffer) {
  TestPlant plant = create_buffered_line(100000);
  add_lot_readings(plant, 12000, 0);
  EXPECT_EQ(plant.run_until(kMinute).get_totals().entered, 10000);
}

TEST(InputBoundsTest, RemovalOfAReaderDiscardsItsQueuedIds) {
  TestPlant plant = create_buffered_line(2000);
  add_lot_readings(plant, 2000, 0);
  plant.run_until(kSecond + kMillisecond)
      .add_changes(R"({"sensor":"in.body_id","remove":true})");
  EXPECT_FALSE(
      plant.run_until(10 * kMinute).get_part_id("weld").starts_with("V"));
}

TEST(InputBoundsTest, GateIgnoresPartsBeyondItsReportRate) {
  for (const std::string kind : {"counter", "cycle_complete", "body_id"}) {
    SCOPED_TRACE(kind);
    TestPlant plant = create_gated_line(kind);
    for (int index = 0; index < 6000; ++index) {
      plant.add_reading(
          kSecond + index * kMicrosecond, "weld." + kind,
          kind == "cycle_complete" ? index % 2 : 1000 + 3 * index);
    }
    EXPECT_NEAR(plant.run_until(kHour).get_totals().shipped, 1000, 5);
    EXPECT_EQ(plant.get_last_discrepancy("weld"), "excess_readings");
  }
}

TEST(InputBoundsTest, CounterMayLastinglyOutpaceTheModel) {
  TestPlant plant = create_gated_line("counter");
  for (int count = 0; count <= 6000; ++count) {
    plant.add_reading(1 + count * 5 * kMillisecond, "weld.counter", count);
  }
  EXPECT_EQ(plant.run_until(kMinute).get_totals().shipped, 6000);
}

TEST(InputBoundsTest, LineBoundsTheCounterOfAStationWithoutCycleTime) {
  TestPlant plant = create_gated_line("counter", 0);
  plant.add_reading(kSecond, "weld.counter", 100);
  plant.add_reading(2 * kSecond, "weld.counter", 65535);
  plant.add_reading(3 * kSecond, "weld.counter", 101);
  EXPECT_EQ(plant.run_until(2 * kSecond).get_last_discrepancy("weld"),
            "counter_jump");
  EXPECT_EQ(plant.run_until(kHour).get_totals().shipped, 1);
}

TEST(InputBoundsTest, CounterOfAFastStationFollowsAChangeOfItsLine) {
  for (const Duration cycle_time : {Duration{0}, 800 * kMillisecond}) {
    TestPlant plant = create_gated_line("counter", cycle_time);
    plant.add_changes(R"({"object":"cut","set":{"cycle_time":"1s"}})");
    for (int count = 0; count <= 3000; count += 300)
      plant.add_reading((1 + count) * kSecond, "weld.counter", count);
    EXPECT_EQ(plant.run_until(kHour).get_totals().shipped, 3000);
  }
}

TEST(InputBoundsTest, JumpAfterALongSilenceIsNoProduction) {
  for (const auto& [increase, expected_count] :
       {std::pair(3600, 3720), {9000, 120}, {30000, 120}}) {
    TestPlant plant = create_gated_line("counter");
    for (int count = 0; count <= 60; ++count) {
      plant.add_reading(1 + count * kMinute, "weld.counter", count);
      plant.add_reading(61 * kHour + count * kMinute, "weld.counter",
                        60 + increase + count);
    }
    EXPECT_EQ(plant.run_until(63 * kHour).get_totals().shipped, expected_count);
  }
}

TEST(InputBoundsTest, FastCounterKeepsItsSpeedDuringALongSilence) {
  TestPlant plant = create_gated_line("counter");
  add_counter_samples(plant, "weld.counter", {12 * kSecond, kMinute}, kHour);
  plant.add_reading(kDay, "weld.counter", 7200);
  EXPECT_EQ(plant.run_until(kDay + kMinute).get_totals().shipped, 7200);
}

TEST(InputBoundsTest, LargeBacklogIsServedOverTime) {
  TestPlant plant = create_gated_line("counter");
  plant.add_reading(1, "weld.counter", 0);
  plant.add_reading(30 * kDay, "weld.counter", 39000);
  EXPECT_LT(plant.run_until(30 * kDay + kSecond).get_totals().shipped, 3000);
  EXPECT_EQ(plant.run_until(30 * kDay + 2 * kMinute).get_totals().shipped,
            39000);
}

TEST(InputBoundsTest, LiveSourceFillsALargeBufferOverTime) {
  TestPlant plant(format_series(
      {create_buffer("store", 100000), create_station("weld", kHour)}, {}));
  EXPECT_LT(plant.run_until(kSecond).count_held("store"), 10000);
  EXPECT_LT(plant.run_until(30 * kSecond).get_totals().present, 80000);
  EXPECT_EQ(plant.run_until(kMinute).count_held("store"), 100000);
}

TEST(InputBoundsTest, LiveObjectKeepsItsLatestWatches) {
  TestPlant plant(format_series({create_station("weld", kMinute)}, {}));
  for (int index = 0; index < 300; ++index) {
    plant.run_until(kSecond + 2 * index)
        .add_changes(fmt::format(R"({{"watch":"P0-{}"}})", index));
  }
  const auto departures = list_departures(
      plant.get_definition(), plant.run_until(kShift).take_snapshot());
  ASSERT_EQ(departures.size(), 256);
  EXPECT_EQ(departures.back().time, kTestStartTime + 300 * kMinute);
}

TEST(InputBoundsTest, CountFarAboveTheCapacityAdoptsNoPart) {
  TestPlant plant = create_counted_yard();
  plant.add_reading(kSecond, "count", 4294967295);
  plant.add_reading(2 * kSecond, "count", 2);
  EXPECT_EQ(plant.run_until(kMinute).get_totals().failed_object_count, 0);
  EXPECT_EQ(plant.count_held("yard"), 2);
}

TEST(InputBoundsTest, LargeCountIsAdoptedOverTimeUntilTheNextOne) {
  TestPlant plant = create_counted_yard();
  plant.add_reading(kSecond, "count", 30000);
  EXPECT_LT(plant.run_until(2 * kSecond).count_held("yard"), 10000);
  plant.add_reading(3 * kSecond, "count", 2000);
  EXPECT_EQ(plant.run_until(kMinute).get_totals().present, 2000);
  EXPECT_EQ(plant.get_totals().shipped, 0);
}

// The reader reports the 200 bodies of another LP in reverse order.
TEST(ClaimRateTest, ClaimsShareTheLimitOnRequestsBetweenLps) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","lp":0,"next":"far"},
         {"name":"far","type":"conveyor","lp":0,"capacity":200,
          "travel_time":"10h","next":"near"},
         {"name":"near","type":"conveyor","lp":1,"capacity":300,
          "travel_time":"10h","initial_parts":300,"next":"check"},
         {"name":"check","type":"station","lp":1,"cycle_time":"1s",
          "next":"out"},
         {"name":"out","type":"sink","lp":1})",
      R"({"name":"in.id","object":"in","kind":"body_id"},
         {"name":"check.id","object":"check","kind":"body_id"})"));
  for (int index = 0; index < 200; ++index) {
    const std::string id = fmt::format("VIN{}", index);
    plant.add_reading(kSecond + index * kMillisecond, "in.id", id);
    plant.add_reading(kMinute - index * kMillisecond, "check.id", id);
  }
  EXPECT_LE(plant.run_until(kMinute + 2 * kSecond).count_departed("check"), 70);
  EXPECT_GE(plant.run_until(2 * kMinute).count_departed("check"), 200);
}

}  // namespace
}  // namespace twinwarp::plant
