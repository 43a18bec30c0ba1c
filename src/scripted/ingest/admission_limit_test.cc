#include <algorithm>

#include "ingest/timestamp_quota.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using AdmissionLimitTest = ClusterFixture;

TEST_F(AdmissionLimitTest, AShortClockJumpAdmitsNoReadingBeyondMaxAhead) {
  ScriptedCluster& cluster = start_cluster();
  const Time max_time =
      cluster.get_time() +
      cluster.get_service(3).get_genesis().settings().max_ahead();
  cluster.get_machine(3).monotonic_clock_error += kSecond;
  const IngestBatch batch{.readings = {{max_time + 900 * kMillisecond, 3},
                                       {max_time - 10 * kMillisecond, 3}}};
  EXPECT_THAT(
      write_batch(3, batch).value().admissions,
      testing::ElementsAre(Admission::kTooFarAhead, Admission::kAccepted));
}

TEST_F(AdmissionLimitTest, ADenseBatchAcrossMaxAheadIsDecided) {
  ScriptedCluster& cluster = start_cluster();
  const Time now = cluster.get_time();
  const Time max_time =
      now + cluster.get_service(3).get_genesis().settings().max_ahead();
  IngestBatch batch{.readings = {{now + 5 * kMillisecond, 3}}};
  for (int index = -100; index < 10000; ++index)
    batch.readings.push_back({max_time + index * kMillisecond, 3});
  const auto result = write_batch(3, batch);
  ASSERT_TRUE(result.ok()) << result.status();
  for (std::size_t index = 0; index < batch.readings.size(); ++index) {
    const Duration excess = batch.readings[index].time - max_time;
    if (std::abs(excess) < 10 * kMillisecond) continue;
    ASSERT_EQ(result->admissions[index],
              excess < 0 ? Admission::kAccepted : Admission::kTooFarAhead)
        << "index=" << index;
  }
}

TEST(TimestampQuotaTest, CountsStoredAndNewReadingsOfOneLpAndTime) {
  const PartitionedModel model{.sensor_lps = {0, 0, 1}};
  ReadingSet stored = {{4}, {6}};
  for (std::uint32_t index = 1; index < kMaxExtraReadingsPerTimestamp; ++index)
    stored.insert({5, 0, index});
  const FullTimestamps full_times(/*memory_budget_bytes=*/0);
  TimestampQuota quota(model, full_times, /*batch_size=*/6);
  for (int index = 0; index < 3; ++index)
    EXPECT_TRUE(quota.reserve_reading(0, stored, 5));
  EXPECT_FALSE(quota.reserve_reading(0, stored, 5));
  EXPECT_TRUE(quota.reserve_reading(0, stored, 6));
  EXPECT_TRUE(quota.reserve_reading(1, {}, 5));
}

TEST(TimestampQuotaTest, FullTimestampLeavesEachLpItsSensorCount) {
  const PartitionedModel model{.sensor_lps = {0, 0, 1}};
  FullTimestamps full_times(/*memory_budget_bytes=*/256 << 20);
  std::size_t count = 0;
  while (!full_times.contains_time(5))
    full_times.record_reading(
        5, [stored_count = ++count] { return stored_count; });
  EXPECT_NEAR(count, 530000, 16000);

  TimestampQuota quota(model, full_times, /*batch_size=*/6);
  EXPECT_TRUE(quota.reserve_reading(1, {}, 5));
  EXPECT_FALSE(quota.reserve_reading(1, {}, 5));
  for (int index = 0; index < 3; ++index)
    EXPECT_TRUE(quota.reserve_reading(1, {}, 6));
}

}  // namespace
}  // namespace twinwarp::scripted
