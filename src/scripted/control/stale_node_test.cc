#include "cluster/revision.pb.h"
#include "commit/update_batch.h"
#include "consensus/register.pb.h"
#include "history/codec.h"
#include "ingest/ingest.pb.h"
#include "scripted/source_fixture.h"

namespace twinwarp::scripted {
namespace {

constexpr NodeIndex kStaleNode = 6;

class StaleNodeTest : public SourceFixture {
 protected:
  // Returns once kStaleNode has a fence for `command`, and has sent both into a
  // link that is cut. The client then abandons the request.
  void delay_command(
      const std::function<void(TwinService&, RequestCheck)>& command) {
    ScriptedCluster& cluster = get_cluster();
    command(cluster.get_service(kStaleNode), [this] {
      if (std::exchange(is_abandoned_, true))
        return absl::UnavailableError("abandoned");
      get_cluster().get_network().cut_lane(kStaleNode, 0, Lane::kLive);
      return absl::OkStatus();
    });
    ASSERT_TRUE(cluster.run_until(kSecond, [this] { return is_abandoned_; }));
  }
  void deliver_command() {
    get_cluster().get_network().heal_links();
    get_cluster().run_for(2 * kSecond);
  }

  Stub& replace_with_stub() {
    get_cluster().stop_nodes({kStaleNode});
    EXPECT_TRUE(wait_for_commit(0));
    return get_cluster().start_stub(kStaleNode);
  }

  void set_retention(Duration retention) {
    pb::SettingsChange change;
    change.set_retention(retention);
    ASSERT_TRUE(run_command([&](const StatusCallback& done) {
                  get_cluster().get_service(0).change_settings(
                      change, [done](const auto& settings) {
                        done(settings.status());
                      });
                }).ok());
  }

  Time issue_input_time(NodeIndex node) {
    return get_cluster()
        .wait_for_result(start_future<Time>([&](Callback<Time> done) {
          get_cluster().get_service(node).issue_input_time(std::move(done));
        }))
        .value();
  }

 private:
  bool is_abandoned_ = false;
};

TEST_F(StaleNodeTest, ADelayedCloseDoesNotEndALaterHold) {
  start_cluster({.node_count = 7});
  send_heartbeat();
  delay_command([](TwinService& service, RequestCheck check) {
    service.close_source(
        "gateway", [](const auto&) {}, std::move(check));
  });
  get_cluster().get_service(2).close_source("gateway", [](const auto&) {});
  get_cluster().run_for(50 * kMillisecond);
  send_heartbeat();
  ASSERT_EQ(read_source_state(), "current");
  deliver_command();
  EXPECT_NE(read_source_state(), "");
}

TEST_F(StaleNodeTest, ADelayedDrainDoesNotUndoALaterUndrain) {
  start_cluster({.node_count = 7});
  delay_command([](TwinService& service, RequestCheck check) {
    service.set_drained(
        5, true, [](const auto&) {}, std::move(check));
  });
  ASSERT_TRUE(set_drained(5, false).ok());
  deliver_command();
  EXPECT_EQ(read_status(0).drained_nodes_size(), 0);
}

TEST_F(StaleNodeTest, ADelayedSettingsChangeDoesNotUndoALaterOne) {
  start_cluster({.node_count = 7});
  delay_command([](TwinService& service, RequestCheck check) {
    pb::SettingsChange change;
    change.set_retention(kSecond);
    service.change_settings(
        change, [](const auto&) {}, std::move(check));
  });
  set_retention(kHour);
  deliver_command();
  EXPECT_EQ(read_status(0).settings().retention(), kHour);
}

TEST_F(StaleNodeTest, AnEditWithTheFenceOfAnEarlierEpochIsRefused) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  Stub& stub = replace_with_stub();
  pb::SwitchRequest request;
  request.set_revision_id(1);
  *request.mutable_fence() =
      cluster
          .wait_for_result(
              stub.call_node<pb::CommandFence>(0, pb::CommandFenceRequest()))
          .value();
  set_retention(kHour);
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_TRUE(absl::IsAborted(
      cluster.wait_for_result(stub.call_node<pb::SwitchReply>(0, request))
          .status()));
}

TEST_F(StaleNodeTest, ADeclarationWithTheFenceOfAnEarlierEpochIsRefused) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  cluster.stop_nodes({5});
  Stub& stub = replace_with_stub();
  pb::DeclarationDraftRequest request;
  request.set_node(5);
  const auto draft = cluster.wait_for_result(
      stub.call_node<pb::DeclareLostRequest>(0, request));
  set_retention(kHour);
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_TRUE(absl::IsAborted(
      cluster.wait_for_result(stub.call_node<pb::LostNode>(0, draft.value()))
          .status()));
  EXPECT_THAT(read_status(0).lost_nodes(), testing::IsEmpty());
}

TEST_F(StaleNodeTest, AChangeThatArrivesInALaterEpochIsRefused) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  const Reading change{cluster.get_time() + 10 * kSecond, 0};
  Stub& stub = replace_with_stub();
  pb::AdmitRequest request;
  append_reading(change, *request.mutable_readings());
  request.set_epoch(cluster.get_service(0).get_configuration().epoch());
  set_retention(kHour);
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_FALSE(
      cluster.wait_for_result(stub.call_node<pb::AdmitReply>(0, request)).ok());
  ASSERT_TRUE(wait_for_commit(0, 10 * kSecond));
  EXPECT_EQ(count_readings(0, 0), 0);
}

TEST_F(StaleNodeTest, AnAbandonedChangeIsNotRepeatedInALaterEpoch) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  delay_command([&](TwinService& service, RequestCheck check) {
    service.submit_readings(
        {.readings = {{cluster.get_time() + 10 * kSecond, 0}},
         .check_awaited = std::move(check)},
        [](const auto&) {});
  });
  cluster.stop_nodes({0});
  ASSERT_TRUE(wait_for_commit(1, 10 * kSecond));
  EXPECT_EQ(count_readings(1, 0), 0);
}

TEST_F(StaleNodeTest, ConcurrentCommandsForOneSubjectBothSucceed) {
  ScriptedCluster& cluster = start_cluster();
  int success_count = 0;
  for (const NodeIndex node : {1, 2}) {
    cluster.get_service(node).close_source(
        "gateway", [&](const absl::Status& status) {
          success_count += status.ok() ? 1 : 0;
        });
  }
  EXPECT_TRUE(cluster.run_until(kSecond, [&] { return success_count == 2; }));
}

TEST_F(StaleNodeTest, InputTimesOfANewEpochLeaveRoomForACorrection) {
  start_cluster();
  Time time = issue_input_time(1);
  set_lateness(kSecond / 2);
  for (int count = 0; count < 10; ++count) {
    const Time previous_time = std::exchange(time, issue_input_time(1));
    EXPECT_GE(time, previous_time + 2 * kMicrosecond);
  }
}

TEST_F(StaleNodeTest, InputTimesIncreaseAcrossAClockStepAndAFailover) {
  ScriptedCluster& cluster = start_cluster();
  const Time first_time = issue_input_time(1);
  for (const NodeIndex node : cluster.list_nodes())
    cluster.get_machine(node).clock_error = -4 * kSecond;
  cluster.run_for(kSecond);
  const Time second_time = issue_input_time(2);
  EXPECT_GT(second_time, first_time);
  cluster.stop_nodes({0});
  cluster.run_for(kSecond);
  EXPECT_GT(issue_input_time(3), second_time);
  EXPECT_LT(read_status(3).now(), first_time);
}

TEST_F(StaleNodeTest, ACommitPointImpliesItsSettingsAndSwitches) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  cluster.stop_nodes({kStaleNode});
  set_retention(kHour);
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  cluster.get_service(0).apply_revision(create_revision(0, "edit"),
                                        [](const auto&) {});
  ASSERT_TRUE(wait_for_commit(0, 2 * kSecond));
  cluster.start_nodes({kStaleNode});
  ASSERT_TRUE(read_commit_point(kStaleNode).ok());
  const pb::Genesis& genesis = cluster.get_service(kStaleNode).get_genesis();
  EXPECT_EQ(genesis.settings().retention(), kHour);
  EXPECT_EQ(get_newest_switch(genesis).revision(), 1);
}

// The returning node completes the quorum, so it has every tail when it reports
// its first wave. Status would show only a later report.
TEST_F(StaleNodeTest, AFormerRetentionDoesNotHideMissingSegments) {
  constexpr NodeIndex kReturningNode = 4;
  ClusterOptions options;
  options.settings.set_retention(kMillisecond);
  options.settings.set_segment_duration(5 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.get_network().cut_links(kReturningNode, cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(0, 2 * kSecond));
  set_retention(0);
  ASSERT_TRUE(wait_for_commit(0, 20 * kSecond));
  cluster.stop_nodes({2, 3});
  for (const NodeIndex node : {0, 1})
    cluster.get_disk(node).hides_segments = true;
  cluster.run_for(2 * kSecond);

  std::optional<std::uint64_t> first_count;
  cluster.get_network().observe_messages<pb::UpdateBatch>(
      [&](const pb::UpdateBatch& batch) {
        visit_updates(batch, [&](const pb::NodeUpdate& update) {
          for (const pb::Report& report : update.reports()) {
            if (update.node() == kReturningNode && report.wave() > 0 &&
                !first_count)
              first_count = report.missing_segment_count();
          }
        });
      });
  cluster.get_network().heal_links();
  ASSERT_TRUE(
      cluster.run_until(10 * kSecond, [&] { return first_count.has_value(); }));
  // At least three segments of each of the five LPs.
  EXPECT_GE(first_count, 15);
}

}  // namespace
}  // namespace twinwarp::scripted
