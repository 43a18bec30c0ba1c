#include "history/segment_codec.h"
#include "scripted/cluster_fixture.h"
#include "storage/storage_key.h"

namespace twinwarp::scripted {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

using DiskSpaceTest = ClusterFixture;

TEST_F(DiskSpaceTest, RepairAndQueriesLeaveTheReserveFree) {
  ScriptedCluster& cluster = start_cluster();
  ASSERT_TRUE(write_reading(0, 0));
  cluster.run_for(2 * get_default_settings().segment_duration());
  // Node 3 replaces node 1 as a replica of LP 0.
  ScriptedDisk& disk = cluster.get_disk(3);
  const std::uint64_t free_bytes = std::exchange(disk.free_bytes, 300 << 20);
  cluster.stop_nodes({0, 1});
  ASSERT_TRUE(wait_for_commit(3, 5 * kSecond));
  for (const NodeIndex node : {2, 3, 4}) EXPECT_EQ(count_readings(node, 0), 1);
  const std::string key = encode_key(kSegmentPrefix, {0, 0});
  EXPECT_FALSE(disk.image.contains(key));
  const pb::ClusterStatus status = read_status(3);
  EXPECT_GT(status.missing_segment_count(), 0);
  EXPECT_THAT(status.warnings(),
              Contains(HasSubstr("node 3 has no disk space")));
  EXPECT_THAT(status.warnings(), Not(Contains(HasSubstr("intact copy"))));

  disk.free_bytes = free_bytes;
  cluster.run_for(2 * kSecond);
  EXPECT_TRUE(disk.image.contains(key));
  EXPECT_EQ(read_status(3).missing_segment_count(), 0);
}

TEST_F(DiskSpaceTest, ANodeWithoutSpaceForOneLpDelaysNoReleaseOfAnother) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  cluster.run_for(2 * get_default_settings().segment_duration());
  const pb::Configuration before = cluster.get_service(0).get_configuration();
  // Node 4 gains an LP, but has no space to copy it.
  for (const NodeIndex node : {2, 4})
    cluster.get_disk(node).free_bytes = 300 << 20;
  ASSERT_TRUE(set_drained(2, true).ok());
  cluster.run_for(5 * kSecond);
  ASSERT_GT(read_status(0).missing_segment_count(), 0);
  std::set<bool> outcomes;
  for (const LpIndex lp : list_replica_lps(before, 2)) {
    const std::string key = encode_key(kSegmentPrefix, {lp, 0});
    const bool is_complete = std::ranges::all_of(
        get_replicas(cluster.get_service(0).get_configuration(), lp),
        [&](NodeIndex node) {
          return cluster.get_disk(node).image.contains(key);
        });
    EXPECT_NE(cluster.get_disk(2).image.contains(key), is_complete)
        << "lp=" << lp;
    outcomes.insert(is_complete);
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(false, true));
}

TEST_F(DiskSpaceTest, AColdStartReadsAVoterThatCannotWrite) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes({2});
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  cluster.stop_nodes({0, 1, 3, 4});
  cluster.get_disk(2).is_stalled = true;
  cluster.start_nodes(cluster.list_nodes());
  EXPECT_TRUE(wait_for_commit(0));
}

TEST_F(DiskSpaceTest, APendingJoinPreventsNoRelief) {
  ScriptedCluster& cluster = start_cluster();
  cluster.get_disk(1).is_stalled = true;
  cluster.stop_nodes({4});
  cluster.run_for(200 * kMillisecond);
  cluster.start_nodes({4});
  EXPECT_TRUE(wait_for_commit(0));
}

TEST_F(DiskSpaceTest, ARelievedNodeWithAStalledDiskDelaysNoRevision) {
  for (const NodeIndex node : {4, 5}) {
    ScriptedCluster& cluster = start_cluster({.node_count = 6});
    cluster.get_disk(node).is_stalled = true;
    cluster.run_for(5 * kSecond);
    ASSERT_THAT(list_members(0, pb::Member::RELIEVED), Contains(node));
    const auto chosen = cluster.wait_for_result(
        start_future<pb::VersionSwitch>([&](Callback<pb::VersionSwitch> done) {
          cluster.get_service(0).apply_revision(create_revision(0, "edit"),
                                                std::move(done));
        }));
    ASSERT_TRUE(chosen.ok()) << chosen.status();
    EXPECT_TRUE(wait_for_commit(0, 2 * kSecond));
  }
}

TEST_F(DiskSpaceTest, AReserveNodeWithAStalledDiskDelaysNoRecovery) {
  ScriptedCluster& cluster = start_cluster();
  for (const NodeIndex node : {3, 4}) ASSERT_TRUE(set_drained(node, true).ok());
  cluster.run_for(5 * kSecond);
  cluster.get_disk(3).is_stalled = true;
  cluster.stop_nodes({2});
  const Time start_time = cluster.get_time();
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_LT(cluster.get_time() - start_time, 3 * kSecond);
}

TEST_F(DiskSpaceTest, ADrainedNodeWithAStalledDiskDelaysNoRevision) {
  // Node 0 coordinates, and node 4 is the only active voter.
  for (const NodeIndex stalled : {0, 1}) {
    ScriptedCluster& cluster = start_cluster({.node_count = 7});
    for (const NodeIndex node : {0, 1, 2, 3})
      ASSERT_TRUE(set_drained(node, true).ok());
    cluster.run_for(5 * kSecond);
    cluster.get_disk(stalled).is_stalled = true;
    const auto chosen = cluster.wait_for_result(
        start_future<pb::VersionSwitch>([&](Callback<pb::VersionSwitch> done) {
          cluster.get_service(5).apply_revision(create_revision(0, "edit"),
                                                std::move(done));
        }),
        6 * kSecond);
    ASSERT_TRUE(chosen.ok()) << "stalled=" << stalled << " " << chosen.status();
  }
}

TEST_F(DiskSpaceTest, EarlierStallsOfOtherDisksLeaveNoLogBlocked) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes({4});
  ASSERT_TRUE(set_drained(3, true).ok());
  cluster.run_for(5 * kSecond);
  for (const NodeIndex node : {0, 1, 2})
    cluster.get_disk(node).is_stalled = true;
  cluster.run_for(1500 * kMillisecond);
  for (const NodeIndex node : {0, 1}) cluster.get_disk(node).is_stalled = false;
  const Time start_time = cluster.get_time();
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  EXPECT_LT(cluster.get_time() - start_time, 4 * kSecond);
}

TEST_F(DiskSpaceTest, UnsyncedCopiesOfARelievedNodeDelayNoDrain) {
  ScriptedCluster& cluster = start_cluster({.node_count = 6});
  cluster.run_for(3 * get_default_settings().segment_duration());
  cluster.get_disk(3).is_stalled = true;
  // Node 3 replaces node 1 as a replica of LP 0, and copies its segments.
  ASSERT_TRUE(set_drained(1, true).ok());
  cluster.run_for(10 * kSecond);
  ASSERT_THAT(list_members(0, pb::Member::RELIEVED), Contains(3));
  EXPECT_EQ(read_status(0).missing_segment_count(), 0);
}

TEST_F(DiskSpaceTest, RepairedNodesAreNotEvictedInsteadOfTheCoordinator) {
  ScriptedCluster& cluster = start_cluster();
  for (const bool is_full : {true, false}) {
    for (const NodeIndex node : {3, 4})
      cluster.get_disk(node).is_full = is_full;
    cluster.run_for(is_full ? 2 * kSecond : 20 * kSecond);
  }
  cluster.get_network().cut_links(0, {3, 4});
  cluster.get_disk(2).is_full = true;
  cluster.run_for(10 * kSecond);
  EXPECT_TRUE(write_reading(1, 2));
}

using LostSegmentTest = ClusterFixture;

TEST_F(LostSegmentTest, StatusNamesTheWholeSpan) {
  ScriptedCluster& cluster = start_cluster();
  cluster.run_for(5 * get_default_settings().segment_duration());
  cluster.stop_nodes(cluster.list_nodes());
  for (const NodeIndex node : {0, 1, 2}) {
    DiskImage& image = cluster.get_disk(node).image;
    for (const std::uint64_t index : {1, 2})
      image.at(encode_key(kSegmentPrefix, {0, index})) = encode_segment_link(3);
    ASSERT_EQ(image.erase(encode_key(kSegmentPrefix, {0, 3})), 1);
  }
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(0, 5 * kSecond));
  EXPECT_THAT(read_status(0).warnings(),
              Contains(HasSubstr("segments 1 to 3 of LP 0")));
}

TEST_F(LostSegmentTest, ASourceWithAReadingInItLosesItsHold) {
  ScriptedCluster& cluster = start_cluster();
  cluster.run_for(3 * get_default_settings().segment_duration());
  for (const NodeIndex node : {0, 1, 2})
    cluster.get_disk(node).image.erase(encode_key(kSegmentPrefix, {0, 0}));
  const Time start_time = cluster.get_time();
  const IngestBatch batch{.source = "gateway",
                          .watermark = start_time,
                          .readings = {{kStartTime + kSecond, 0}}};
  while (cluster.get_time() <
         start_time + 2 * get_default_settings().max_hold()) {
    EXPECT_TRUE(absl::IsUnavailable(write_batch(3, batch).status()));
    cluster.run_for(100 * kMillisecond);
  }
  EXPECT_GT(read_commit_point(3).value(), cluster.get_time() - 2 * kSecond);
}

}  // namespace
}  // namespace twinwarp::scripted
