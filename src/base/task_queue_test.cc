#include "base/task_queue.h"

#include <gmock/gmock.h>

#include <vector>

#include "base/system_clock.h"

namespace twinwarp {
namespace {

TEST(TaskQueueTest, RunsUrgentClassesFirstAndEachClassInOrder) {
  const SystemClock clock;
  TaskQueue tasks(clock);
  std::vector<int> order;
  tasks.post_task(WorkClass::kPlantQuery, [&] { order.push_back(4); });
  tasks.post_task(WorkClass::kReadings, [&] { order.push_back(2); });
  tasks.post_task(WorkClass::kReadings, [&] { order.push_back(3); });
  tasks.post_task(WorkClass::kRecovery, [&] { order.push_back(1); });

  while (tasks.has_tasks()) tasks.run_next_task();

  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3, 4));
}

TEST(TaskQueueTest, RepairKeepsAShare) {
  const SystemClock clock;
  TaskQueue tasks(clock);
  int repair_count = 0;
  for (int index = 0; index < 80; ++index) {
    tasks.post_task(WorkClass::kReadings, [] {});
    tasks.post_task(WorkClass::kRepair, [&] { ++repair_count; });
  }

  for (int index = 0; index < 80; ++index) tasks.run_next_task();

  EXPECT_EQ(repair_count, 10);
}

}  // namespace
}  // namespace twinwarp
