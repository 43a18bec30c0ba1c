#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

// 60 jobs per hour; "left" and "right" can each take 40.
TestPlant create_plant() {
  return TestPlant(format_plant_file(
      R"({"name":"in","type":"source","area":"body","next":["weld"]},
         {"name":"weld","type":"station","area":"body","cycle_time":"60s",
          "mtbf":"1h","mttr":"1h","next":["queue"]},
         {"name":"queue","type":"buffer","area":"paint","capacity":4,
          "routing":"round_robin","next":["left","right"]},
         {"name":"left","type":"station","area":"paint","cycle_time":"90s","next":["out"]},
         {"name":"right","type":"station","area":"paint","cycle_time":"90s","next":["out"]},
         {"name":"out","type":"sink","area":"paint"})",
      R"({"name":"weld.fault","object":"weld","kind":"fault"})"));
}

// Applies `changes` at `time`, and returns the KPIs of the second hour after.
KpiReport measure_change(TestPlant& plant, Duration time,
                         std::string_view changes) {
  plant.run_until(time).add_changes(changes);
  return plant.run_until(time + kHour).measure_until(time + 2 * kHour);
}

TEST(RemovalTest, FlowAvoidsARemovedBranchUntilItIsRestored) {
  TestPlant plant = create_plant();
  const Kpis removed =
      measure_change(plant, kHour, R"({"object":"left","remove":true})")
          .areas[1];
  EXPECT_EQ(removed.job_count, 40);
  EXPECT_EQ(removed.oee, 1);
  EXPECT_EQ(plant.count_held("left"), 0);
  EXPECT_EQ(
      measure_change(plant, 3 * kHour, R"({"object":"left","remove":false})")
          .plant.job_count,
      60);
}

TEST(RemovalTest, OtherBranchesKeepTheRatioOfTheirShares) {
  for (const auto& [routing, expected] :
       {std::pair(R"("round_robin")", 3000),
        std::pair(R"("percentage","shares":{"a":10,"b":50,"c":40})", 1200),
        std::pair(R"("percentage","shares":{"a":0,"b":50,"c":50})", 0),
        std::pair(R"("percentage","shares":{"a":0,"b":1,"c":0})", 6000)}) {
    TestPlant plant(format_plant_file(fmt::format(
        R"({{"name":"in","type":"source","interval":"1m","routing":{},"next":["a","b","c"]}},
           {{"name":"a","type":"station","cycle_time":"20s","next":["out"]}},
           {{"name":"b","type":"station","cycle_time":"20s","next":["out"]}},
           {{"name":"c","type":"station","cycle_time":"20s","next":["out"]}},
           {{"name":"out","type":"sink"}})",
        routing)));
    plant.add_changes(R"({"object":"b","remove":true})");
    const int count =
        plant.run_until(100 * kHour).get_state("a")["departed_count"];
    EXPECT_NEAR(count, expected, 0.1 * expected) << routing;
  }
}

TEST(RemovalTest, ObjectInSeriesIsBypassedAndIgnoresItsSensors) {
  TestPlant plant = create_plant();
  plant.add_reading(kMinute, "weld.fault", 1);
  plant.add_reading(90 * kMinute, "weld.fault", 1);
  EXPECT_EQ(measure_change(plant, kHour, R"({"object":"weld","remove":true})")
                .plant.job_count,
            80);
}

TEST(RemovalTest, PlantWithoutASourceRunsEmpty) {
  TestPlant plant = create_plant();
  measure_change(plant, kHour, R"({"object":"in","remove":true})");
  EXPECT_EQ(plant.get_totals().present, 0);
  EXPECT_EQ(plant.get_totals().entered, plant.get_totals().shipped);
}

TEST(RemovalTest, FailuresAreSampledWithoutAFaultSensor) {
  TestPlant plant = create_plant();
  plant.run_until(5 * kHour).add_changes(
      R"({"sensor":"weld.fault","remove":true})");
  EXPECT_EQ(plant.run_until(8 * kHour - 1).get_state("weld")["failure_count"],
            1);
  plant.add_changes(R"({"sensor":"weld.fault","remove":false})");
  EXPECT_EQ(plant.run_until(20 * kHour).get_state("weld")["failure_count"], 1);
}

}  // namespace
}  // namespace twinwarp::plant
