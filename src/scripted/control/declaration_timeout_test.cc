// Tests of a declaration of a lost node whose request times out.

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class DeclarationTimeoutTest : public ClusterFixture {
 protected:
  // Pauses node 4, so that each probe of it takes its whole timeout.
  ScriptedCluster& start_cluster_with_absent_node(Duration failure_timeout) {
    ClusterOptions options;
    options.settings.set_failure_timeout(failure_timeout);
    ScriptedCluster& cluster = start_cluster(options);
    cluster.get_machine(4).is_paused = true;
    cluster.run_for(30 * kSecond);
    return cluster;
  }

  // Declares node 4 lost through node 3, and returns at the response.
  void run_declaration(const std::function<void()>& inject_fault) {
    get_cluster().get_service(3).declare_lost(
        4, [this](const absl::Status& status) { result_ = status; });
    inject_fault();
    ASSERT_TRUE(get_cluster().run_until(
        3 * kSecond, [this] { return result_.has_value(); }));
  }

  void expect_no_effect() {
    EXPECT_TRUE(absl::IsUnavailable(result_.value_or(absl::OkStatus())));
    ASSERT_TRUE(wait_for_commit(0, 5 * kSecond));
    EXPECT_THAT(read_status(0).lost_nodes(), testing::IsEmpty());
    EXPECT_TRUE(declare_lost(3, 4).ok());
  }

 private:
  std::optional<absl::Status> result_;
};

TEST_F(DeclarationTimeoutTest, ADeclarationIsNotWrittenAfterItsTimeout) {
  ScriptedCluster& cluster = start_cluster_with_absent_node(5 * kSecond);
  run_declaration([&] {
    cluster.get_network().cut_links(3, {0, 1, 2});
    cluster.run_for(2400 * kMillisecond);
    cluster.get_network().heal_links();
  });
  expect_no_effect();
}

TEST_F(DeclarationTimeoutTest, ADeclarationIsNotWrittenWithoutAQuorum) {
  ScriptedCluster& cluster = start_cluster_with_absent_node(300 * kMillisecond);
  run_declaration([&] {
    // The probe of node 3 has ended, and that of the coordinator is running.
    cluster.run_for(450 * kMillisecond);
    for (const NodeIndex node : {1, 2})
      cluster.get_disk(node).is_stalled = true;
  });
  for (const NodeIndex node : {1, 2}) cluster.get_disk(node).is_stalled = false;
  expect_no_effect();
}

TEST_F(DeclarationTimeoutTest, ARepeatSucceedsIfTheCoordinatorIsSlow) {
  ScriptedCluster& cluster = start_cluster_with_absent_node(5 * kSecond);
  ASSERT_TRUE(declare_lost(3, 4).ok());
  cluster.get_network().delay_messages(0, 400);
  EXPECT_EQ(declare_lost(3, 4), absl::OkStatus());
}

}  // namespace
}  // namespace twinwarp::scripted
