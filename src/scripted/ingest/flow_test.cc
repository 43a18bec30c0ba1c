#include "flow/admission_queue.h"
#include "flow/overload_error.h"
#include "scripted/source_fixture.h"

namespace twinwarp::scripted {
namespace {

class FlowTest : public SourceFixture {
 protected:
  static IngestBatch create_burst(Time time, std::size_t reading_count) {
    IngestBatch batch;
    for (std::uint32_t sequence = 0; sequence < reading_count; ++sequence) {
      batch.readings.push_back({time, 0, sequence});
    }
    return batch;
  }

  // Nodes 0 to 2 then exceed their budget for 55 s.
  ScriptedCluster& start_without_memory() {
    ScriptedCluster& cluster = start_cluster({.memory_budget_bytes = 1 << 20});
    EXPECT_TRUE(
        write_batch(0, create_burst(cluster.get_time() + 55 * kSecond, 30000))
            .ok());
    cluster.run_for(kSecond);
    EXPECT_EQ(read_status(0).flow_limit().reason(), pb::FlowLimit::MEMORY);
    return cluster;
  }
};

TEST_F(FlowTest, TheSourceThatLimitsTheCommitPointIsAlwaysAdmitted) {
  ScriptedCluster& cluster = start_without_memory();
  send_heartbeat();
  cluster.run_for(7 * kSecond);
  // Its watermark follows in another request.
  const auto result = write_batch(0, {.source = "gateway",
                                      .readings = {{cluster.get_time(), 0}},
                                      .is_holding = true});
  EXPECT_EQ(result.value().admissions.at(0), Admission::kAccepted);
}

TEST_F(FlowTest, TheLimitingSourceIsAdmittedWithoutAWatermarkOrAHeader) {
  ScriptedCluster& cluster = start_without_memory();
  send_heartbeat();
  cluster.run_for(7 * kSecond);
  const auto result = write_batch(
      0, {.source = "gateway", .readings = {{cluster.get_time(), 0}}});
  ASSERT_TRUE(result.ok()) << result.status();
  EXPECT_EQ(result->admissions.at(0), Admission::kAccepted);
}

TEST_F(FlowTest, ABatchOfALargeRequestIsAsUrgentAsItsOldestReading) {
  ScriptedCluster& cluster = start_without_memory();
  send_heartbeat("silent");
  const Time watermark = send_heartbeat();
  cluster.run_for(7 * kSecond);
  const TwinService& service = cluster.get_service(4);
  EXPECT_TRUE(service.is_urgent_request("silent", kMaxTime));
  EXPECT_TRUE(service.is_urgent_request("gateway", watermark + 1));
  EXPECT_FALSE(service.is_urgent_request("gateway", cluster.get_time()));
  EXPECT_FALSE(service.is_urgent_request("", kMaxTime));

  IngestBatch batch{.source = "gateway",
                    .readings = {{cluster.get_time(), 0}},
                    .is_holding = true};
  EXPECT_TRUE(is_overload_error(write_batch(4, batch).status()));
  batch.request_oldest_time = watermark + 1;
  EXPECT_TRUE(write_batch(4, batch).ok());
}

TEST_F(FlowTest, TheReadingsOfAStalledLimitingSourceAreSpilled) {
  ScriptedCluster& cluster = start_cluster({.memory_budget_bytes = 24 << 20});
  send_heartbeat();
  cluster.run_for(2 * kSecond);
  for (int count = 0; count < 50; ++count) {
    IngestBatch batch = create_burst(cluster.get_time() + count, 10'000);
    batch.source = "gateway";
    batch.is_holding = true;
    ASSERT_TRUE(write_batch(0, batch).ok());
  }
  cluster.run_for(200 * kMillisecond);
  TwinService& replica = cluster.get_service(1);
  EXPECT_FALSE(replica.get_memory_account().is_exhausted());
  // Other writers are still slowed down.
  EXPECT_FALSE(replica.get_memory_account().has_room());
}

TEST_F(FlowTest, AWatermarkAdvancesOverTheDecidedPrefixOfAWaitingRequest) {
  ScriptedCluster& cluster = start_without_memory();
  send_heartbeat("silent");
  const Time watermark = send_heartbeat();
  cluster.run_for(7 * kSecond);
  const auto result = write_batch(
      0, {.source = "gateway",
          .watermark = cluster.get_time(),
          .readings = {{watermark + 1, 4}, {watermark + 6 * kSecond, 0}}});
  EXPECT_TRUE(is_overload_error(result.status()));
  EXPECT_EQ(read_status(0).sources(0).watermark(), watermark + 6 * kSecond - 1);
  EXPECT_TRUE(is_overload_error(
      cluster.get_service(4).check_flow("gateway", cluster.get_time())));
  EXPECT_TRUE(
      cluster.get_service(4).check_flow("silent", cluster.get_time()).ok());
}

TEST_F(FlowTest, ASourceWhoseRequestsStayUndecidedKeepsItsHold) {
  ScriptedCluster& cluster = start_without_memory();
  Time slow_watermark = send_heartbeat("slow");
  send_heartbeat();
  cluster.run_for(7 * kSecond);
  const IngestBatch batch{.source = "gateway",
                          .readings = {{cluster.get_time(), 0}},
                          .is_holding = true};
  for (int count = 0; count < 4; ++count) {
    ASSERT_TRUE(
        write_batch(0, {.source = "slow", .watermark = ++slow_watermark}).ok());
    ASSERT_TRUE(is_overload_error(write_batch(0, batch).status()));
  }
  ASSERT_TRUE(close_source("slow").ok());
  cluster.run_for(kSecond);
  EXPECT_EQ(write_batch(0, batch).value().admissions.at(0),
            Admission::kAccepted);
}

TEST_F(FlowTest, ARefusedWriterWithoutAHoldIsNotLateWhenItRetries) {
  ScriptedCluster& cluster = start_without_memory();
  const IngestBatch batch{
      .readings = {{cluster.get_time() + 1500 * kMillisecond, 0}}};
  ASSERT_TRUE(is_overload_error(write_batch(0, batch).status()));
  cluster.run_for(2 * kOverloadRetryDelay);
  EXPECT_EQ(write_batch(0, batch).value().admissions.at(0),
            Admission::kAccepted);
  EXPECT_TRUE(wait_for_commit(0));
}

TEST_F(FlowTest, TheRequestsOfADelayedHolderDisplaceNoWriterWithoutAHold) {
  ClusterOptions options{.memory_budget_bytes = 1 << 20};
  options.settings.set_lateness(0);
  ScriptedCluster& cluster = start_cluster(options);
  // Memory is then short, but not exhausted.
  cluster.get_service(0).get_memory_account().set_usage(
      MemoryConsumer::kHttpBodies, 800 << 10);
  send_heartbeat("silent");
  send_heartbeat();
  cluster.run_for(600 * kMillisecond);
  for (int count = 0; count < 20; ++count) {
    submit_batch(0, {.source = "gateway",
                     .readings = {{cluster.get_time(), 0}},
                     .is_holding = true});
  }
  cluster.run_for(10 * kMillisecond);

  EXPECT_TRUE(write_reading(0, 0));

  ASSERT_TRUE(close_source("silent").ok());
  ASSERT_TRUE(close_source().ok());
  const Time time = cluster.get_time();
  cluster.run_for(kSecond);
  EXPECT_GT(read_commit_point(0).value(), time);
}

TEST_F(FlowTest, CommittedReadingsArePackedAndStayReadable) {
  constexpr int kReadingCount = 30000;
  ScriptedCluster& cluster = start_cluster({.memory_budget_bytes = 1 << 20});
  const IngestBatch batch = create_burst(cluster.get_time(), kReadingCount);
  ASSERT_TRUE(write_batch(0, batch).ok());
  cluster.run_for(100 * kMillisecond);
  EXPECT_TRUE(cluster.get_service(1).get_memory_account().is_exhausted());
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  EXPECT_TRUE(cluster.get_service(1).get_memory_account().has_room());
  EXPECT_EQ(cluster.get_service(1).get_statistics().unsealed_reading_count,
            kReadingCount);
  EXPECT_THAT(write_batch(0, batch).value().admissions,
              testing::Each(Admission::kDuplicate));
  EXPECT_EQ(list_readings(0, 0), batch.readings);
  ASSERT_TRUE(wait_for_commit(0, kMinute));
  EXPECT_EQ(list_readings(0, 0), batch.readings);
}

TEST_F(FlowTest, ABacklogIsAdmittedOldestFirstAndNamedInStatus) {
  ScriptedCluster& cluster = start_cluster();
  const Time watermark = send_heartbeat();
  ASSERT_TRUE(wait_for_commit(0, watermark - cluster.get_time()));
  set_quorum_stalled(0, true);
  std::vector<int> offsets;
  for (const int offset : {4, 3, 1, 2}) {
    IngestBatch batch =
        create_burst(watermark + offset, kMaxUndurableReadingCount);
    batch.source = "gateway";
    batch.is_holding = true;
    cluster.get_service(0).submit_readings(
        batch, [&offsets, offset](const auto& result) {
          if (result.ok()) offsets.push_back(offset);
        });
  }
  cluster.run_for(350 * kMillisecond);
  set_quorum_stalled(0, false);
  EXPECT_EQ(read_status(0).flow_limit().reason(), pb::FlowLimit::INGEST_RATE);
  cluster.run_for(4 * kSecond);
  EXPECT_EQ(offsets, (std::vector{4, 1, 2, 3}));
  EXPECT_EQ(read_status(0).flow_limit().reason(), pb::FlowLimit::NONE);
}

}  // namespace
}  // namespace twinwarp::scripted
