// Tests of heartbeats that have max_disorder and no timestamp.

#include "ingest/disorder_watermark.h"
#include "scripted/source_fixture.h"

namespace twinwarp::scripted {
namespace {

class HeartbeatTest : public SourceFixture {
 protected:
  static constexpr Duration kMaxDisorder = 500 * kMillisecond;

  IngestBatch create_heartbeat(NodeIndex node, const std::string& source) {
    const TwinService& service = get_cluster().get_service(node);
    return {.source = source,
            .derived_watermark = derive_watermark(
                {.max_disorder = kMaxDisorder,
                 .arrival_time = service.get_earliest_arrival_time(),
                 .estimated_arrival_time = service.describe_arrival(0).time},
                service.get_cluster_time().value(), service.get_genesis())};
  }
};

TEST_F(HeartbeatTest, EachThatIsAcknowledgedAroundAnOutageStartsAHold) {
  ScriptedCluster& cluster = start_cluster();
  std::vector<Future<IngestResult>> results;
  for (int index = 0; index < 30; ++index) {
    // The voters answer, so node 4 keeps the requests through the outage.
    for (const NodeIndex node : {0, 1, 2})
      cluster.get_disk(node).is_stalled = index < 20;
    results.push_back(
        submit_batch(4, create_heartbeat(4, std::to_string(index))));
    cluster.run_for(200 * kMillisecond);
  }
  int acknowledged_count = 0;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (!cluster.wait_for_result(results[index]).ok()) continue;
    ++acknowledged_count;
    const pb::ClusterStatus status = read_status(4);
    EXPECT_TRUE(std::ranges::any_of(
        status.sources(),
        [&](const auto& source) {
          return source.name() == std::to_string(index) && source.holding();
        }))
        << "index=" << index;
  }
  EXPECT_GT(acknowledged_count, 15);
}

TEST_F(HeartbeatTest, EachThatAResumedNodeAcknowledgesStartsAHold) {
  ScriptedCluster& cluster = start_cluster();
  for (const NodeIndex node : cluster.list_nodes())
    cluster.get_machine(node).is_paused = true;
  cluster.run_for(3 * kSecond);
  for (const NodeIndex node : cluster.list_nodes())
    cluster.get_machine(node).is_paused = false;
  int acknowledged_count = 0;
  for (int index = 0; index < 20; ++index) {
    cluster.run_for(100 * kMillisecond);
    if (!cluster.get_service(4).get_cluster_time().ok()) continue;
    const IngestBatch batch = create_heartbeat(4, std::to_string(index));
    if (!write_batch(4, batch).ok()) continue;
    ++acknowledged_count;
    EXPECT_EQ(read_source_state(batch.source), "current") << "index=" << index;
  }
  EXPECT_GT(acknowledged_count, 5);
}

TEST_F(HeartbeatTest, AHolderAdvancesAlthoughEachIsTooOldToBeCurrent) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat();
  // Only node 2 has registered the hold.
  for (const NodeIndex node : {2, 4}) {
    for (int index = 0; index < 30; ++index) {
      cluster.run_for(500 * kMillisecond);
      IngestBatch batch = create_heartbeat(node, "gateway");
      batch.derived_watermark.time = cluster.get_time() - 3 * kSecond;
      write_batch(node, batch).IgnoreError();
    }
    EXPECT_GT(read_commit_point(node).value(), cluster.get_time() - 5 * kSecond)
        << "node=" << node;
    EXPECT_EQ(read_source_state(), "behind");
  }
}

TEST_F(HeartbeatTest, ALongRoundIntervalDoesNotDelayItsWatermark) {
  ClusterOptions options{.node_count = 12};
  options.settings.set_round_interval(3 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  for (const NodeIndex node : cluster.list_nodes()) {
    const IngestBatch batch = create_heartbeat(node, std::to_string(node));
    EXPECT_GT(batch.get_watermark(),
              cluster.get_time() - kMaxDisorder - 300 * kMillisecond);
    EXPECT_LE(batch.get_watermark(), cluster.get_time() - kMaxDisorder);
    ASSERT_TRUE(write_batch(node, batch).ok());
    EXPECT_EQ(read_source_state(batch.source), "current");
    cluster.run_for(300 * kMillisecond);
  }
}

}  // namespace
}  // namespace twinwarp::scripted
