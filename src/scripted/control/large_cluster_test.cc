// Tests of the rules that bound the coordinator's work in a large cluster.

#include "commit/grant_issuer.h"
#include "flow/admission_queue.h"
#include "placement/terms.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using LargeClusterTest = ClusterFixture;

TEST_F(LargeClusterTest, StatusSendsOnlyAConfigurationThatTheCallerLacks) {
  ScriptedCluster& cluster = start_cluster();
  const std::uint64_t epoch =
      cluster.get_service(1).get_configuration().epoch();
  const auto count_sent_lps = [&](std::uint64_t known_epoch) {
    pb::StatusRequest request;
    request.set_known_epoch(known_epoch);
    const auto status = start_future<pb::ClusterStatus>([&](auto done) {
      cluster.get_service(1).get_messenger().call_peer<pb::ClusterStatus>(
          0, Lane::kLive, request, kSecond, std::move(done));
    });
    return cluster.wait_for_result(status).value().configuration().lps_size();
  };

  EXPECT_EQ(count_sent_lps(epoch), 0);
  EXPECT_EQ(count_sent_lps(epoch - 1), 5);
  EXPECT_EQ(read_status(1).configuration().SerializeAsString(),
            read_status(0).configuration().SerializeAsString());
  EXPECT_EQ(read_status(1).configuration().lps_size(), 5);
}

TEST_F(LargeClusterTest, NoPrimaryOfOver400MembersGrants) {
  ScriptedCluster cluster;
  const Stub& stub = cluster.start_stub(0);
  const ClusterClock clock(stub.context.clock, stub.context.tasks);
  TreeRelay tree(stub.context);
  pb::Directive::Wave wave;
  wave.set_requests_grants(true);
  for (const int member_count : {400, 401}) {
    pb::Configuration configuration;
    while (configuration.members_size() < member_count)
      configuration.add_members();
    GrantIssuer grants(stub.context, configuration, clock, tree, {});

    grants.handle_wave(wave);

    EXPECT_EQ(grants.is_granting(), member_count == 400);
  }
}

TEST_F(LargeClusterTest, NodesOfALargePlantGetLongerTimeouts) {
  ScriptedCluster cluster;
  Stub& stub = cluster.start_stub(0);
  PartitionedModel model;
  model.object_lps.resize(750'000);
  const NodeContext& base = stub.context;
  const NodeContext context{base.self,
                            base.configured_node_count,
                            base.memory_budget_bytes,
                            base.block_source_bytes,
                            base.has_unbounded_optimism,
                            base.genesis,
                            model,
                            base.clock,
                            base.network,
                            base.storage,
                            base.messenger,
                            base.tasks,
                            base.backoff,
                            base.versions,
                            base.models};
  const auto get_timeouts = [&](std::uint32_t member_count) {
    context.member_count = member_count;
    stub.backoff.set_cluster_size(model.object_lps.size(), member_count);
    // Recoveries that take no time.
    for (int count = 0; count < 5; ++count) stub.backoff.record_activation();
    return std::pair(context.get_silence_timeout() / kMillisecond,
                     context.get_takeover_timeout() / kMillisecond);
  };

  EXPECT_THAT(get_timeouts(80), testing::Pair(150, 150));
  EXPECT_THAT(get_timeouts(160), testing::Pair(450, 450));
  EXPECT_EQ(get_timeouts(500).first, 750);
}

TEST_F(LargeClusterTest, TwoSuspectsDoNotMakeTheCoordinatorProbeTheirZone) {
  ClusterOptions options{.node_count = 24};
  for (NodeIndex node = 0; node < options.node_count; ++node)
    options.zones.push_back(std::to_string(node % 3));
  ScriptedCluster& cluster = start_cluster(options);
  cluster.run_for(kSecond);
  const std::uint64_t epoch = read_status(0).configuration().epoch();
  int probe_count = 0;
  cluster.get_network().observe_messages<pb::ProbeRequest>(
      [&](const pb::ProbeRequest&) { ++probe_count; });

  for (const NodeIndex node : {10, 19}) cluster.set_suspended(node, true);

  ASSERT_TRUE(cluster.run_until(kSecond, [&] {
    return cluster.get_service(0).get_configuration().epoch() > epoch;
  }));
  // The third is the coordinator's own.
  EXPECT_EQ(probe_count, 3);
}

class NoisyLargeClusterTest : public ClusterFixture {
 protected:
  static constexpr NodeIndex kNodeCount = 66;

  void SetUp() override {
    ClusterOptions options{.node_count = kNodeCount, .lps_per_node = 2};
    for (NodeIndex node = 0; node < kNodeCount; ++node)
      options.zones.push_back(std::to_string(node % 3));
    start_cluster(options).run_for(4 * kSecond);
  }

  void suspend_nodes(const std::vector<NodeIndex>& nodes, Duration duration) {
    for (const NodeIndex node : nodes) get_cluster().set_suspended(node, true);
    get_cluster().run_for(duration);
    for (const NodeIndex node : nodes) get_cluster().set_suspended(node, false);
    get_cluster().run_for(150 * kMillisecond);
  }
  // No stall is long enough for a demotion.
  void make_nodes_noisy() {
    const std::uint64_t epoch = get_configuration().epoch();
    for (int count = 0; count < 5; ++count)
      suspend_nodes({7, 12, 17, 22, 27, 32, 37, 42, 47, 52}, 80 * kMillisecond);
    ASSERT_EQ(get_configuration().epoch(), epoch);
  }
  const pb::Configuration& get_configuration() {
    return get_cluster().get_service(0).get_configuration();
  }
  std::ptrdiff_t count_new_terms() {
    return std::ranges::count_if(
        list_primaries(get_configuration()), [this](NodeIndex node) {
          return !is_term_continued(get_configuration(), node);
        });
  }
};

TEST_F(NoisyLargeClusterTest, ADemotionMovesTheLpsOfOnlyAFewOtherNodes) {
  make_nodes_noisy();
  const std::size_t primary_count = list_primaries(get_configuration()).size();

  suspend_nodes({60}, 300 * kMillisecond);
  EXPECT_THAT(list_primary_lps(get_configuration(), 60), testing::IsEmpty());
  EXPECT_LT(list_primaries(get_configuration()).size(), primary_count - 1);
  EXPECT_LE(count_new_terms(), 8);
}

TEST_F(NoisyLargeClusterTest, AReturnThatAFailureHasPostponedStillFollows) {
  ScriptedCluster& cluster = get_cluster();
  const std::vector<NodeIndex> nodes = {20, 40};
  const auto count_primaries = [&] {
    return std::ranges::count_if(nodes, [this](NodeIndex node) {
      return list_primary_lps(get_configuration(), node).size() >= 2;
    });
  };
  cluster.stop_nodes(nodes);
  cluster.run_for(2 * kSecond);
  cluster.start_nodes(nodes);
  ASSERT_TRUE(cluster.run_until(5 * kSecond, [&] {
    return list_members(0, pb::Member::EVICTED).empty();
  }));
  cluster.run_for(500 * kMillisecond);
  suspend_nodes({60}, 300 * kMillisecond);
  ASSERT_LT(count_primaries(), 2);

  EXPECT_TRUE(
      cluster.run_until(5 * kSecond, [&] { return count_primaries() == 2; }));
}

TEST_F(NoisyLargeClusterTest, SaturationReturnsNoLpToADemotedNode) {
  suspend_nodes({60}, 300 * kMillisecond);
  const std::uint64_t epoch = get_configuration().epoch();
  ScriptedCluster& cluster = get_cluster();
  const auto set_logs_stalled = [&](bool is_stalled) {
    for (NodeIndex node = 5; node < kNodeCount; ++node)
      cluster.get_disk(node).is_log_stalled = is_stalled;
  };
  set_logs_stalled(true);
  for (NodeIndex node = 5; node < 40; ++node) {
    Time time = cluster.get_time() + kSecond;
    const LpIndex lp = list_primary_lps(get_configuration(), node).front();
    for (const std::size_t size : {kMaxUndurableReadingCount, std::size_t{1}}) {
      IngestBatch batch;
      while (batch.readings.size() < size)
        batch.readings.push_back({++time, lp, kIgnoredSequence});
      submit_batch(node, batch);
    }
  }
  cluster.run_for(400 * kMillisecond);
  set_logs_stalled(false);
  cluster.run_for(200 * kMillisecond);
  ASSERT_TRUE(cluster.get_service(0).get_statistics().is_saturated);

  get_cluster().run_for(3 * kSecond);
  EXPECT_EQ(get_configuration().epoch(), epoch);
}

TEST_F(NoisyLargeClusterTest, NoNodeOfACutZoneAcknowledgesAClosedSource) {
  constexpr NodeIndex kInsideNode = 30;
  constexpr NodeIndex kOutsideNode = 31;
  ScriptedCluster& cluster = get_cluster();
  const auto send_heartbeat = [&] {
    return submit_batch(kInsideNode,
                        {.source = "gateway", .watermark = cluster.get_time()});
  };
  ASSERT_TRUE(cluster.wait_for_result(send_heartbeat()).ok());
  std::vector<NodeIndex> others = cluster.list_nodes();
  std::erase_if(others, [](NodeIndex node) { return node % 3 == 0; });
  // That zone has the coordinator.
  for (NodeIndex node = 0; node < kNodeCount; node += 3)
    cluster.get_network().cut_links(node, others);

  std::optional<absl::Status> result;
  while (result != absl::OkStatus()) {
    result.reset();
    cluster.get_service(kOutsideNode)
        .close_source(
            "gateway", [&](const absl::Status& status) { result = status; },
            absl::OkStatus);
    ASSERT_TRUE(
        cluster.run_until(5 * kSecond, [&] { return result.has_value(); }));
  }

  EXPECT_FALSE(cluster.wait_for_result(send_heartbeat()).ok());
}

TEST_F(NoisyLargeClusterTest, AShortStallOfAZoneEvictsNoNode) {
  std::vector<NodeIndex> zone;
  for (NodeIndex node = 1; node < kNodeCount; node += 3) zone.push_back(node);

  suspend_nodes(zone, 500 * kMillisecond);

  EXPECT_THAT(list_primary_lps(get_configuration(), 31), testing::IsEmpty());
  EXPECT_EQ(read_status(0).eviction_count(), 0);
}

TEST_F(LargeClusterTest, NoGatewayRegistersAgainAfterAGapOfAFailover) {
  constexpr NodeIndex kLeaf = 20;
  ClusterOptions options{.node_count = 160};
  options.settings.set_lateness(0);
  ScriptedCluster& cluster = start_cluster(options);
  ASSERT_TRUE(wait_for_commit(kLeaf));
  const auto write_heartbeat = [&] {
    return write_batch(kLeaf,
                       {.source = "gateway", .watermark = cluster.get_time()});
  };
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(write_heartbeat().ok());
    cluster.run_for(200 * kMillisecond);
  }
  int request_count = 0;
  cluster.get_network().observe_messages<pb::RelayedHolds>(
      [&](const pb::RelayedHolds&) { ++request_count; });

  // No voter can take over meanwhile.
  for (const bool is_suspended : {true, false}) {
    for (NodeIndex voter = 0; voter < kMaxVoterCount; ++voter)
      cluster.set_suspended(voter, is_suspended);
    cluster.run_for(700 * kMillisecond);
  }

  EXPECT_TRUE(write_heartbeat().ok());
  EXPECT_EQ(request_count, 0);
}

TEST_F(LargeClusterTest, AHoldDoesNotWaitForTheReplyToItsPredecessor) {
  ScriptedCluster& cluster = start_cluster();
  ASSERT_TRUE(wait_for_commit(1));
  int request_count = 0;
  cluster.get_network().observe_messages<pb::RelayedHolds>(
      [&](const pb::RelayedHolds&) { ++request_count; });
  cluster.set_suspended(0, true);

  for (int index = 0; index < 70; ++index) {
    submit_batch(
        1, {.source = std::to_string(index), .watermark = cluster.get_time()});
    cluster.run_for(kMillisecond);
  }

  // One for each heartbeat interval.
  EXPECT_EQ(request_count, 3);
}

TEST_F(LargeClusterTest, ACloseBypassesAStalledRelay) {
  constexpr NodeIndex kLeaf = 20;
  ScriptedCluster& cluster = start_cluster({.node_count = 129});
  ASSERT_TRUE(wait_for_commit(kLeaf));
  const std::vector<NodeIndex> parents =
      find_tree_position(cluster.get_service(kLeaf).get_configuration(), kLeaf)
          .parents;
  ASSERT_EQ(parents.size(), 2);
  ASSERT_TRUE(
      write_batch(kLeaf, {.source = "gateway", .watermark = cluster.get_time()})
          .ok());
  cluster.set_suspended(parents.front(), true);

  std::optional<absl::Status> result;
  cluster.get_service(kLeaf).close_source(
      "gateway", [&](const absl::Status& status) { result = status; },
      absl::OkStatus);

  ASSERT_TRUE(
      cluster.run_until(3 * kSecond, [&] { return result.has_value(); }));
  EXPECT_EQ(result, absl::OkStatus());
}

}  // namespace
}  // namespace twinwarp::scripted
