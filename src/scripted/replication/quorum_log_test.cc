#include "replication/replication.pb.h"
#include "scripted/cluster_fixture.h"
#include "storage/storage_key.h"

namespace twinwarp::scripted {
namespace {

// LP 5 has the replicas 5, 6 and 7 and the witnesses 8 and 9. None of them
// votes.
class QuorumLogTest : public ClusterFixture {
 protected:
  static constexpr LpIndex kLp = 5;

  ScriptedCluster& start_ten_nodes(std::size_t budget_bytes = 512 << 20) {
    return start_cluster(
        {.node_count = 10, .memory_budget_bytes = budget_bytes});
  }

  void set_logs_stalled(const std::vector<NodeIndex>& nodes, bool is_stalled) {
    for (const NodeIndex node : nodes)
      get_cluster().get_disk(node).is_log_stalled = is_stalled;
  }

  // The readings stay uncommitted for 20 s.
  void write_readings(int batch_count) {
    for (int count = 0; count < batch_count; ++count) {
      IngestBatch batch;
      Time time = get_cluster().get_time() + 20 * kSecond;
      while (batch.readings.size() < 1000)
        batch.readings.push_back({++time, kLp, 0, Value::from_number(count)});
      ASSERT_TRUE(write_batch(kLp, batch).ok());
    }
  }

  std::size_t count_tail_readings(NodeIndex node) {
    return get_cluster()
        .get_service(node)
        .get_statistics()
        .unsealed_reading_count;
  }

  std::vector<NodeIndex> list_segment_holders() {
    std::vector<NodeIndex> nodes = get_cluster().list_nodes();
    std::erase_if(nodes, [this](NodeIndex node) {
      return !get_cluster().get_disk(node).image.contains(
          encode_key(kSegmentPrefix, {kLp, 0}));
    });
    return nodes;
  }
};

TEST_F(QuorumLogTest, CommitContinuesWhileBothBackupsCannotSync) {
  ScriptedCluster& cluster = start_ten_nodes();
  set_logs_stalled({6, 7}, true);
  const Time time = cluster.get_time() + 200 * kMillisecond -
                    get_default_settings().lateness();
  cluster.run_for(300 * kMillisecond);
  EXPECT_GE(read_commit_point(0).value(), time);
}

TEST_F(QuorumLogTest, ALaggingMemberGetsFewRecordsAtATime) {
  ScriptedCluster& cluster = start_ten_nodes();
  set_logs_stalled({9}, true);
  write_readings(80);
  EXPECT_LT(count_tail_readings(9), 60'000);
  set_logs_stalled({9}, false);
  cluster.run_for(20 * kMillisecond);
  EXPECT_EQ(count_tail_readings(9), 80'000);
}

TEST_F(QuorumLogTest, ALargeHistoryBatchIsSentCompressed) {
  ScriptedCluster& cluster = start_ten_nodes();
  int compressed_count = 0;
  cluster.get_network().observe_messages<pb::Append>(
      [&](const pb::Append& append) {
        compressed_count += append.compressed_record().empty() ? 0 : 1;
      });
  IngestBatch batch;
  Time time = cluster.get_time();
  while (batch.readings.size() < 1000) batch.readings.push_back({++time, kLp});
  ASSERT_TRUE(write_batch(kLp, batch).ok());
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  EXPECT_EQ(compressed_count, 4);
  cluster.stop_nodes({5});
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  EXPECT_EQ(list_readings(0, kLp), batch.readings);
}

TEST_F(QuorumLogTest, OneWitnessRestoresWhatThePrimaryAndTheOtherHaveLost) {
  ScriptedCluster& cluster = start_ten_nodes();
  set_logs_stalled({6, 7}, true);
  ASSERT_TRUE(write_reading(0, kLp, 10 * kSecond));
  cluster.stop_nodes(cluster.list_nodes());
  set_logs_stalled({6, 7}, false);
  for (const NodeIndex node : {5, 8}) cluster.get_disk(node).image.clear();
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(0, 10 * kSecond));
  EXPECT_EQ(count_readings(0, kLp), 1);
}

TEST_F(QuorumLogTest, TwoLaggingMembersAreNoQuorumForARecovery) {
  ScriptedCluster& cluster = start_ten_nodes();
  for (const NodeIndex node : {6, 7})
    cluster.get_network().cut_lane(kLp, node, Lane::kLive);
  ASSERT_TRUE(write_reading(kLp, kLp, 10 * kSecond));
  cluster.stop_nodes({5, 8});
  cluster.get_network().delay_messages(9, 20);
  cluster.get_network().heal_links();
  ASSERT_TRUE(wait_for_commit(0, 10 * kSecond));
  EXPECT_EQ(count_readings(0, kLp), 1);
}

TEST_F(QuorumLogTest, ARecordThatRecoveryDoesNotAdoptLeavesEveryMember) {
  ScriptedCluster& cluster = start_ten_nodes();
  for (const NodeIndex node : {6, 7, 8, 9})
    cluster.get_network().cut_lane(kLp, node, Lane::kLive);
  submit_batch(kLp, {.readings = {{cluster.get_time() + 20 * kSecond, kLp}}});
  cluster.run_for(20 * kMillisecond);
  cluster.stop_nodes({kLp});
  cluster.get_network().heal_links();
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  cluster.start_nodes({kLp});
  ASSERT_EQ(count_tail_readings(kLp), 1);

  cluster.run_for(10 * kSecond);

  for (const NodeIndex node : cluster.list_nodes())
    EXPECT_EQ(count_tail_readings(node), 0) << "node=" << node;
}

TEST_F(QuorumLogTest, ABrokenConnectionIsRepairedByRetransmission) {
  ScriptedCluster& cluster = start_ten_nodes();
  const std::uint64_t epoch = read_status(0).configuration().epoch();
  cluster.get_network().cut_lane(kLp, 9, Lane::kLive);
  write_readings(2);
  cluster.get_service(kLp).get_messenger().reset_link(9);
  cluster.get_network().heal_links();
  cluster.run_for(50 * kMillisecond);
  EXPECT_EQ(count_tail_readings(9), 2000);
  EXPECT_EQ(read_status(0).configuration().epoch(), epoch);
}

TEST_F(QuorumLogTest, AMemberCatchesUpWhileASwitchIsPending) {
  ScriptedCluster& cluster = start_ten_nodes();
  ASSERT_TRUE(write_reading(0, 0, 10 * kSecond));
  const auto chosen = start_future<pb::VersionSwitch>([&](const auto& done) {
    cluster.get_service(0).apply_revision(create_revision(0, "edit"), done);
  });
  ASSERT_TRUE(cluster.wait_for_result(chosen).ok());
  cluster.run_for(200 * kMillisecond);
  cluster.get_network().cut_lane(kLp, 9, Lane::kLive);
  ASSERT_TRUE(write_reading(kLp, kLp));
  cluster.get_service(kLp).get_messenger().reset_link(9);
  cluster.get_network().heal_links();
  cluster.run_for(50 * kMillisecond);
  EXPECT_EQ(count_tail_readings(9), 1);
}

TEST_F(QuorumLogTest, AMemberBehindTheRetainedRecordsCopiesTheTail) {
  ScriptedCluster& cluster = start_ten_nodes(8 << 20);
  const std::uint64_t epoch = read_status(0).configuration().epoch();
  cluster.get_network().cut_links(9, cluster.list_nodes());
  write_readings(20);
  ASSERT_EQ(count_tail_readings(9), 0);
  cluster.get_network().heal_links();
  cluster.run_for(kSecond);
  write_readings(1);
  cluster.run_for(10 * kMillisecond);
  EXPECT_EQ(count_tail_readings(9), 21'000);
  EXPECT_EQ(read_status(0).configuration().epoch(), epoch);
}

TEST_F(QuorumLogTest, AReturningNodeCopiesOnlyWhatItHasMissed) {
  ScriptedCluster& cluster = start_ten_nodes();
  const auto count_log_bytes = [&cluster] {
    std::size_t bytes = 0;
    for (const auto& [key, value] : cluster.get_disk(7).image)
      bytes += key.starts_with(kLogPrefix) ? value.size() : 0;
    return bytes;
  };
  write_readings(40);
  cluster.stop_nodes({7});
  const std::size_t initial_bytes = count_log_bytes();
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  write_readings(1);

  cluster.start_nodes({7});
  ASSERT_TRUE(cluster.run_until(
      10 * kSecond, [&] { return count_tail_readings(7) == 41'000; }));

  cluster.run_for(100 * kMillisecond);
  EXPECT_LT(count_log_bytes(), initial_bytes * 5 / 4);
}

TEST_F(QuorumLogTest, ALaggingBackupAnswersNoReadFromTentativeHistory) {
  ScriptedCluster& cluster = start_ten_nodes();
  const Time time = read_commit_point(0).value() + 100 * kMillisecond;
  cluster.get_network().cut_lane(kLp, 6, Lane::kLive);
  ASSERT_EQ(
      write_batch(kLp, {.readings = {{time, kLp}}}).value().admissions.at(0),
      Admission::kAccepted);
  cluster.run_for(150 * kMillisecond);
  ASSERT_GE(read_commit_point(0).value(), time);
  ASSERT_EQ(count_tail_readings(6), 0);

  // Node 6 is asked after the primary.
  const auto future =
      start_future<HistoryResult>([&](Callback<HistoryResult> done) {
        cluster.stop_nodes({kLp});
        cluster.get_service(0).query_history({.function = "readings",
                                              .from = kStartTime,
                                              .to = time,
                                              .lps = {kLp}},
                                             std::move(done));
      });

  EXPECT_EQ(
      decode_records<Reading>(cluster.wait_for_result(future).value().at(0))
          .size(),
      1);
}

TEST_F(QuorumLogTest, WitnessesStoreNoSegmentThatTheReplicasHave) {
  ScriptedCluster& cluster = start_ten_nodes();
  ASSERT_TRUE(write_reading(0, kLp));
  EXPECT_FALSE(cluster.run_until(
      40 * kSecond, [&] { return list_segment_holders().size() > 3; }));
  EXPECT_THAT(list_segment_holders(), testing::ElementsAre(5, 6, 7));
  EXPECT_EQ(count_tail_readings(8), 0);
}

}  // namespace
}  // namespace twinwarp::scripted
