#include "plant/kpi/deadlock.h"

#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

TEST(DeadlockTest, SinkThatAwaitsAnIdIsNoDeadlock) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"500ms","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"100ms","next":"bridge"},
         {"name":"bridge","type":"transfer","capacity":5,"travel_time":"2s",
          "next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"first","object":"weld","kind":"body_id"},
         {"name":"last","object":"out","kind":"body_id"})"));
  constexpr Duration kStart = 5046 * kMillisecond;
  for (int index = 0; index < 8; ++index) {
    plant.add_reading(kStart + 500 * kMillisecond * index, "first",
                      fmt::format("VIN{}", index));
  }
  plant.add_reading(kStart + 600 * kMillisecond, "last",
                    Value::from_bad_quality());
  plant.add_reading(kStart + 1100 * kMillisecond, "last", std::string("VIN1"));
  plant.add_reading(kStart + 1200 * kMillisecond, "last",
                    Value::from_bad_quality());
  int blocked_count = 0;
  for (Duration time = kStart; time < 2 * kStart; time += 100 * kMillisecond) {
    const auto waits = list_waits(plant.get_definition(),
                                  plant.run_until(time).take_snapshot());
    EXPECT_TRUE(find_deadlocks(plant.get_definition(), waits).empty());
    blocked_count += plant.get_status("out") == "blocked" ? 1 : 0;
  }
  EXPECT_GT(blocked_count, 0);
}

}  // namespace
}  // namespace twinwarp::plant
