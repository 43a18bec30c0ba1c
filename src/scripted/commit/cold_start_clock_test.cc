// Tests of a monotonic clock that jumps during a cold start.

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class ColdStartClockTest : public ClusterFixture {
 protected:
  // Returns whether commit reaches the current time while a source sends
  // watermarks for 30 s.
  bool send_watermarks_until_commit() {
    ScriptedCluster& cluster = get_cluster();
    const Time start_time = cluster.get_time();
    while (cluster.get_time() < start_time + 30 * kSecond) {
      write_batch(3, {.source = "gateway", .watermark = cluster.get_time()})
          .IgnoreError();
      cluster.run_for(100 * kMillisecond);
      if (cluster.get_service(3).get_statistics().commit_point >= start_time)
        return true;
    }
    return false;
  }

  // When only the coordinator knows the time after a power cut, nodes 1 and 2
  // stop, and its monotonic clock advances by `jump`. Wall-clocks are right.
  void restart_with_clock_jump(Duration jump) {
    ScriptedCluster& cluster = start_cluster();
    ASSERT_TRUE(send_watermarks_until_commit());
    cluster.stop_nodes(cluster.list_nodes());
    cluster.start_nodes(cluster.list_nodes());
    ASSERT_TRUE(cluster.run_until(10 * kSecond, [&] {
      return cluster.get_service(0).get_cluster_time().ok();
    }));
    ASSERT_FALSE(cluster.get_service(3).get_cluster_time().ok());
    cluster.stop_nodes({1, 2});
    cluster.get_machine(0).monotonic_clock_error = jump;
    // Recovery may wait for both declarations, so the first can time out.
    for (const NodeIndex node : {1, 2}) declare_lost(0, node).IgnoreError();
  }
};

TEST_F(ColdStartClockTest, CommitResumesAfterAShortJump) {
  restart_with_clock_jump(4 * kSecond);
  EXPECT_TRUE(send_watermarks_until_commit());
}

TEST_F(ColdStartClockTest, CommitResumesAfterALongJump) {
  restart_with_clock_jump(7 * kMinute);
  EXPECT_TRUE(send_watermarks_until_commit());
}

}  // namespace
}  // namespace twinwarp::scripted
