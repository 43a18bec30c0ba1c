// Which part a merge, or a buffer without slots, admits next.

#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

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

TEST(AdmissionTest, BufferBehindAnOvenReservesNoSharedSlotAtCapacityZero) {
  for (const int declared_capacity : {0, 1, 2}) {
    TestPlant plant(format_plant_file(fmt::format(R"(
        {{"name":"rare","type":"source","interval":"10m","next":"oven"}},
        {{"name":"oven","type":"oven","capacity":2,"dwell_time":"1m","next":"cooling"}},
        {{"name":"cooling","type":"buffer","capacity":{},"next":"merge"}},
        {{"name":"main","type":"source","interval":"1m","next":"merge"}},
        {{"name":"merge","type":"station","cycle_time":"1s","next":"out"}},
        {{"name":"out","type":"sink"}})",
                                                  declared_capacity)));
    Duration time = 5 * kMinute;
    const auto set_capacity = [&](int capacity) {
      plant.add_changes(fmt::format(
          R"({{"object":"cooling","set":{{"capacity":{}}}}})", capacity));
      plant.run_until(time += kHour);
    };
    for (const int capacity : {0, 3, 4, 0, 1, 2, 0}) {
      SCOPED_TRACE(fmt::format("{} to {}", declared_capacity, capacity));
      // The oven's request is unanswered during both changes.
      plant.add_changes(R"({"object":"cooling","stop_for":"150m"})");
      plant.run_until(time += kHour);
      set_capacity(1);
      set_capacity(capacity);
      EXPECT_NEAR(plant.measure_until(time += kHour).plant.job_count, 66, 1);
      plant.add_changes(R"({"object":"merge","stop_for":"150m"})");
      EXPECT_EQ(plant.run_until(time += 2 * kHour).count_held("oven"),
                capacity >= 2 ? 0 : 2);
      plant.run_until(time += kHour);
    }
  }
}

}  // namespace
}  // namespace twinwarp::plant
