#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using testing::ElementsAre;

class LateArchiveTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 6, .has_late_archive = true});
  }

  Future<std::size_t> start_write(NodeIndex node) {
    return start_future<std::size_t>([&](const Callback<std::size_t>& done) {
      get_cluster().get_machine(node).late_archive->archive_readings(
          {kReading}, [done](std::size_t count, const auto&) { done(count); });
    });
  }
  // The other voters refuse the reading for lack of space.
  std::size_t archive_on_voters(const std::set<NodeIndex>& voters) {
    for (const NodeIndex node : get_cluster().list_nodes()) {
      if (!voters.contains(node))
        get_cluster().get_disk(node).free_bytes = 400 << 20;
    }
    const auto count = get_cluster().wait_for_result(start_write(5));
    for (const NodeIndex node : get_cluster().list_nodes()) {
      ScriptedDisk& disk = get_cluster().get_disk(node);
      disk.free_bytes = disk.total_bytes;
    }
    return count.value();
  }
  absl::StatusOr<std::vector<Reading>> read_archive(NodeIndex node) {
    const auto future = start_future<pb::LateWindow>([&](const auto& done) {
      get_cluster().get_machine(node).late_archive->read_window(
          create_late_read(0, kUnmergedRange.get_end()), done);
    });
    TWINWARP_ASSIGN_OR_RETURN(
        const pb::LateWindow window,
        get_cluster().wait_for_result(future, 10 * kSecond));
    if (window.pages().empty()) return std::vector<Reading>();
    return decode_late_block(window.pages(0));
  }
  bool has_copy(NodeIndex node) {
    return !get_cluster().get_disk(node).list_keys(kLateBlockPrefix).empty();
  }
  void erase_disks(const std::vector<NodeIndex>& nodes) {
    get_cluster().stop_nodes(nodes);
    for (const NodeIndex node : nodes)
      get_cluster().get_disk(node).image.clear();
  }

  inline static const Reading kReading = {kStartTime + 1};
};

TEST_F(LateArchiveTest, TwoCopiesAreNotReportedAsArchived) {
  EXPECT_EQ(archive_on_voters({3, 4}), 0);
}

TEST_F(LateArchiveTest, SmallWritesOfAllNodesShareBlocks) {
  ScriptedCluster& cluster = get_cluster();
  std::size_t archived_count = 0;
  for (Time offset = 1; offset <= 60; ++offset) {
    cluster.get_machine(offset % 6)
        .late_archive->archive_readings(
            {{kStartTime + offset}},
            [&](std::size_t count, const auto&) { archived_count += count; });
  }

  ASSERT_TRUE(cluster.run_until(kSecond, [&] { return archived_count == 60; }));

  EXPECT_LE(cluster.get_disk(0).list_keys(kLateBlockPrefix).size(), 2);
  EXPECT_EQ(read_archive(5).value().size(), 60);
}

TEST_F(LateArchiveTest, WriteSucceedsWhileTheDelegateIsPaused) {
  get_cluster().get_machine(4).is_paused = true;

  EXPECT_EQ(get_cluster().wait_for_result(start_write(5)).value(), 1);
}

TEST_F(LateArchiveTest, ReadingSurvivesTwoOfItsThreeVoters) {
  ASSERT_EQ(archive_on_voters({2, 3, 4}), 1);
  get_cluster().stop_nodes({2, 3});
  ASSERT_TRUE(wait_for_commit(5));
  EXPECT_THAT(read_archive(5).value(), ElementsAre(kReading));
  EXPECT_TRUE(get_cluster().run_until(
      kMinute, [&] { return has_copy(0) && has_copy(1); }));
}

TEST_F(LateArchiveTest, EmptyDisksDoNotCountInAReadBeforeTheirRepair) {
  ScriptedCluster& cluster = get_cluster();
  ASSERT_EQ(archive_on_voters({2, 3, 4}), 1);
  erase_disks({2, 3});
  // They have no space for the repair, and the last copy answers last.
  for (const NodeIndex node : {2, 3})
    cluster.get_disk(node).free_bytes = 400 << 20;
  cluster.get_network().delay_messages(4, 10);
  cluster.start_nodes({2, 3});
  ASSERT_TRUE(wait_for_commit(2, 5 * kSecond) && wait_for_commit(3));
  ASSERT_FALSE(has_copy(0) || has_copy(1) || has_copy(2) || has_copy(3));

  EXPECT_THAT(read_archive(5).value(), ElementsAre(kReading));
}

TEST_F(LateArchiveTest, ClusterIsRepairedOnlyOnceEmptyDisksHaveTheReading) {
  ScriptedCluster& cluster = get_cluster();
  ASSERT_EQ(archive_on_voters({2, 3, 4}), 1);
  cluster.stop_nodes({0, 1, 4, 5});
  erase_disks({2, 3});
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(2) && wait_for_commit(3));
  ASSERT_TRUE(cluster.run_until(
      kMinute, [&] { return read_status(0).missing_segment_count() == 0; }));
  EXPECT_TRUE(has_copy(2) && has_copy(3));
}

TEST_F(LateArchiveTest, ColdStartReadsWithoutTheVotersThatAreDeclaredLost) {
  ScriptedCluster& cluster = get_cluster();
  ASSERT_EQ(archive_on_voters({2, 3, 4}), 1);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes({0, 1, 2, 3, 5});
  cluster.run_for(5 * kSecond);
  ASSERT_TRUE(declare_lost(0, 4).ok());
  ASSERT_TRUE(wait_for_commit(5));
  EXPECT_THAT(read_archive(5).value(), ElementsAre(kReading));
}

TEST_F(LateArchiveTest, ColdStartReadsWithoutAVoterThatFailsDuringIt) {
  ScriptedCluster& cluster = get_cluster();
  ASSERT_EQ(archive_on_voters({2, 3, 4}), 1);
  ASSERT_TRUE(set_drained(4, true).ok());
  cluster.run_for(10 * kSecond);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes({0, 1, 2, 3, 4});
  cluster.run_for(10 * kSecond);
  cluster.stop_nodes({4});
  cluster.start_nodes({5});
  ASSERT_TRUE(wait_for_commit(5));
  const auto readings = read_archive(5);
  ASSERT_TRUE(readings.ok()) << readings.status();
  EXPECT_THAT(*readings, ElementsAre(kReading));
}

TEST_F(LateArchiveTest, RetentionErasesEveryCopy) {
  ClusterOptions options = {.node_count = 6, .has_late_archive = true};
  options.settings.set_retention_floor(kStartTime);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.get_machine(5).late_archive->archive_readings(
      {{kStartTime - 2 * kHour}}, [](auto, const auto&) {});
  ASSERT_TRUE(cluster.run_until(kSecond, [&] { return has_copy(0); }));
  cluster.run_for(45 * kSecond);
  for (const NodeIndex node : cluster.list_nodes())
    EXPECT_FALSE(has_copy(node));
}

}  // namespace
}  // namespace twinwarp::scripted
