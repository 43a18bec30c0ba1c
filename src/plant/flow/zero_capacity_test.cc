#include <gmock/gmock.h>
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

TEST(ZeroCapacityTest, CreditCoversOnlyTheRequestedPart) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"store"},
         {"name":"store","type":"buffer","capacity":5,"next":["diverter","spare"]},
         {"name":"diverter","type":"buffer","capacity":0,"next":["small","large"],
          "routing":"variant","routes":{"suv":"large"}},
         {"name":"small","type":"station","cycle_time":"50s","next":"out"},
         {"name":"large","type":"station","cycle_time":"170s","next":"out"},
         {"name":"spare","type":"station","cycle_time":"73s","next":"out"},
         {"name":"out","type":"sink"})",
      "", R"("variants":{"sedan":1,"suv":1},)"));
  for (Duration time = kSecond; time < 4 * kHour; time += 10 * kSecond) {
    ASSERT_EQ(plant.run_until(time).count_held("diverter"), 0) << time;
    const bool is_suv =
        plant.get_state("store")["parts"][0]["variant"] == "suv";
    ASSERT_EQ(plant.count_held(is_suv ? "large" : "small"), 1) << time;
    check_credits(plant.get_definition(), plant.take_snapshot());
  }
}

TEST(ZeroCapacityTest, ChangeBehindAnExplicitReservationIsRefused) {
  auto file = nlohmann::json::parse(format_plant_file(
      R"({"name":"rare","type":"source","interval":"1h","next":"oven"},
         {"name":"oven","type":"oven","capacity":2,"dwell_time":"1m","next":"cooling"},
         {"name":"cooling","type":"buffer","capacity":2,"next":"merge"},
         {"name":"main","type":"source","interval":"1m","next":"merge"},
         {"name":"merge","type":"station","cycle_time":"10s","next":"out"},
         {"name":"out","type":"sink"})"));
  const auto changes = R"([{"object":"cooling","set":{"capacity":0}}])"_json;
  TestPlant plant(file.dump());
  plant.add_changes(changes[0].dump());
  EXPECT_GE(plant.run_until(8 * kHour).get_totals().shipped, 470);

  file["objects"][1]["reserve_exit"] = true;
  EXPECT_THAT(
      convert_changes(*unwrap_result(parse_plant(file.dump())), changes, 0)
          .status()
          .ToString(),
      testing::HasSubstr(R"(oven "oven" has reserve_exit=true)"));
}

}  // namespace
}  // namespace twinwarp::plant
