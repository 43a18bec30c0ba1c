#include <fmt/format.h>

#include "scripted/cluster_fixture.h"
#include "table/table_keys.h"

namespace twinwarp::scripted {
namespace {

class VoterTableTest : public ClusterFixture {
 protected:
  // More than one window.
  static constexpr int kRowCount = 600;

  void SetUp() override {
    start_cluster({.node_count = 6, .has_voter_table = true});
  }

  absl::Status write_rows() {
    pb::TableRows rows;
    for (int index = 0; index < kRowCount; ++index)
      rows.add_rows()->set_key(fmt::format("{:03}", index));
    return wait_for_status([&](const StatusCallback& done) {
      get_cluster().get_machine(5).table->write_rows(rows, 2 * kSecond, done);
    });
  }
  absl::Status copy_rows(NodeIndex node) {
    return wait_for_status([&](const StatusCallback& done) {
      get_cluster().get_machine(node).table->copy_rows("", kTableEnd, done);
    });
  }
  absl::Status wait_for_status(
      const std::function<void(const StatusCallback&)>& call) {
    const auto future = start_future<bool>([&](const auto& done) {
      call([done](const absl::Status& status) {
        status.ok() ? done(true) : done(status);
      });
    });
    return get_cluster().wait_for_result(future, 20 * kSecond).status();
  }
  int count_rows(NodeIndex node) {
    TableStore& store = *get_cluster().get_machine(node).table_store;
    return store.read_window("", "300").rows_size() +
           store.read_window("300", kTableEnd).rows_size();
  }
};

TEST_F(VoterTableTest, WriteNeedsThreeVoters) {
  get_cluster().stop_nodes({0, 1, 2});
  EXPECT_TRUE(absl::IsUnavailable(write_rows()));
}

TEST_F(VoterTableTest, SlowVoterGetsOneCallForAllWritesDuringItsLast) {
  ScriptedCluster& cluster = get_cluster();
  constexpr NodeIndex kSlowVoter = 4;
  constexpr int kWriteCount = 20;
  cluster.get_network().cut_lane(5, kSlowVoter, Lane::kLive);
  std::vector<int> call_sizes;
  cluster.get_network().observe_messages<pb::TableRows>(
      [&](const pb::TableRows& rows) {
        call_sizes.push_back(rows.rows_size());
      });

  for (int index = 0; index < kWriteCount; ++index) {
    pb::TableRows rows;
    rows.add_rows()->set_key(fmt::format("{:03}", index));
    ASSERT_TRUE(wait_for_status([&](const StatusCallback& done) {
                  cluster.get_machine(5).table->write_rows(rows, kMinute, done);
                }).ok());
  }
  cluster.get_network().heal_links();

  ASSERT_TRUE(cluster.run_until(
      kSecond, [&] { return count_rows(kSlowVoter) == kWriteCount; }));
  EXPECT_EQ(call_sizes.size(), 4 * kWriteCount + 2);
}

TEST_F(VoterTableTest, ConcurrentCopiesShareTwoCallsToEachVoter) {
  ScriptedCluster& cluster = get_cluster();
  constexpr int kCopyCount = 50;
  int call_count = 0;
  cluster.get_network().observe_messages<pb::TableRead>(
      [&](const pb::TableRead& read) { call_count += read.end() == "b"; });
  int success_count = 0;

  for (int index = 0; index < kCopyCount; ++index) {
    cluster.get_machine(5).table->copy_rows(
        "a", "b",
        [&](const absl::Status& status) { success_count += status.ok(); });
  }

  ASSERT_TRUE(
      cluster.run_until(kSecond, [&] { return success_count == kCopyCount; }));
  EXPECT_EQ(call_count, 2 * 5);
}

TEST_F(VoterTableTest, RowsOfThreeVotersSurviveTheLossOfTwoOfThem) {
  ScriptedCluster& cluster = get_cluster();
  cluster.stop_nodes({3, 4});
  ASSERT_TRUE(wait_for_commit(5));
  ASSERT_TRUE(write_rows().ok());
  cluster.start_nodes({3, 4});
  cluster.run_for(10 * kSecond);
  EXPECT_EQ(count_rows(3), kRowCount);

  cluster.stop_nodes({0, 1});
  for (const NodeIndex node : {0, 1}) cluster.get_disk(node).image.clear();
  ASSERT_TRUE(wait_for_commit(5));
  ASSERT_TRUE(copy_rows(5).ok());
  EXPECT_EQ(count_rows(5), kRowCount);
  cluster.start_nodes({0, 1});
  EXPECT_TRUE(cluster.run_until(kMinute, [&] {
    return cluster.get_machine(0).table && count_rows(0) == kRowCount;
  }));
}

TEST_F(VoterTableTest, VoterThatFailsRightAfterAColdStartBlocksNoRead) {
  ScriptedCluster& cluster = get_cluster();
  ASSERT_TRUE(write_rows().ok());
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(cluster.run_until(kMinute, [&] {
    return cluster.get_machine(4).table &&
           cluster.get_service(4).get_statistics().is_ready;
  }));
  cluster.stop_nodes({4});
  cluster.run_for(10 * kSecond);
  ASSERT_TRUE(copy_rows(5).ok());
  EXPECT_EQ(count_rows(5), kRowCount);
}

}  // namespace
}  // namespace twinwarp::scripted
