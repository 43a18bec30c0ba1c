// Which part a merge, or a buffer without slots, admits next.

#include <gtest/gtest.h>

#include "plant/model/test_plant.h"

namespace twinwarp::plant {
namespace {

TEST(AdmissionTest, PredecessorsWithoutPriorityAreServedAsTheyArrive) {
  TestPlant plant(format_plant_file(R"(
      {"name":"a","type":"source","interval":"50s","next":["merge"]},
      {"name":"b","type":"source","interval":"50s","next":["merge"]},
      {"name":"c","type":"source","interval":"10m","next":["merge"]},
      {"name":"merge","type":"station","cycle_time":"1m","next":["out"],
       "merge_priority":["c"]},
      {"name":"out","type":"sink"})"));
  plant.run_until(8 * kHour);
  EXPECT_NEAR(plant.count_departed("a"), plant.count_departed("b"), 1);
  EXPECT_GE(plant.count_departed("c"), 43);
}

TEST(AdmissionTest, BufferWithoutSlotsHoldsNoPartWithAnyRouting) {
  for (const char* routing :
       {R"("round_robin")", R"("percentage","shares":{"a":1,"b":1})",
        R"("variant","routes":{"sedan":"a","suv":"b"})"}) {
    TestPlant plant(format_plant_file(fmt::format(R"(
        {{"name":"in","type":"source","interval":"50s","next":["entry"]}},
        {{"name":"side","type":"source","interval":"5m","next":["split"]}},
        {{"name":"direct","type":"source","interval":"10m","next":["b"]}},
        {{"name":"entry","type":"buffer","capacity":0,"next":["split"]}},
        {{"name":"split","type":"buffer","capacity":0,"next":["a","b"],
          "merge_priority":["side"],"routing":{}}},
        {{"name":"a","type":"station","cycle_time":"100s","next":["out"]}},
        {{"name":"b","type":"station","cycle_time":"100s","next":["out"]}},
        {{"name":"out","type":"sink"}})",
                                                  routing),
                                      "",
                                      R"("variants":{"sedan":1,"suv":1},)"));
    for (Duration time = kSecond; time < 4 * kHour; time += 7 * kSecond) {
      ASSERT_EQ(plant.run_until(time).count_held("split"), 0) << routing;
      ASSERT_EQ(plant.count_held("entry"), 0) << routing;
    }
    EXPECT_GT(plant.count_departed("split"), 150) << routing;
    EXPECT_GT(plant.count_departed("direct"), 17) << routing;
  }
}

TEST(AdmissionTest, BufferChangedToCapacityZeroReservesNoSharedSlot) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"1m","next":["a","b"],
       "routing":"round_robin"},
      {"name":"a","type":"buffer","capacity":3,"next":["merge"]},
      {"name":"b","type":"buffer","capacity":0,"next":["out","merge"],
       "routing":"round_robin"},
      {"name":"merge","type":"station","cycle_time":"10s","next":["out"]},
      {"name":"out","type":"sink"})"));
  int hour_count = 0;
  for (const int capacity : {0, 3, 0}) {
    plant.add_changes(
        fmt::format(R"({{"object":"a","set":{{"capacity":{}}}}})", capacity));
    plant.run_until(++hour_count * kHour + 30 * kSecond);
    EXPECT_EQ(plant.get_totals().shipped, 60 * hour_count);
  }
}

}  // namespace
}  // namespace twinwarp::plant
