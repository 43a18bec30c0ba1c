#include <gtest/gtest.h>

#include "plant/testing/invariants.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

TEST(ZeroCapacityTest, BufferBeforeReadersHoldsNoPart) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"50s","next":["diverter"]},
         {"name":"diverter","type":"buffer","capacity":0,"next":["booth","spare"]},
         {"name":"booth","type":"station","cycle_time":"50s","next":["out"]},
         {"name":"spare","type":"station","cycle_time":"50s","next":["out"]},
         {"name":"out","type":"sink"})",
      R"({"name":"booth.id","object":"booth","kind":"body_id"},
         {"name":"spare.id","object":"spare","kind":"body_id"})"));
  for (int index = 1; index <= 30; ++index) {
    plant.add_reading(100 * kSecond * index,
                      index % 3 == 0 ? "spare.id" : "booth.id",
                      fmt::format("V{}", index));
  }
  for (Duration time = kSecond; time < kHour; time += 10 * kSecond) {
    ASSERT_EQ(plant.run_until(time).count_held("diverter"), 0) << time;
    check_credits(plant.get_definition(), plant.take_snapshot());
  }
  EXPECT_GE(plant.get_totals().shipped, 30);
}

TEST(ZeroCapacityTest, OvenReservesItsExitInAnEnlargedBuffer) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"30s","next":["oven"]},
         {"name":"oven","type":"oven","capacity":10,"dwell_time":"5m",
          "max_dwell_time":"6m","next":["store"]},
         {"name":"store","type":"buffer","capacity":0,"next":["check"]},
         {"name":"check","type":"inspection","cycle_time":"1m","next":["out"]},
         {"name":"out","type":"sink"})"));
  plant.run_until(kHour).add_changes(
      R"({"object":"store","set":{"capacity":20}})");
  const PartTotals former = plant.run_until(2 * kHour).get_totals();
  EXPECT_GT(former.scrapped, 0);
  EXPECT_EQ(plant.run_until(4 * kHour).get_totals().shipped,
            former.shipped + 120);
  check_credits(plant.get_definition(), plant.take_snapshot());
}

}  // namespace
}  // namespace twinwarp::plant
