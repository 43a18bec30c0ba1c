#include "scripted/source_fixture.h"
#include "storage/storage_key.h"

namespace twinwarp::scripted {
namespace {

class SettingsTest : public SourceFixture {
 protected:
  void change_settings(const pb::SettingsChange& change) {
    ASSERT_TRUE(get_cluster()
                    .wait_for_result(start_future<pb::Settings>(
                        [&](Callback<pb::Settings> done) {
                          get_cluster().get_service(2).change_settings(
                              change, std::move(done));
                        }))
                    .ok());
  }
  void record_backup(Time time, std::uint64_t directory_id = 0) {
    pb::SettingsChange change;
    change.set_quoted_backup_path("backup-" + std::to_string(directory_id));
    change.set_backup_directory_id(directory_id);
    change.set_backup_time(time);
    change_settings(change);
  }
  // Returns a commit point.
  Time start_with_retention() {
    ClusterOptions options;
    options.settings.set_segment_duration(kSecond);
    options.settings.set_retention(20 * kSecond);
    start_cluster(options).run_for(5 * kSecond);
    return read_commit_point(0).value();
  }
  void catch_up_with_nearly_full_disk(bool is_upgrade = false) {
    ScriptedCluster& cluster = get_cluster();
    cluster.stop_nodes(cluster.list_nodes());
    cluster.run_for(40 * kSecond);
    if (is_upgrade) cluster.upgrade_model();
    cluster.get_disk(3).free_bytes = cluster.get_disk(0).free_bytes / 20;
    cluster.start_nodes(cluster.list_nodes());
    ASSERT_TRUE(wait_for_commit(0));
    cluster.run_for(3 * kSecond);
  }
  absl::Status query_instant(Time time) {
    return get_cluster()
        .wait_for_result(
            start_future<HistoryResult>([&](Callback<HistoryResult> done) {
              get_cluster().get_service(4).query_history(
                  {.function = "readings", .from = time, .to = time},
                  std::move(done));
            }))
        .status();
  }
};

TEST_F(SettingsTest, AChangeReachesAnAbsentNodeAndSurvivesAPowerLoss) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes({0});
  ASSERT_TRUE(wait_for_commit(2));
  pb::SettingsChange change;
  change.set_lateness(100 * kMillisecond);
  change.set_failure_timeout(10 * kSecond);
  change_settings(change);
  cluster.stop_nodes({1, 2, 3, 4});
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(0, 5 * kSecond));
  EXPECT_GT(read_commit_point(0).value(),
            cluster.get_time() - 200 * kMillisecond);
  for (const NodeIndex node : cluster.list_nodes()) {
    EXPECT_EQ(
        cluster.get_service(node).get_genesis().settings().failure_timeout(),
        10 * kSecond);
  }
}

TEST_F(SettingsTest, AClusterWithALongFailureTimeoutStarts) {
  ClusterOptions options;
  options.settings.set_failure_timeout(30 * kSecond);
  start_cluster(options);
  expect_steady_progress(0);
}

TEST_F(SettingsTest, ALongerFailureTimeoutRevivesNoReportOfDegradation) {
  ScriptedCluster& cluster = start_cluster();
  cluster.get_disk(3).is_full = true;
  cluster.run_for(2 * kSecond);
  ASSERT_EQ(list_members(0, pb::Member::RELIEVED).size(), 1);
  cluster.get_disk(3).is_full = false;
  cluster.run_for(20 * kSecond);
  ASSERT_TRUE(list_members(0, pb::Member::RELIEVED).empty());

  pb::SettingsChange change;
  change.set_failure_timeout(2 * kMinute);
  change_settings(change);
  cluster.run_for(30 * kSecond);

  EXPECT_TRUE(list_members(0, pb::Member::RELIEVED).empty());
}

TEST_F(SettingsTest, OneSourceHasItsOwnMaxHold) {
  ScriptedCluster& cluster = start_cluster();
  pb::SettingsChange change;
  (*change.mutable_source_max_holds())["gateway"] = kMinute;
  change_settings(change);
  send_heartbeat();
  send_heartbeat("other");
  cluster.run_for(20 * kSecond);
  EXPECT_EQ(read_source_state(), "behind");
  EXPECT_EQ(read_source_state("other"), "expired");

  change.Clear();
  change.add_default_hold_sources("gateway");
  change_settings(change);
  cluster.run_for(12 * kSecond);
  EXPECT_EQ(read_source_state(), "expired");
}

TEST_F(SettingsTest, ALongerRetentionDoesNotClaimDeletedHistory) {
  ClusterOptions options;
  options.settings.set_segment_duration(kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  pb::SettingsChange change;
  change.set_retention(3 * kSecond);
  change_settings(change);
  cluster.run_for(20 * kSecond);
  const Time retained_time = read_commit_point(0).value() - 2 * kSecond;
  change.set_retention(0);
  change_settings(change);
  cluster.run_for(20 * kSecond);
  EXPECT_TRUE(query_instant(retained_time).ok());
  EXPECT_TRUE(absl::IsOutOfRange(query_instant(retained_time - 10 * kSecond)));
  EXPECT_TRUE(read_status(0).healthy());
}

TEST_F(SettingsTest, DowntimeDoesNotCountTowardRetention) {
  ClusterOptions options;
  options.settings.set_segment_duration(kSecond);
  options.settings.set_retention(20 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.run_for(30 * kSecond);
  const Time stop_time = read_commit_point(0).value();
  for (int outage_count = 0; outage_count < 2; ++outage_count) {
    cluster.stop_nodes(cluster.list_nodes());
    cluster.run_for(40 * kSecond);
    cluster.start_nodes(cluster.list_nodes());
    ASSERT_TRUE(wait_for_commit(0));
    cluster.run_for(3 * kSecond);
    EXPECT_TRUE(query_instant(stop_time - 3 * kSecond).ok());
    EXPECT_TRUE(absl::IsOutOfRange(query_instant(stop_time - 21 * kSecond)));
  }
  cluster.run_for(25 * kSecond);
  EXPECT_TRUE(absl::IsOutOfRange(
      query_instant(read_commit_point(0).value() - 21 * kSecond)));
}

TEST_F(SettingsTest, APauseOfAllNodesIsDowntime) {
  ClusterOptions options;
  options.settings.set_segment_duration(kSecond);
  options.settings.set_retention(20 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.run_for(5 * kSecond);
  const Time pause_time = read_commit_point(0).value();
  for (const NodeIndex node : cluster.list_nodes())
    cluster.get_machine(node).is_paused = true;
  cluster.run_for(40 * kSecond);
  for (const NodeIndex node : cluster.list_nodes())
    cluster.get_machine(node).is_paused = false;
  cluster.run_for(8 * kSecond);
  ASSERT_GT(read_commit_point(0).value(), pause_time + 40 * kSecond);
  EXPECT_TRUE(query_instant(pause_time).ok());
}

TEST_F(SettingsTest, OnlyAShorterRetentionDeletesTheHistoryOfADowntime) {
  ClusterOptions options;
  options.settings.set_segment_duration(kSecond);
  options.settings.set_retention(20 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  const Time stop_time = cluster.get_time();
  cluster.stop_nodes(cluster.list_nodes());
  cluster.run_for(40 * kSecond);
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(0));
  cluster.run_for(3 * kSecond);
  const auto query_with_retention = [&](Duration retention) {
    pb::SettingsChange change;
    change.set_retention(retention);
    change_settings(change);
    cluster.run_for(2 * kSecond);
    return query_instant(stop_time + kSecond);
  };
  EXPECT_TRUE(query_with_retention(30 * kSecond).ok());
  EXPECT_TRUE(absl::IsOutOfRange(query_with_retention(25 * kSecond)));
}

TEST_F(SettingsTest, ANearlyFullDiskMakesDowntimeCountWithoutABackup) {
  const Time stop_time = start_with_retention();
  catch_up_with_nearly_full_disk();
  EXPECT_TRUE(absl::IsOutOfRange(query_instant(stop_time + 15 * kSecond)));
  EXPECT_TRUE(query_instant(read_commit_point(0).value() - 19 * kSecond).ok());
}

TEST_F(SettingsTest, ANearlyFullDiskChangesNoSettingUntilHistoryCanExpire) {
  start_with_retention();
  ScriptedCluster& cluster = get_cluster();
  pb::SettingsChange change;
  change.set_retention(100 * kSecond);
  change_settings(change);
  cluster.run_for(kSecond);
  catch_up_with_nearly_full_disk();
  EXPECT_FALSE(
      cluster.get_service(0).get_genesis().settings().has_retention_floor());
}

TEST_F(SettingsTest, ANearlyFullDiskKeepsWhatTheLastBackupLacks) {
  const Time backup_time = start_with_retention();
  record_backup(backup_time);
  catch_up_with_nearly_full_disk();
  for (const Time time : {backup_time, backup_time + 10 * kSecond}) {
    record_backup(time);
    get_cluster().run_for(kSecond);
    EXPECT_TRUE(query_instant(time).ok());
    EXPECT_TRUE(absl::IsOutOfRange(query_instant(time - 1)));
  }
}

TEST_F(SettingsTest, ANearlyFullDiskKeepsWhatAnEarlierReleasesBackupMayLack) {
  const Time stop_time = start_with_retention();
  catch_up_with_nearly_full_disk(true);
  EXPECT_TRUE(query_instant(stop_time - 3 * kSecond).ok());
  record_backup(stop_time + 10 * kSecond);
  get_cluster().run_for(kSecond);
  EXPECT_TRUE(absl::IsOutOfRange(query_instant(stop_time + 9 * kSecond)));
}

TEST_F(SettingsTest, ANearlyFullDiskIgnoresAnUpgradeThatHasExpired) {
  start_with_retention();
  catch_up_with_nearly_full_disk(true);
  get_cluster().run_for(25 * kSecond);
  const Time stop_time = read_commit_point(0).value();
  catch_up_with_nearly_full_disk();
  EXPECT_TRUE(absl::IsOutOfRange(query_instant(stop_time + 15 * kSecond)));
}

TEST_F(SettingsTest, TheEndOfABackupStaysForOneRetentionAfterItsRun) {
  const Time backup_time = start_with_retention();
  get_cluster().run_for(15 * kSecond);
  record_backup(backup_time);
  get_cluster().run_for(19 * kSecond);
  EXPECT_TRUE(query_instant(backup_time).ok());
  get_cluster().run_for(2 * kSecond);
  EXPECT_TRUE(absl::IsOutOfRange(query_instant(backup_time + 14 * kSecond)));
}

TEST_F(SettingsTest, ANearlyFullDiskKeepsWhatAnyRecurringBackupLacks) {
  const Time backup_time = start_with_retention();
  record_backup(backup_time - kSecond);
  record_backup(backup_time, 1);
  catch_up_with_nearly_full_disk();
  const auto expect_floor = [&](Time time) {
    get_cluster().run_for(kSecond);
    EXPECT_TRUE(query_instant(time).ok());
    EXPECT_TRUE(absl::IsOutOfRange(query_instant(time - 1)));
  };
  record_backup(backup_time + 5 * kSecond, 2);
  record_backup(backup_time + 8 * kSecond);
  expect_floor(backup_time);
  record_backup(backup_time + 10 * kSecond, 1);
  expect_floor(backup_time + 5 * kSecond);
}

TEST_F(SettingsTest, StatusNamesTheBackupDirectoryThatFillsADisk) {
  const Time backup_time = start_with_retention();
  record_backup(backup_time, 1);
  catch_up_with_nearly_full_disk();
  record_backup(backup_time + 10 * kSecond, 2);
  get_cluster().get_disk(3).free_bytes = std::uint64_t{500} << 20;
  get_cluster().run_for(2 * kSecond);
  EXPECT_TRUE(query_instant(backup_time).ok());
  EXPECT_THAT(
      read_status(0).warnings(),
      ::testing::Contains(::testing::HasSubstr("directory backup-1 lacks")));
}

TEST_F(SettingsTest, MoreBackupDirectoriesThanEntriesAllStayProtected) {
  const Time backup_time = start_with_retention();
  record_backup(backup_time, 1);
  catch_up_with_nearly_full_disk();
  const Time second_time = backup_time + 5 * kSecond;
  for (std::uint64_t id = 2; id < 70; ++id) record_backup(second_time, id);
  get_cluster().run_for(kSecond);
  EXPECT_TRUE(query_instant(backup_time).ok());

  // Only directory 2 is not extended.
  for (std::uint64_t id = 1; id < 70; ++id) {
    if (id != 2) record_backup(second_time + 5 * kSecond, id);
  }
  get_cluster().run_for(kSecond);
  EXPECT_TRUE(query_instant(second_time).ok());
  EXPECT_TRUE(absl::IsOutOfRange(query_instant(second_time - 1)));
}

TEST_F(SettingsTest, TheEndOfEachRecurringBackupStaysUntilItIsAbandoned) {
  const Time backup_time = start_with_retention();
  get_cluster().run_for(15 * kSecond);
  record_backup(backup_time, 1);
  for (int run_index = 1; run_index <= 9; ++run_index) {
    get_cluster().run_for(5 * kSecond);
    record_backup(backup_time + run_index * (5 * kSecond), 2);
    ASSERT_TRUE(wait_for_commit(0));
    if (run_index == 3) {
      EXPECT_TRUE(query_instant(backup_time).ok());
    }
  }
  EXPECT_TRUE(absl::IsOutOfRange(query_instant(backup_time)));
}

// No repair copies them, so their damage would last.
TEST_F(SettingsTest, NoSegmentStaysBelowARetentionFloorThatNoLongerMoves) {
  ClusterOptions options;
  options.settings.set_segment_duration(kSecond);
  options.settings.set_retention(3 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.run_for(10 * kSecond);
  pb::SettingsChange change;
  change.set_retention(0);
  change_settings(change);
  cluster.run_for(2 * kSecond);
  const pb::Genesis& genesis = cluster.get_service(0).get_genesis();
  const SegmentId first =
      SegmentLayout(kSecond, options.node_count, {{kStartTime}})
          .find_segment(1, genesis.settings().retention_floor());
  EXPECT_EQ(cluster.get_disk(1)
                .image.lower_bound(encode_key(kSegmentPrefix, {1}))
                ->first,
            encode_key(kSegmentPrefix, {1, first.index}));
}

}  // namespace
}  // namespace twinwarp::scripted
