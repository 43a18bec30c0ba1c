#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class LatenessChangeTest : public ClusterFixture {
 protected:
  Duration measure_lag_with_lateness(Duration lateness) {
    set_lateness(lateness);
    get_cluster().run_for(3 * kSecond);
    const Time commit_point = read_commit_point(0).value();
    return get_cluster().get_time() - commit_point;
  }
};

TEST_F(LatenessChangeTest, ALowerValueEndsThePacingOfAnEarlierEpoch) {
  ScriptedCluster& cluster = start_cluster();
  set_lateness(10 * kMinute);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.run_for(10 * kSecond);
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(10 * kSecond);

  EXPECT_LT(measure_lag_with_lateness(kSecond), 2 * kSecond);
}

TEST_F(LatenessChangeTest, ALowerValueShortensTheWaitAfterFullDisks) {
  ScriptedCluster& cluster = start_cluster();
  set_lateness(10 * kMinute);
  for (const bool is_full : {true, false}) {
    for (const NodeIndex node : cluster.list_nodes()) {
      cluster.get_disk(node).is_full = is_full;
    }
    cluster.run_for(5 * kSecond);
  }

  EXPECT_LT(measure_lag_with_lateness(kSecond), 2 * kSecond);
}

}  // namespace
}  // namespace twinwarp::scripted
