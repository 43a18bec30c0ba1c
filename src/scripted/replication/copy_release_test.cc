#include <random>

#include "replication/replication.pb.h"
#include "scripted/cluster_fixture.h"
#include "storage/storage_key.h"

namespace twinwarp::scripted {
namespace {

// Committed history whose only copy is in an unsealed tail.
class CopyReleaseTest : public ClusterFixture {
 protected:
  // Returns when the end of the segment is committed, which the replicas 1 and
  // 2 do not know yet.
  ScriptedCluster& persist_first_segment() {
    ScriptedCluster& cluster = start_cluster({.node_count = 6});
    EXPECT_TRUE(write_reading(0, 0));
    // The root of the tree learns of a commit one step before the others.
    EXPECT_TRUE(cluster.run_until(kMinute, [&] {
      return cluster.get_service(0).get_statistics().commit_point >=
             kStartTime + get_default_settings().segment_duration();
    }));
    // The witnesses seal it too, but no node can read it except from node 2.
    for (const NodeIndex node : {0, 1, 3, 4})
      cluster.get_disk(node).hides_segments = true;
    return cluster;
  }

  void wait_until_replaced(NodeIndex node) {
    ASSERT_TRUE(get_cluster().run_until(10 * kSecond, [&] {
      return !is_replica(get_cluster().get_service(3).get_configuration(), 0,
                         node);
    }));
    get_cluster().run_for(kSecond);
  }

  void erase_disks(const std::vector<NodeIndex>& nodes) {
    for (const NodeIndex node : nodes) get_cluster().get_disk(node) = {};
    for (const NodeIndex node : {3, 4}) {
      ScriptedDisk& disk = get_cluster().get_disk(node);
      disk.image.erase(encode_key(kSegmentPrefix, {0, 0}));
      disk.hides_segments = false;
    }
    ASSERT_EQ(count_sealed_copies(), 0);
  }

  int count_sealed_copies() {
    int count = 0;
    for (const NodeIndex node : get_cluster().list_nodes()) {
      count += static_cast<int>(get_cluster().get_disk(node).image.count(
          encode_key(kSegmentPrefix, {0, 0})));
    }
    return count;
  }

  void expect_repaired_segment() {
    get_cluster().run_for(30 * kSecond);
    ASSERT_EQ(count_sealed_copies(), 3);
    EXPECT_EQ(count_readings(3, 0), 1);
  }
};

TEST_F(CopyReleaseTest, AnEvictedReplicaSealsItsTailBeforeItIsReplaced) {
  ScriptedCluster& cluster = persist_first_segment();
  cluster.get_network().cut_links(2, cluster.list_nodes());
  wait_until_replaced(2);
  cluster.stop_nodes({0, 1});
  erase_disks({0, 1});
  cluster.get_network().heal_links();
  cluster.start_nodes({0, 1});
  expect_repaired_segment();
}

TEST_F(CopyReleaseTest, AnEvictedReplicaSealsItsTailWhenItRejoins) {
  ScriptedCluster& cluster = persist_first_segment();
  cluster.stop_nodes({2});
  wait_until_replaced(2);
  cluster.start_nodes({2});
  cluster.run_for(10 * kSecond);
  cluster.stop_nodes({0, 1});
  expect_steady_progress(3);
  EXPECT_EQ(count_readings(3, 0), 2);
}

TEST_F(CopyReleaseTest, AFormerReplicaSealsItsTailBeforeItIsDropped) {
  ScriptedCluster& cluster = persist_first_segment();
  cluster.stop_nodes({2});
  wait_until_replaced(2);
  ASSERT_TRUE(set_drained(2, true).ok());
  cluster.stop_nodes({0, 1});
  erase_disks({0, 1});
  cluster.start_nodes({0, 1, 2});
  expect_repaired_segment();
}

TEST_F(CopyReleaseTest, AStaggeredPowerCutAndAnEmptyDiskLoseNoSegment) {
  ScriptedCluster& cluster = persist_first_segment();
  cluster.stop_nodes({1, 2});
  wait_until_replaced(2);
  cluster.stop_nodes({0, 3, 4, 5});
  erase_disks({0});
  cluster.get_disk(1).hides_segments = false;
  cluster.start_nodes(cluster.list_nodes());
  expect_repaired_segment();
}

TEST_F(CopyReleaseTest, ALargeSegmentIsCopiedInPages) {
  constexpr std::size_t kBudgetBytes = 1 << 20;
  ScriptedCluster& cluster =
      start_cluster({.memory_budget_bytes = kBudgetBytes});
  std::mt19937_64 random(1);
  for (int count = 0; count < 60; ++count) {
    IngestBatch batch;
    for (std::uint32_t sequence = 0; sequence < 1000; ++sequence) {
      batch.readings.push_back(
          {cluster.get_time(), 0, sequence,
           Value::from_number(static_cast<double>(random()))});
    }
    ASSERT_TRUE(write_batch(0, batch).ok());
    cluster.run_for(200 * kMillisecond);
  }
  ASSERT_TRUE(wait_for_commit(0, 30 * kSecond));
  const std::string key = encode_key(kSegmentPrefix, {0, 0});
  const std::string expected = cluster.get_disk(1).image.at(key);
  ASSERT_GT(expected.size(), kBudgetBytes / 4);

  cluster.stop_nodes({1});
  cluster.get_disk(1).image.clear();
  cluster.start_nodes({1});
  cluster.run_for(20 * kSecond);

  EXPECT_TRUE(cluster.get_disk(1).image.at(key) == expected);
  EXPECT_LT(cluster.get_network().get_peak_queued_bytes(), kBudgetBytes / 4);
}

TEST_F(CopyReleaseTest, ARequestLoadsMoreLargeSegmentsThanFitAtOnce) {
  constexpr SegmentIndex kSegmentCount = 5;
  ScriptedCluster& cluster = start_cluster({.memory_budget_bytes = 1 << 20});
  std::mt19937_64 random(1);
  IngestBatch repetition;
  for (SegmentIndex index = 0; index < kSegmentCount; ++index) {
    IngestBatch batch;
    for (std::uint32_t sequence = 0; sequence < 1000; ++sequence) {
      batch.readings.push_back(
          {cluster.get_time(), 0, sequence,
           Value::from_number(static_cast<double>(random()))});
    }
    ASSERT_TRUE(write_batch(0, batch).ok());
    repetition.readings.push_back(batch.readings.back());
    ASSERT_TRUE(wait_for_commit(0, 30 * kSecond));
  }
  for (SegmentIndex index = 0; index < kSegmentCount; ++index) {
    ASSERT_EQ(
        cluster.get_disk(0).image.erase(encode_key(kSegmentPrefix, {0, index})),
        1);
  }

  EXPECT_THAT(write_batch(0, repetition).value().admissions,
              testing::Each(Admission::kDuplicate));
}

TEST_F(CopyReleaseTest, RepairReachesTheLastCopyAcrossCutLinks) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  ASSERT_TRUE(write_reading(0, 5));
  ASSERT_TRUE(wait_for_commit(0, 35 * kSecond));
  cluster.stop_nodes(cluster.list_nodes());
  for (const NodeIndex node : {5, 6}) cluster.get_disk(node).image.clear();
  cluster.get_network().cut_links(7, {5, 6});
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(kMinute);
  EXPECT_EQ(read_status(3).missing_segment_count(), 0);
}

TEST_F(CopyReleaseTest, RepairReachesTheLastCopyOnAnEvictedNode) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  ASSERT_TRUE(write_reading(0, 5));
  ASSERT_TRUE(wait_for_commit(0, 35 * kSecond));
  // The other replicas of LP 5.
  const std::string key = encode_key(kSegmentPrefix, {5, 0});
  for (const NodeIndex node : {5, 6})
    ASSERT_EQ(cluster.get_disk(node).image.erase(key), 1);
  // Each eviction doubles the quarantine, in which node 7 already answers.
  const auto is_member = [&] {
    return is_participant(cluster.get_service(0).get_configuration(), 7);
  };
  cluster.get_disk(7).hides_segments = true;
  for (int count = 0; count < 5; ++count) {
    ASSERT_TRUE(cluster.run_until(10 * kSecond, is_member));
    cluster.set_suspended(7, true);
    ASSERT_TRUE(cluster.run_until(10 * kSecond, std::not_fn(is_member)));
    cluster.set_suspended(7, false);
  }
  // It answers the requests from before its eviction.
  cluster.run_for(kSecond);
  cluster.get_disk(7).hides_segments = false;
  // Node 0 has replaced node 7 as a replica.
  ASSERT_FALSE(cluster.get_disk(0).image.contains(key));
  EXPECT_TRUE(cluster.run_until(
      3 * kSecond, [&] { return cluster.get_disk(0).image.contains(key); }));
  EXPECT_FALSE(is_member());
}

TEST_F(CopyReleaseTest, AnOldRegisterDoesNotTruncateACurrentReplica) {
  ScriptedCluster& cluster = start_cluster({.node_count = 6});
  const std::vector<NodeIndex> voters = {0, 1, 2, 3, 4};
  std::map<NodeIndex, DiskImage> images;
  for (const NodeIndex node : voters)
    images[node] = cluster.get_disk(node).image;
  ASSERT_TRUE(write_reading(0, 3));
  ASSERT_TRUE(wait_for_commit(5));
  cluster.stop_nodes(voters);
  for (const NodeIndex node : voters)
    cluster.get_disk(node).image = images[node];
  cluster.start_nodes(voters);
  cluster.run_for(5 * kSecond);
  EXPECT_THAT(read_status(5).holding_commit(),
              ::testing::HasSubstr("was told"));

  cluster.stop_nodes(voters);
  pb::FenceRequest request;
  request.add_lps(3);
  request.mutable_target()->set_epoch(1000);
  request.mutable_target()->mutable_previous()->set_time(
      cluster.get_service(5).get_statistics().commit_point);
  request.mutable_target()->mutable_previous()->mutable_batch_counts()->Resize(
      6, 0);
  EXPECT_TRUE(
      cluster
          .wait_for_result(
              cluster.start_stub(0).call_node<pb::FenceReply>(5, request))
          .value()
          .tails(0)
          .has_history());
}

TEST_F(CopyReleaseTest, AVoidedCommitBatchIsNotSealed) {
  ScriptedCluster& cluster = start_cluster();
  const Time end_time = kStartTime + get_default_settings().segment_duration();
  const auto set_watermark = [&](Time time) {
    return submit_batch(0, {.source = "gateway", .watermark = time});
  };
  cluster.run_for(end_time - cluster.get_time());
  ASSERT_TRUE(cluster.wait_for_result(set_watermark(end_time - 2)).ok());
  cluster.run_for(1500 * kMillisecond);
  // Node 2 has a batch past `end_time` that is never committed, because the
  // commit point waits for a reading that is not durable.
  for (const NodeIndex node : {1, 3, 4})
    cluster.get_disk(node).is_log_stalled = true;
  submit_batch(1, {.readings = {{end_time - 1, 1}}});
  set_watermark(end_time + kMillisecond);
  cluster.run_for(100 * kMillisecond);
  cluster.stop_nodes({0, 2});
  for (const NodeIndex node : {1, 3, 4})
    cluster.get_disk(node).is_log_stalled = false;
  // While segments are missing, the end of that epoch keeps its batch counts,
  // so only its time tells node 2 that the batch is void.
  const auto set_segments_hidden = [&](bool is_hidden) {
    for (const NodeIndex node : {1, 3, 4})
      cluster.get_disk(node).hides_segments = is_hidden;
  };
  set_segments_hidden(true);
  cluster.run_for(3 * kSecond);
  const auto result = write_batch(3, {.readings = {{end_time - 1, 0}}});
  ASSERT_EQ(result.value().admissions.at(0), Admission::kAccepted);
  ASSERT_TRUE(wait_for_commit(3));

  // Node 2 returns after a later epoch has ended past `end_time`.
  cluster.start_nodes({0});
  ASSERT_TRUE(cluster.run_until(30 * kSecond, [&] {
    const auto& ends = cluster.get_service(3).get_configuration().epoch_ends();
    return ends.rbegin()->time() > end_time && ends[0].time() < end_time &&
           !ends[0].batch_counts().empty();
  }));
  const std::string key = encode_key(kSegmentPrefix, {0, 0});
  const std::string expected = cluster.get_disk(1).image.at(key);
  cluster.start_nodes({2});
  cluster.run_for(30 * kSecond);
  set_segments_hidden(false);
  cluster.run_for(30 * kSecond);
  EXPECT_EQ(cluster.get_disk(2).image.at(key), expected);
}

}  // namespace
}  // namespace twinwarp::scripted
