// Tests of the rules that bound the coordinator's work in a large cluster.

#include "commit/grant_issuer.h"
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
