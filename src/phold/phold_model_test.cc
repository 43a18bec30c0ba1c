#include "phold/phold_model.h"

#include <gtest/gtest.h>

#include "kernel/sequential_engine.h"
#include "kernel/threaded_engine.h"

namespace twinwarp {
namespace {

TEST(PholdModelTest, HasExpectedEventRateAndRemoteShare) {
  const PholdModel model({.object_count = 1000,
                          .events_per_object = 2,
                          .remote_probability = 0.5});
  ThreadedEngine engine(model, create_initial_snapshot(model, 0),
                        model.partition_objects(2), 2);
  engine.run_until(110 * kSecond);

  const TimeWarpStatistics statistics = engine.get_statistics();
  EXPECT_EQ(engine.take_snapshot().pending_events.size(), 2000);
  EXPECT_NEAR(statistics.committed_count, 200'000, 2000);
  EXPECT_NEAR(
      statistics.remote_event_count - statistics.remote_anti_message_count,
      50'000, 1000);
}

TEST(PholdModelTest, EnginesAgreeWithoutLookahead) {
  const PholdModel model(
      {.object_count = 3000, .remote_probability = 0.9, .lookahead = 0});
  const Snapshot initial = create_initial_snapshot(model, 0);
  SequentialEngine expected(model, initial);
  ThreadedEngine actual(model, initial, model.partition_objects(3), 3,
                        {.verifies_rollback = true});
  expected.run_until(20 * kSecond);
  actual.run_until(20 * kSecond);

  EXPECT_EQ(compute_digest(actual.take_snapshot()),
            compute_digest(expected.take_snapshot()));
}

}  // namespace
}  // namespace twinwarp
