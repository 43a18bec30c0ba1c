#include <algorithm>
#include <random>
#include <string_view>

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

// Faults of links between zones, whose ends keep answering through relays.
class ZoneLinkFaultTest : public ClusterFixture {
 protected:
  // `layout` has one character for each node, which is the name of its zone.
  ScriptedCluster& start_zones(std::string_view layout) {
    ClusterOptions options;
    for (const char zone : layout) options.zones.emplace_back(1, zone);
    options.node_count = options.zones.size();
    ScriptedCluster& cluster = start_cluster(options);
    cluster.run_for(kSecond);
    return cluster;
  }

  // Cuts each link between `zone` and `peer_zones` with a chance of `percent`.
  void expect_progress_after_cuts(std::string_view layout, char zone,
                                  std::string_view peer_zones,
                                  std::uint64_t percent, std::uint64_t seed) {
    SCOPED_TRACE(testing::Message()
                 << "layout=" << layout << " zone=" << zone
                 << " percent=" << percent << " seed=" << seed);
    ScriptedCluster& cluster = start_zones(layout);
    std::mt19937_64 random(seed);
    for (const NodeIndex node : cluster.list_nodes()) {
      for (const NodeIndex peer : cluster.list_nodes()) {
        if (layout[node] == zone &&
            std::ranges::count(peer_zones, layout[peer]) > 0 &&
            random() % 100 < percent) {
          cluster.get_network().cut_links(node, {peer});
        }
      }
    }
    expect_steady_progress(cluster.list_nodes().back());
  }
};

TEST_F(ZoneLinkFaultTest, CommitContinuesWithSomeLinksBetweenTwoZonesCut) {
  for (int seed = 0; seed < 2; ++seed)
    expect_progress_after_cuts("aaaaaabbbbbbc", 'a', "b", 60, seed);
}

TEST_F(ZoneLinkFaultTest, CommitContinuesWithSomeLinksOfOneZoneCut) {
  expect_progress_after_cuts("aaaaaabbbbbbcccccc", 'a', "bc", 60, 1);
  expect_progress_after_cuts("aaaaaabbbbbbcccccc", 'b', "ac", 60, 1);
}

TEST_F(ZoneLinkFaultTest, CoordinatorResignsIfItsUnreachableZoneIsNeeded) {
  ScriptedCluster& cluster = start_zones("aabbc");
  cluster.get_disk(1).is_full = true;
  cluster.get_network().cut_links(0, {2, 3});
  expect_steady_progress(4);
}

TEST_F(ZoneLinkFaultTest, CommitContinuesIfTwoNodesReachOnlyTheTiebreaker) {
  ScriptedCluster& cluster = start_zones("aaabbbc");
  cluster.get_network().cut_links(2, {0, 1, 3, 4, 5});
  cluster.get_network().cut_links(5, {0, 1, 3, 4});
  // Each voter resigns once.
  cluster.run_for(2 * kMinute);
  const std::uint64_t epoch =
      cluster.get_service(6).get_configuration().epoch();
  cluster.run_for(kMinute);
  expect_steady_progress(6);
  EXPECT_EQ(cluster.get_service(6).get_configuration().epoch(), epoch);
}

TEST_F(ZoneLinkFaultTest, ARelayedLinkIsARiskWhicheverZoneCoordinates) {
  for (const std::vector<NodeIndex>& room :
       {std::vector<NodeIndex>{0, 1, 2}, {3, 4, 5}}) {
    ScriptedCluster& cluster = start_zones("aaabbbc");
    const auto is_survivable = [&] {
      return read_status(0).zone_risk().empty();
    };
    ASSERT_TRUE(cluster.run_until(kMinute, is_survivable));
    cluster.get_network().cut_links(6, room);
    cluster.run_for(10 * kSecond);
    EXPECT_THAT(read_status(0).zone_risk(), testing::HasSubstr("only through"));
    cluster.get_network().heal_links();
    EXPECT_TRUE(cluster.run_until(kMinute, is_survivable));
  }
}

// Node 5 is no voter, and leads no LP after its first silence.
TEST_F(ZoneLinkFaultTest, ASilentMemberIsARiskBeforeItsEviction) {
  ScriptedCluster& cluster = start_zones("aaabbbc");
  cluster.set_suspended(5, true);
  cluster.run_for(450 * kMillisecond);
  cluster.set_suspended(5, false);
  ASSERT_TRUE(cluster.run_until(
      10 * kSecond, [&] { return read_status(0).zone_risk().empty(); }));

  cluster.set_suspended(5, true);
  cluster.run_for(450 * kMillisecond);
  ASSERT_THAT(list_members(0, pb::Member::EVICTED), testing::IsEmpty());
  EXPECT_NE(read_status(0).zone_risk(), "");
}

TEST_F(ZoneLinkFaultTest, AFaultyVoterThatRespondsIsARisk) {
  ScriptedCluster& cluster = start_zones("aaabbbc");
  cluster.get_machine(6).clock_error = -kHour;
  cluster.run_for(5 * kSecond);
  EXPECT_EQ(read_status(0).zone_risk(), "the clock of voter 6 is wrong");
  cluster.get_machine(6).clock_error = 0;
  cluster.get_disk(6).free_bytes = 0;
  cluster.run_for(5 * kSecond);
  EXPECT_EQ(read_status(0).zone_risk(), "the disk of voter 6 is full");
}

}  // namespace
}  // namespace twinwarp::scripted
