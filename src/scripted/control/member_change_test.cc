#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class MemberChangeTest : public ClusterFixture {
 protected:
  static constexpr int kTailSize = 40000;
  // Copying the tail takes 160 ms more, at 4 ms for each page.
  static constexpr Duration kMaxStall = 150 * kMillisecond;

  // LP 0 gets kTailSize readings that stay uncommitted for 30 s.
  ScriptedCluster& start_with_large_tail() {
    ScriptedCluster& cluster =
        start_cluster({.node_count = 6, .memory_budget_bytes = 8 << 20});
    Time time = cluster.get_time() + 30 * kSecond;
    for (int count = 0; count < kTailSize / 1000; ++count) {
      IngestBatch batch;
      while (batch.readings.size() < 1000)
        batch.readings.push_back({++time, 0});
      EXPECT_TRUE(write_batch(0, batch).ok());
    }
    return cluster;
  }

  // Returns the longest time within `duration` without a new commit point.
  Duration measure_stall(Duration duration) {
    Duration longest_stall = 0;
    for (const Time end = get_cluster().get_time() + duration;
         get_cluster().get_time() < end; get_cluster().run_for(kMillisecond)) {
      const Time time =
          get_cluster().get_service(0).get_statistics().commit_point;
      if (std::exchange(commit_time_, time) != time) {
        advance_time_ = get_cluster().get_time();
      }
      longest_stall =
          std::max(longest_stall, get_cluster().get_time() - advance_time_);
    }
    return longest_stall;
  }

  bool has_replica(NodeIndex node) {
    return is_replica(get_cluster().get_service(4).get_configuration(), 0,
                      node);
  }

 private:
  Time commit_time_ = 0;
  Time advance_time_ = 0;
};

TEST_F(MemberChangeTest, ADrainCopiesTheTailWhileCommitContinues) {
  ScriptedCluster& cluster = start_with_large_tail();
  ASSERT_TRUE(set_drained(1, true).ok());
  EXPECT_LT(measure_stall(3 * kSecond), kMaxStall);
  ASSERT_TRUE(has_replica(3));

  // Only the log of the new replica remains.
  cluster.stop_nodes(cluster.list_nodes());
  for (const NodeIndex node : {0, 2}) cluster.get_disk(node).image.clear();
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(3, 30 * kSecond));
  EXPECT_EQ(count_readings(3, 0), kTailSize);
}

TEST_F(MemberChangeTest, ANodeCopiesTheTailBeforeItRejoins) {
  ScriptedCluster& cluster = start_with_large_tail();
  cluster.stop_nodes({2});
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  cluster.start_nodes({2});
  EXPECT_LT(measure_stall(5 * kSecond), kMaxStall);
  EXPECT_TRUE(has_replica(2));
}

TEST_F(MemberChangeTest, TheRetryOfADrainDoesNotUndoALaterUndrain) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  const auto start_command = [&](bool is_drained) {
    return start_future<bool>([&](const Callback<bool>& done) {
      cluster.get_service(6).set_drained(
          1, is_drained,
          [done](const absl::Status& status) { done(status.ok()); });
    });
  };
  for (int delay_ms = 100; delay_ms < 2000; delay_ms += 300) {
    cluster.get_network().cut_links(6, {0, 1, 2, 3, 4});
    start_command(true);
    cluster.run_for(delay_ms * kMillisecond);
    Future<bool> undrain = start_command(false);
    cluster.run_for(500 * kMillisecond);
    cluster.get_network().heal_links();
    for (int attempt = 0; attempt < 4; ++attempt) {
      cluster.run_for(4 * kSecond);
      if (!undrain->value().value()) undrain = start_command(false);
    }
    EXPECT_EQ(cluster.get_service(0).get_configuration().members(1).state(),
              pb::Member::ACTIVE)
        << "delay_ms=" << delay_ms;
  }
}

TEST_F(MemberChangeTest, OverlappingDrainsDoNotAddUpTheirStalls) {
  ScriptedCluster& cluster = start_cluster({.node_count = 12});
  std::set<NodeIndex> pending_nodes;
  for (const bool is_drained : {true, false, true}) {
    for (NodeIndex node = 6; node < 12; ++node) {
      // Concurrent commands for one node have no order.
      while (!pending_nodes.insert(node).second)
        EXPECT_LT(measure_stall(100 * kMillisecond), kMaxStall);
      cluster.get_service(0).set_drained(
          node, is_drained, [&pending_nodes, node](const absl::Status& status) {
            EXPECT_TRUE(status.ok()) << status;
            pending_nodes.erase(node);
          });
      EXPECT_LT(measure_stall(100 * kMillisecond), kMaxStall);
      EXPECT_LT(cluster.get_time() -
                    cluster.get_service(0).get_statistics().commit_point,
                get_default_settings().lateness() + 2 * kMaxStall);
    }
  }
  EXPECT_LT(measure_stall(3 * kSecond), kMaxStall);
  EXPECT_EQ(list_members(0, pb::Member::DRAINED).size(), 6);
}

}  // namespace
}  // namespace twinwarp::scripted
