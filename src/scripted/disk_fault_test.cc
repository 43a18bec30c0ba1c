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

TEST_F(DiskSpaceTest, AColdStartReadsAVoterThatCannotWrite) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes({2});
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  cluster.stop_nodes({0, 1, 3, 4});
  cluster.get_disk(2).is_stalled = true;
  cluster.start_nodes(cluster.list_nodes());
  EXPECT_TRUE(wait_for_commit(0));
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

}  // namespace
}  // namespace twinwarp::scripted
