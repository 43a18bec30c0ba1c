#include "placement/terms.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

constexpr NodeIndex kObserver = 13;
// Its LP sends events to that of kForwardingReceiver.
constexpr NodeIndex kSender = 8;

class TakeoverTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterOptions options{.node_count = 14};
    options.settings.set_lateness(0);
    start_cluster(options);
    // The takeover timeout applies from the first silence on.
    replace_primary(11);
  }

  const pb::Configuration& get_configuration() {
    return get_cluster().get_service(kObserver).get_configuration();
  }
  // Suspends the primary of `lp` until it is replaced, and returns that time.
  Duration replace_primary(LpIndex lp) {
    ScriptedCluster& cluster = get_cluster();
    const NodeIndex node = get_primary(get_configuration(), lp);
    const Time start_time = cluster.get_time();
    cluster.set_suspended(node, true);
    EXPECT_TRUE(cluster.run_until(
        kSecond, [&] { return get_primary(get_configuration(), lp) != node; }));
    const Duration duration = cluster.get_time() - start_time;
    cluster.set_suspended(node, false);
    cluster.run_for(20 * kMillisecond);
    return duration;
  }
  std::vector<NodeIndex> list_restarted_primaries() {
    std::vector<NodeIndex> nodes;
    for (const NodeIndex node : list_primaries(get_configuration())) {
      if (!is_term_continued(get_configuration(), node)) nodes.push_back(node);
    }
    return nodes;
  }
  // The event is executed at once, and committed after 600 ms.
  void send_future_event() {
    const Reading reading{get_cluster().get_time() + 600 * kMillisecond,
                          kSender, kForwardedSequence};
    ASSERT_TRUE(write_batch(kObserver, {.readings = {reading}}).ok());
    get_cluster().run_for(20 * kMillisecond);
  }
  std::uint64_t count_received_events() {
    EXPECT_TRUE(wait_for_commit(kObserver, kSecond));
    const auto future = start_future<SpeculativeState>([&](const auto& done) {
      get_cluster().get_service(kObserver).read_speculative_state(
          kForwardingReceiver, done);
    });
    const std::string state =
        get_cluster().wait_for_result(future).value().state;
    std::string_view bytes = get_model_bytes(state);
    return consume_record<std::uint64_t>(bytes);
  }
};

TEST_F(TakeoverTest, OnlyTheStandbyRestarts) {
  const std::uint64_t term = get_term(get_configuration(), 3);
  EXPECT_LT(replace_primary(6), 100 * kMillisecond);
  EXPECT_THAT(list_restarted_primaries(),
              ElementsAre(get_primary(get_configuration(), 6)));
  EXPECT_EQ(get_term(get_configuration(), 3), term);
  EXPECT_TRUE(write_reading(kObserver, 3, 100 * kMillisecond));
  EXPECT_TRUE(write_reading(kObserver, 6, 100 * kMillisecond));
  ASSERT_TRUE(wait_for_commit(kObserver, 100 * kMillisecond));
  EXPECT_EQ(count_readings(kObserver, 3), 1);
  EXPECT_EQ(count_readings(kObserver, 6), 1);
}

// Its last replies from the voters are too old for a handover when it resumes.
TEST_F(TakeoverTest, ACoordinatorThatHasStalledContinuesTheOtherTerms) {
  ScriptedCluster& cluster = get_cluster();
  const std::uint64_t term = get_term(get_configuration(), 3);
  for (int delay_ms = 30; delay_ms <= 60; delay_ms += 10) {
    SCOPED_TRACE(delay_ms);
    cluster.run_for(100 * kMillisecond);
    const NodeIndex node = get_primary(get_configuration(), 6);
    cluster.set_suspended(node, true);
    cluster.run_for(delay_ms * kMillisecond);
    cluster.set_suspended(0, true);
    cluster.run_for(64 * kMillisecond);
    cluster.set_suspended(0, false);
    replace_primary(6);
    EXPECT_EQ(get_configuration().coordinator(), 0);
    EXPECT_EQ(get_term(get_configuration(), 3), term);
  }
}

TEST_F(TakeoverTest, APrimaryStaysWhileItsStallDelaysNoCommit) {
  ScriptedCluster& cluster = get_cluster();
  const auto write_watermarks = [&](Duration duration) {
    for (const Time end_time = cluster.get_time() + duration;
         cluster.get_time() < end_time; cluster.run_for(5 * kMillisecond)) {
      submit_batch(kObserver,
                   {.source = "gateway",
                    .watermark = cluster.get_time() - 200 * kMillisecond});
    }
  };
  write_watermarks(6 * kSecond);
  const std::uint64_t epoch = get_configuration().epoch();
  // Node 6 grants this time, less the margin.
  ASSERT_TRUE(write_batch(6, {.source = "other",
                              .watermark = cluster.get_time(),
                              .readings = {{cluster.get_time(), 6}}})
                  .ok());
  write_watermarks(10 * kMillisecond);
  cluster.set_suspended(6, true);
  write_watermarks(120 * kMillisecond);
  cluster.set_suspended(6, false);
  write_watermarks(50 * kMillisecond);
  EXPECT_EQ(get_configuration().epoch(), epoch);
}

TEST_F(TakeoverTest, TheVoterThatStallsLeastSucceedsTheCoordinator) {
  ScriptedCluster& cluster = get_cluster();
  for (int count = 0; count < 20; ++count) {
    for (const bool is_suspended : {true, false}) {
      cluster.set_suspended(1, is_suspended);
      cluster.run_for(30 * kMillisecond);
    }
  }
  // An epoch publishes the stall times.
  replace_primary(6);
  cluster.stop_nodes({0});
  ASSERT_TRUE(wait_for_commit(kObserver));
  EXPECT_EQ(get_configuration().coordinator(), 2);
}

TEST_F(TakeoverTest, AnEvictionRestartsOnlyThePrimariesOfItsLogs) {
  get_cluster().stop_nodes({7});
  ASSERT_TRUE(get_cluster().run_until(
      kSecond, [&] { return !is_participant(get_configuration(), 7); }));
  EXPECT_THAT(
      list_restarted_primaries(),
      UnorderedElementsAre(3, 4, 5, 6, get_primary(get_configuration(), 7)));
}

TEST_F(TakeoverTest, TheEventOfAReplacedSenderCountsOnce) {
  send_future_event();
  replace_primary(kSender);
  EXPECT_TRUE(is_term_continued(get_configuration(), kForwardingReceiver));
  EXPECT_EQ(count_received_events(), 1);
}

TEST_F(TakeoverTest, AReplacedReceiverGetsTheEventAgain) {
  send_future_event();
  replace_primary(kForwardingReceiver);
  EXPECT_TRUE(is_term_continued(get_configuration(), kSender));
  EXPECT_EQ(count_received_events(), 1);
}

TEST_F(TakeoverTest, ALostEventRestartsOneEndOfItsLink) {
  ScriptedCluster& cluster = get_cluster();
  cluster.get_network().cut_lane(kSender, kForwardingReceiver, Lane::kLive);
  send_future_event();
  cluster.get_machine(kSender).port.reset_link(kForwardingReceiver);
  cluster.get_network().heal_links();
  send_future_event();
  EXPECT_EQ(count_received_events(), 2);
  EXPECT_THAT(list_restarted_primaries(), ElementsAre(kSender));
}

// The commit point stays, so only the earlier epoch's counts describe the logs.
TEST_F(TakeoverTest, AColdStartRecoversContinuedLogsWithoutTheirPrimaries) {
  ScriptedCluster& cluster = get_cluster();
  ASSERT_TRUE(write_reading(kObserver, 3, 100 * kMillisecond));
  ASSERT_TRUE(wait_for_commit(kObserver, 100 * kMillisecond));
  const std::uint64_t epoch = get_configuration().epoch();
  ASSERT_TRUE(write_batch(kObserver, {.source = "gateway",
                                      .watermark = cluster.get_time()})
                  .ok());
  replace_primary(6);
  ASSERT_GT(get_configuration().epoch(), epoch);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.get_disk(3).image.clear();
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(kObserver));
  EXPECT_EQ(count_readings(kObserver, 3), 1);
}

// The lifetimes cover each step from the start to the activation.
TEST_F(TakeoverTest, AReplacementThatFailsAtAnyStepEndsTheTerm) {
  for (int lifetime_ms = 1; lifetime_ms <= 20; ++lifetime_ms) {
    SCOPED_TRACE(lifetime_ms);
    SetUp();
    ScriptedCluster& cluster = get_cluster();
    send_future_event();
    ASSERT_TRUE(is_term_continued(get_configuration(), kSender));
    cluster.stop_nodes({kSender});
    cluster.get_disk(kSender).image.clear();
    cluster.start_nodes({kSender});
    cluster.run_for(lifetime_ms * kMillisecond);
    cluster.stop_nodes({kSender});
    ASSERT_TRUE(cluster.run_until(10 * kSecond, [&] {
      return !is_participant(get_configuration(), kSender);
    }));
    EXPECT_EQ(find_member(get_configuration(), kSender)->continued_term(), 0);
    EXPECT_EQ(count_received_events(), 1);
  }
}

TEST_F(TakeoverTest, TheStoredTermOfAnEvictedMemberHasEnded) {
  pb::Configuration configuration = get_configuration();
  for (pb::Member& member : *configuration.mutable_members()) {
    if (member.continued_term() != 0) member.set_state(pb::Member::EVICTED);
  }
  ASSERT_TRUE(is_term_continued(get_configuration(), kSender));
  EXPECT_FALSE(is_term_continued(configuration, kSender));
  EXPECT_EQ(get_oldest_term(configuration), configuration.epoch());
  EXPECT_THAT(create_epoch_end(configuration, 0, {}).continued_terms(),
              ElementsAre());
}

TEST_F(TakeoverTest, AChangeOfSettingsRestartsAllPrimaries) {
  set_lateness(kSecond);
  ASSERT_TRUE(wait_for_commit(kObserver));
  EXPECT_EQ(get_oldest_term(get_configuration()), get_configuration().epoch());
}

}  // namespace
}  // namespace twinwarp::scripted
