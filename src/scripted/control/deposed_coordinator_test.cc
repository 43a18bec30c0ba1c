// Tests of a coordinator that resumes without knowing of its successor.

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class DeposedCoordinatorTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ScriptedCluster& cluster = start_cluster();
    cluster.get_machine(0).is_paused = true;
    cluster.get_network().cut_links(0, {1, 2, 3, 4});
    ASSERT_TRUE(wait_for_commit(2, kSecond));
    commit_point_ = read_commit_point(2).value();
    cluster.get_machine(0).is_paused = false;
  }

  // By the successor.
  Time commit_point_ = 0;
};

TEST_F(DeposedCoordinatorTest, ConfirmsNoStatus) {
  EXPECT_FALSE(read_status(0).confirmed());

  get_cluster().get_network().heal_links();
  ASSERT_TRUE(wait_for_commit(0));
  const pb::ClusterStatus status = read_status(0);
  EXPECT_TRUE(status.confirmed());
  EXPECT_GE(status.commit_point(), commit_point_);
}

TEST_F(DeposedCoordinatorTest, RefusesNoCommandByItsStaleCommitPoint) {
  pb::SettingsChange change;
  change.set_backup_time(commit_point_);
  const auto future = start_future<pb::Settings>([&](const auto& done) {
    get_cluster().get_service(0).change_settings(change, done);
  });
  EXPECT_EQ(get_cluster().wait_for_result(future).status().code(),
            absl::StatusCode::kUnavailable);
}

}  // namespace
}  // namespace twinwarp::scripted
