#include <map>

#include "scripted/source_fixture.h"

namespace twinwarp::scripted {
namespace {

// Of revision 1, in LP 0.
constexpr SensorIndex kAddedSensor = 5;

class RevisionTest : public SourceFixture {
 protected:
  Future<pb::VersionSwitch> request_switch(NodeIndex node,
                                           const std::string& delta = "edit") {
    return start_future<pb::VersionSwitch>(
        [&](Callback<pb::VersionSwitch> done) {
          get_cluster().get_service(node).apply_revision(
              create_revision(0, delta), std::move(done));
        });
  }
  Time choose_switch(NodeIndex node) {
    return get_cluster().wait_for_result(request_switch(node)).value().time();
  }
  const pb::VersionSwitch& get_known_switch(NodeIndex node) {
    return get_newest_switch(get_cluster().get_service(node).get_genesis());
  }
};

TEST_F(RevisionTest, TheSwitchFollowsEveryAcknowledgedReading) {
  ScriptedCluster& cluster = start_cluster();
  const Time reading_time = cluster.get_time() + 10 * kSecond;
  ASSERT_TRUE(write_reading(1, 4, 10 * kSecond));
  EXPECT_GE(choose_switch(2), reading_time);
  ASSERT_TRUE(wait_for_commit(0, 11 * kSecond));
  EXPECT_EQ(count_readings(0, 4), 1);
}

TEST_F(RevisionTest, NoReadingPassesTheSwitchWhileItIsChosen) {
  ScriptedCluster& cluster = start_cluster();
  const auto chosen = request_switch(2);
  std::map<Time, Future<IngestResult>> writes;
  while (!chosen->has_value()) {
    const Time time = cluster.get_time() + 10 * kSecond;
    writes[time] = submit_batch(4, {.readings = {{time, 4}}});
    cluster.run_for(kMillisecond);
  }
  for (const auto& [time, write] : writes) {
    EXPECT_TRUE(time <= chosen->value()->time() ||
                !cluster.wait_for_result(write).ok());
  }
}

TEST_F(RevisionTest, AReadingNeedsValidationByTheRevisionAtItsTime) {
  start_cluster();
  const Time time = choose_switch(2);
  EXPECT_TRUE(write_batch(3, {.readings = {{time, 0}}}).ok());
  EXPECT_TRUE(absl::IsUnavailable(
      write_batch(3, {.readings = {{time + 1, 0}}}).status()));
  EXPECT_TRUE(
      write_batch(3, {.readings = {{time + 1, 0}}, .revision = 1}).ok());
}

TEST_F(RevisionTest, AReadingOfANewSensorSurvivesAPowerLossBeforeTheSwitch) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat();
  const Reading reading{choose_switch(2) + 1, kAddedSensor};
  ASSERT_TRUE(write_batch(3, {.readings = {reading}, .revision = 1}).ok());
  cluster.run_for(kSecond);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(5 * kSecond);
  ASSERT_TRUE(close_source().ok());
  ASSERT_TRUE(wait_for_commit(2));
  EXPECT_THAT(list_readings(2, 0), testing::ElementsAre(reading));
}

TEST_F(RevisionTest, AnUpgradePrecedesAnUncommittedEdit) {
  ScriptedCluster& cluster = start_cluster();
  const Time watermark = send_heartbeat();
  const Time edit_time = choose_switch(2);
  const Reading reading{edit_time + 1, kAddedSensor};
  ASSERT_TRUE(write_batch(3, {.readings = {reading}, .revision = 1}).ok());
  cluster.run_for(2 * kSecond);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.upgrade_model();
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(5 * kSecond);
  ASSERT_TRUE(close_source().ok());
  ASSERT_TRUE(wait_for_commit(2));
  EXPECT_THAT(list_readings(2, 0), testing::ElementsAre(reading));
  for (const NodeIndex node : cluster.list_nodes()) {
    const pb::Genesis& genesis = cluster.get_service(node).get_genesis();
    ASSERT_THAT(list_switch_times(genesis, kMinTime, kMaxTime),
                testing::ElementsAre(watermark, edit_time));
    for (const VersionIndex version : {1, 2}) {
      EXPECT_EQ(get_model_version(genesis, version), 2);
      EXPECT_EQ(get_switch(genesis, version).revision(), version - 1);
    }
  }
}

TEST_F(RevisionTest, AProbeFromBeforeAnEditAdmitsNoNode) {
  ScriptedCluster& cluster = start_cluster({.node_count = 6});
  cluster.stop_nodes({5});
  ASSERT_TRUE(cluster.run_until(kSecond, [&] {
    return !is_participant(cluster.get_service(0).get_configuration(), 5);
  }));
  // The node answers a probe in its quarantine, and never loads the revision.
  Stub& stub = cluster.start_stub(5);
  bool is_probed = false;
  bool is_admitted = false;
  stub.messenger.register_service<pb::ProbeRequest, pb::ProbeReply>(
      [&](Peer, pb::ProbeRequest& request, const auto& reply) {
        if (request.revision_id() != 0) return;
        is_probed = true;
        pb::ProbeReply result;
        *result.mutable_member() = stub.context.self;
        reply(result);
      });
  stub.messenger.register_receiver<pb::Directive>(
      [&](Peer, pb::Directive&) { is_admitted = true; });
  pb::JoinRequest request;
  *request.mutable_member() = stub.context.self;
  stub.call_node<pb::Empty>(0, request);
  ASSERT_TRUE(cluster.run_until(kSecond, [&] { return is_probed; }));
  choose_switch(2);
  EXPECT_TRUE(wait_for_commit(0, kSecond));
  EXPECT_FALSE(is_admitted);
}

TEST_F(RevisionTest, OneOfTwoEditsOfARevisionIsChosen) {
  ScriptedCluster& cluster = start_cluster();
  const auto first = request_switch(1, "first");
  const auto second = request_switch(2, "second");
  EXPECT_THAT((std::vector{cluster.wait_for_result(first).status().code(),
                           cluster.wait_for_result(second).status().code()}),
              testing::UnorderedElementsAre(absl::StatusCode::kOk,
                                            absl::StatusCode::kAlreadyExists));
}

// The parameter selects the even or the odd steps, which halves a test's time.
class SwitchFailureTest : public RevisionTest,
                          public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Steps, SwitchFailureTest, testing::Values(0, 1));

TEST_P(SwitchFailureTest, ASwitchCompletesOrNeverHappened) {
  for (Duration delay = GetParam() * kMillisecond, limit = kHour;
       delay <= limit; delay += 2 * kMillisecond) {
    SCOPED_TRACE(format_duration(delay));
    ScriptedCluster& cluster = start_cluster();
    request_switch(1);
    cluster.run_for(delay);
    const pb::VersionSwitch chosen = get_known_switch(0);
    if (get_known_switch(4).revision() == 1) limit = delay;
    cluster.stop_nodes({0, 1});
    ASSERT_TRUE(wait_for_commit(2, kSecond));
    EXPECT_GE(get_known_switch(2).revision(), chosen.revision());
    const Time time = choose_switch(3);
    EXPECT_TRUE(chosen.revision() == 0 || chosen.time() == time);
    cluster.start_nodes({0, 1});
    ASSERT_TRUE(cluster.run_until(
        kMinute, [&] { return get_known_switch(1).time() == time; }));
    ASSERT_TRUE(wait_for_commit(1, kSecond));
  }
}

TEST_F(RevisionTest, RefusalsCountOnlyByTheNewestRevision) {
  start_cluster();
  choose_switch(2);
  EXPECT_TRUE(
      absl::IsUnavailable(write_batch(3, {.has_refusals = true}).status()));
  EXPECT_TRUE(write_batch(3, {.revision = 1, .has_refusals = true}).ok());
}

TEST_F(RevisionTest, ConfirmingRefusalsDoesNotExtendTheRequestTimeout) {
  ScriptedCluster& cluster = start_cluster();
  cluster.get_network().cut_links(3, {0, 1, 2, 4});
  // Without their disks, nodes confirm the commit point but start no epoch.
  for (const NodeIndex node : cluster.list_nodes()) {
    cluster.get_disk(node).is_stalled = true;
  }
  const auto result = submit_batch(
      3,
      {.readings = {{cluster.get_time() + kSecond, 3}}, .has_refusals = true});
  cluster.run_for(kSecond);
  cluster.get_network().heal_links();
  EXPECT_TRUE(absl::IsUnavailable(
      cluster.wait_for_result(result, 2 * kSecond).status()));
}

}  // namespace
}  // namespace twinwarp::scripted
