// Tests of changes that follow each other without a pause.

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class ChangePacingTest : public ClusterFixture {
 protected:
  // Repeats `apply_change` for 12 s.
  void expect_current_commit_point(const std::function<void()>& apply_change) {
    ScriptedCluster& cluster = start_cluster();
    const Time end_time = cluster.get_time() + 12 * kSecond;
    int change_count = 0;
    Duration max_lag = 0;
    const auto record_lag = [&] {
      max_lag = std::max(
          max_lag, cluster.get_time() -
                       cluster.get_service(3).get_statistics().commit_point);
      return false;
    };
    for (; cluster.get_time() < end_time; ++change_count) {
      apply_change();
      record_lag();
    }
    EXPECT_FALSE(cluster.run_until(5 * kSecond, record_lag));
    EXPECT_LT(max_lag, 2 * kSecond);
    EXPECT_GT(change_count, 20);
  }
};

TEST_F(ChangePacingTest, CommitContinuesDuringChangesOfTheSettings) {
  expect_current_commit_point([this] { set_lateness(kSecond); });
}

TEST_F(ChangePacingTest, CommitCatchesUpBetweenChangesWithSlowRecoveries) {
  ClusterOptions options;
  options.settings.set_failure_timeout(5 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  const auto set_logs_stalled = [&](bool is_stalled) {
    for (const NodeIndex node : cluster.list_nodes())
      cluster.get_disk(node).is_log_stalled = is_stalled;
  };
  const Time end_time = cluster.get_time() + kMinute;
  int change_count = 0;
  Duration max_lag = 0;
  while (cluster.get_time() < end_time) {
    pb::SettingsChange change;
    change.set_lateness(kSecond);
    const auto future = start_future<pb::Settings>([&](const auto& done) {
      cluster.get_service(0).change_settings(change, done);
    });
    if (cluster.wait_for_result(future, 10 * kSecond).ok()) {
      ++change_count;
      set_logs_stalled(true);
      cluster.run_for(1500 * kMillisecond);
      set_logs_stalled(false);
    }
    max_lag = std::max(
        max_lag, cluster.get_time() -
                     cluster.get_service(0).get_statistics().commit_point);
  }
  EXPECT_LT(max_lag, 8 * kSecond);
  EXPECT_GT(change_count, 5);
}

TEST_F(ChangePacingTest, CommitContinuesDuringEdits) {
  std::uint64_t parent_id = 0;
  expect_current_commit_point([&] {
    const pb::Revision revision =
        create_revision(parent_id, std::to_string(parent_id));
    const auto result = start_future<pb::VersionSwitch>([&](const auto& done) {
      get_cluster().get_service(0).apply_revision(revision, done);
    });
    ASSERT_TRUE(get_cluster().wait_for_result(result).ok());
    parent_id = revision.id();
  });
}

}  // namespace
}  // namespace twinwarp::scripted
