#include <set>
#include <vector>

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

  // Requests wait at each of `nodes` for 400 ms.
  void saturate_nodes(const std::vector<NodeIndex>& nodes) {
    ScriptedCluster& cluster = get_cluster();
    // Each log has all five nodes.
    set_quorum_stalled(1, true);
    for (const NodeIndex node : nodes) {
      Time time = cluster.get_time() + kSecond;
      const LpIndex lp = list_primary_lps(get_configuration(), node).front();
      for (const std::size_t size :
           {kMaxUndurableReadingCount, std::size_t{1}}) {
        IngestBatch batch;
        while (batch.readings.size() < size)
          batch.readings.push_back({++time, lp, kIgnoredSequence});
        submit_batch(node, batch);
      }
    }
    cluster.run_for(400 * kMillisecond);
    set_quorum_stalled(1, false);
    cluster.run_for(100 * kMillisecond);
  }
  void saturate_cluster() {
    saturate_nodes({0, 1, 4});
    ASSERT_TRUE(get_cluster().get_service(4).get_statistics().is_saturated);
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

TEST_F(SaturationTest, AMinorityOfSaturatedPrimariesChangesNoTimeout) {
  saturate_nodes({0, 1});
  EXPECT_FALSE(get_cluster().get_service(4).get_statistics().is_saturated);
  suspend_node(2, 450 * kMillisecond);
  EXPECT_NE(get_primary(get_configuration(), 2), 2);
  get_cluster().run_for(3 * kSecond);
  EXPECT_NE(get_primary(get_configuration(), 2), 2);
}

TEST_F(SaturationTest, ANoisyPrimaryMovesToTheReplicaThatIsNotSaturated) {
  for (int count = 0; count < 5; ++count) suspend_node(1, 90 * kMillisecond);
  saturate_nodes({1, 2});
  ASSERT_EQ(get_primary(get_configuration(), 1), 1);
  // Starts an epoch.
  set_lateness(kMillisecond);
  get_cluster().run_for(300 * kMillisecond);
  EXPECT_EQ(get_primary(get_configuration(), 1), 3);
}

TEST_F(SaturationTest, ASaturatedReplicaIsTheLaterSubstitute) {
  saturate_nodes({3});
  suspend_node(2, 450 * kMillisecond);
  EXPECT_EQ(get_primary(get_configuration(), 2), 4);
}

// `cluster wait` watches the status for 1.25 s.
TEST_F(SaturationTest, StatusShowsASilentMemberThatLeadsNoLp) {
  suspend_node(2, 450 * kMillisecond);
  saturate_cluster();
  ASSERT_THAT(list_primary_lps(get_configuration(), 2), testing::IsEmpty());
  ASSERT_TRUE(read_status(0).healthy());
  get_cluster().set_suspended(2, true);
  get_cluster().run_for(900 * kMillisecond);
  EXPECT_FALSE(read_status(0).healthy());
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
