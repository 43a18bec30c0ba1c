#include <set>

#include "flow/admission_queue.h"
#include "replication/replication.pb.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class SaturationTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterOptions options;
    options.settings.set_lateness(0);
    start_cluster(options);
  }

  // Requests wait at node 1 for 400 ms.
  void saturate_cluster() {
    ScriptedCluster& cluster = get_cluster();
    set_quorum_stalled(1, true);
    Time time = cluster.get_time() + kSecond;
    for (const std::size_t size : {kMaxUndurableReadingCount, std::size_t{1}}) {
      IngestBatch batch;
      while (batch.readings.size() < size)
        batch.readings.push_back({++time, 1, kIgnoredSequence});
      submit_batch(1, batch);
    }
    cluster.run_for(400 * kMillisecond);
    set_quorum_stalled(1, false);
    cluster.run_for(100 * kMillisecond);
    ASSERT_TRUE(cluster.get_service(4).get_statistics().is_saturated);
  }
  void suspend_node(NodeIndex node, Duration duration) {
    get_cluster().set_suspended(node, true);
    get_cluster().run_for(duration);
    get_cluster().set_suspended(node, false);
    get_cluster().run_for(100 * kMillisecond);
  }
  const pb::Configuration& get_configuration() {
    return get_cluster().get_service(4).get_configuration();
  }
};

TEST_F(SaturationTest, AShortSilenceStartsNoEpochUntilTheSaturationEnds) {
  const std::uint64_t epoch = get_configuration().epoch();
  saturate_cluster();
  for (const NodeIndex node : {0, 2}) suspend_node(node, 450 * kMillisecond);
  EXPECT_EQ(get_configuration().epoch(), epoch);
  get_cluster().run_for(5 * kSecond);
  suspend_node(2, 450 * kMillisecond);
  EXPECT_NE(get_primary(get_configuration(), 2), 2);
}

TEST_F(SaturationTest, ADemotedNodeSoonRegainsItsLps) {
  suspend_node(2, 450 * kMillisecond);
  ASSERT_NE(get_primary(get_configuration(), 2), 2);
  saturate_cluster();
  get_cluster().run_for(3 * kSecond);
  EXPECT_EQ(get_primary(get_configuration(), 2), 2);
}

TEST_F(SaturationTest, ABusyNodeGroupsItsMessages) {
  ScriptedCluster& cluster = get_cluster();
  saturate_cluster();
  cluster.get_disk(1).is_ingest_heavy = true;
  std::set<Time> send_times;
  cluster.get_network().observe_messages<pb::Append>(
      [&](const pb::Append& append) {
        if (append.has_readings()) send_times.insert(cluster.get_time());
      });
  for (int count = 0; count < 80; ++count) {
    submit_batch(1, {.readings = {{cluster.get_time(), 1}}});
    cluster.run_for(kMillisecond);
  }
  cluster.get_network().observe_messages<pb::Append>([](const pb::Append&) {});
  EXPECT_LE(send_times.size(), 80 / 6 + 1);
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  EXPECT_EQ(count_readings(0, 1), kMaxUndurableReadingCount + 81);
}

}  // namespace
}  // namespace twinwarp::scripted
