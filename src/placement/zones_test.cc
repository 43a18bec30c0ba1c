#include "placement/zones.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "placement/placement.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Each character names the zone of one node; a space is no zone.
std::vector<std::string> parse_zones(std::string_view layout) {
  std::vector<std::string> names;
  for (const char name : layout) names.emplace_back(name == ' ' ? 0 : 1, name);
  return names;
}

std::string create_layout(const std::vector<std::size_t>& sizes) {
  std::string layout;
  char name = 'a';
  for (const std::size_t size : sizes) layout.append(size, name++);
  return layout;
}

pb::Configuration place_layout(std::string_view layout,
                               const pb::Configuration& previous = {},
                               const std::set<NodeIndex>& evicted = {},
                               const std::set<NodeIndex>& drained = {},
                               LpIndex lp_count = 400) {
  const std::vector<std::string> names = parse_zones(layout);
  pb::Configuration configuration;
  for (const NodeIndex voter : choose_voters(names))
    configuration.add_voters(voter);
  for (NodeIndex node = 0; node < names.size(); ++node) {
    pb::Member& member = *configuration.add_members();
    member.set_index(node);
    member.set_zone(names[node]);
    member.set_is_tiebreaker(find_tiebreaker(names) == node);
    if (drained.contains(node) || member.is_tiebreaker())
      member.set_state(pb::Member::DRAINED);
    if (evicted.contains(node)) member.set_state(pb::Member::EVICTED);
  }
  place_lps(previous, drained, lp_count, 3, configuration);
  return configuration;
}

std::size_t find_min_zone_count(const pb::Configuration& configuration) {
  std::size_t count = 3;
  for (const pb::LpPlacement& lp : configuration.lps()) {
    std::set<std::string> zones;
    for (const NodeIndex node : lp.replicas()) {
      EXPECT_EQ(find_member(configuration, node)->state(), pb::Member::ACTIVE);
      zones.insert(find_member(configuration, node)->zone());
    }
    EXPECT_EQ(std::set(lp.replicas().begin(), lp.replicas().end()).size(), 3);
    count = std::min(count, zones.size());
  }
  return count;
}

std::size_t find_max_lp_count(const pb::Configuration& configuration,
                              decltype(&list_replica_lps) list_lps) {
  std::size_t count = 0;
  for (const pb::Member& member : configuration.members())
    count = std::max(count, list_lps(configuration, member.index()).size());
  return count;
}

int count_moved_replicas(const pb::Configuration& before,
                         const pb::Configuration& after) {
  int count = 0;
  for (int lp = 0; lp < after.lps_size(); ++lp) {
    for (const NodeIndex node : get_replicas(after, lp))
      count += is_replica(before, lp, node) ? 0 : 1;
  }
  return count;
}

TEST(ZonesTest, NoZoneHasAQuorumOfALog) {
  for (const auto& [layout, member_count] :
       {std::pair("aaabbbccc", 5), {"aaaabbbb ", 4}, {"aabbc", 4}}) {
    const pb::Configuration configuration = place_layout(layout);
    for (LpIndex lp = 0; lp < 400; ++lp) {
      const std::vector<NodeIndex> members =
          list_log_members(configuration, lp);
      EXPECT_EQ(std::set(members.begin(), members.end()).size(), member_count);
      std::map<char, int> counts;
      for (const NodeIndex node : members)
        EXPECT_LE(++counts[layout[node]], 2) << "layout=" << layout;
    }
  }
}

TEST(ZonesTest, NoZoneGetsThreeVotersIfTheLayoutAllowsIt) {
  EXPECT_THAT(choose_voters(parse_zones("aaabbbccc")),
              ElementsAre(0, 1, 3, 4, 6));
  EXPECT_THAT(choose_voters(parse_zones("aaaabbbb ")),
              ElementsAre(0, 1, 4, 5, 8));
  EXPECT_THAT(choose_voters(parse_zones("aaaabbbb")),
              ElementsAre(0, 1, 2, 4, 5));
  EXPECT_THAT(choose_voters(parse_zones("       ")),
              ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(choose_voters(parse_zones("a")), ElementsAre(0));
}

TEST(ZonesTest, TiebreakerIsTheOnlyNodeOutsideTwoZones) {
  EXPECT_EQ(find_tiebreaker(parse_zones("aacbbb")), 2);
  EXPECT_EQ(find_tiebreaker(parse_zones("aabb ")), 4);
  for (const char* layout : {"aabbcc", "aabbcd", "aaabc", "aabbccd", "     "})
    EXPECT_EQ(find_tiebreaker(parse_zones(layout)), std::nullopt) << layout;
}

TEST(ZonesTest, SpreadsAndBalancesReplicas) {
  struct Case {
    std::vector<std::size_t> sizes;
    std::size_t zone_count;
  };
  for (const auto& [sizes, zone_count] :
       {Case{{17, 17, 16}, 3}, Case{{13, 13, 12, 12}, 3}, Case{{25, 24, 1}, 2},
        Case{{23, 22, 5}, 2}, Case{{31, 18, 1}, 2}}) {
    SCOPED_TRACE(create_layout(sizes));
    const pb::Configuration configuration = place_layout(create_layout(sizes));
    EXPECT_EQ(find_min_zone_count(configuration), zone_count);
    EXPECT_LE(find_max_lp_count(configuration, list_replica_lps), 25);
    EXPECT_LE(find_max_lp_count(configuration, list_primary_lps), 9);
  }
}

TEST(ZonesTest, SurvivorsShareALostZoneUntilItReturns) {
  const std::string layout = create_layout({17, 17, 16});
  const pb::Configuration healthy = place_layout(layout);
  std::set<NodeIndex> evicted = create_zone_map(healthy).at("b");
  pb::Configuration configuration = place_layout(layout, healthy, evicted);
  EXPECT_EQ(count_moved_replicas(healthy, configuration), 400);
  EXPECT_LE(find_max_lp_count(configuration, list_replica_lps), 37);
  EXPECT_LE(find_max_lp_count(configuration, list_primary_lps), 15);
  while (!evicted.empty()) {
    evicted.erase(evicted.begin());
    configuration = place_layout(layout, configuration, evicted);
    EXPECT_GE(find_min_zone_count(configuration), 2);
    EXPECT_LE(find_max_lp_count(configuration, list_replica_lps), 48);
  }
  EXPECT_EQ(configuration.SerializeAsString(), healthy.SerializeAsString());
}

// Returns the most distinct logs of which one node is a member.
std::size_t find_max_log_count(const pb::Configuration& configuration) {
  std::map<NodeIndex, std::set<std::vector<NodeIndex>>> logs;
  std::size_t count = 0;
  for (LpIndex lp = 0; std::cmp_less(lp, configuration.lps_size()); ++lp) {
    const std::vector<NodeIndex> members = list_log_members(configuration, lp);
    for (const NodeIndex node : members) {
      logs[node].insert(members);
      count = std::max(count, logs[node].size());
    }
  }
  return count;
}

TEST(ZonesTest, ALargeClusterKeepsTheLpsOfAHomeInFewLogs) {
  constexpr LpIndex kLpCount = 5000;
  for (const std::size_t node_count : {80, 160, 1000}) {
    std::string layout;
    while (layout.size() < node_count) layout += "abc"[layout.size() % 3];
    const pb::Configuration healthy =
        place_layout(layout, {}, {}, {}, kLpCount);
    const std::size_t home_lp_count = kLpCount / (node_count - 5) + 1;
    pb::Configuration configuration = healthy;
    for (const std::set<NodeIndex>& evicted : {std::set<NodeIndex>{34},
                                               {34, 35},
                                               create_zone_map(healthy).at("a"),
                                               {}}) {
      SCOPED_TRACE(
          testing::PrintToString(std::pair(node_count, evicted.size())));
      configuration =
          place_layout(layout, configuration, evicted, {}, kLpCount);
      EXPECT_GE(find_min_zone_count(configuration), 2);
      EXPECT_LE(find_max_log_count(configuration), 15);
      EXPECT_LE(find_max_lp_count(configuration, list_replica_lps),
                (evicted.size() > 2 ? 6 : 4) * home_lp_count);
      EXPECT_EQ(count_moved_replicas(
                    configuration,
                    place_layout(layout, configuration, evicted, {}, kLpCount)),
                0);
    }
    EXPECT_EQ(configuration.SerializeAsString(), healthy.SerializeAsString());
  }
}

TEST(ZonesTest, DrainOrJoinMovesFewReplicas) {
  const std::string layout = create_layout({17, 17, 16});
  const pb::Configuration before = place_layout(layout);
  for (const pb::Configuration& after :
       {place_layout(layout + "c", before),
        place_layout(layout, before, {}, {30})}) {
    EXPECT_EQ(find_min_zone_count(after), 3);
    EXPECT_LE(find_max_lp_count(after, list_replica_lps), 25);
    // Twice the share of one node.
    EXPECT_LE(count_moved_replicas(before, after), 48);
  }
}

TEST(ZonesTest, DrainJoinOrEvictionMovesFewReplicasOf80Nodes) {
  const std::string layout = create_layout({27, 27, 26});
  const pb::Configuration before = place_layout(layout);
  for (const pb::Configuration& after : {place_layout(layout + "c", before),
                                         place_layout(layout, before, {}, {30}),
                                         place_layout(layout, before, {30})}) {
    EXPECT_EQ(find_min_zone_count(after), 3);
    // Twice the share of one of the 75 nodes that hold LPs.
    EXPECT_LE(count_moved_replicas(before, after), 32);
  }
}

TEST(ZonesTest, TheOtherNodesShareTheReplicasOfDedicatedControlNodes) {
  const std::string layout = create_layout({27, 27, 26});
  const pb::Configuration configuration = place_layout(layout);
  for (const NodeIndex voter : configuration.voters()) {
    EXPECT_THAT(list_replica_lps(configuration, voter), ElementsAre());
    EXPECT_THAT(list_witness_lps(configuration, voter), ElementsAre());
  }
  EXPECT_EQ(find_min_zone_count(configuration), 3);
  EXPECT_LE(find_max_lp_count(configuration, list_replica_lps), 17);
  EXPECT_LE(find_max_lp_count(configuration, list_primary_lps), 8);
  EXPECT_EQ(
      count_moved_replicas(configuration, place_layout(layout, configuration)),
      0);
  const pb::Configuration degraded = place_layout(
      layout, configuration, create_zone_map(configuration).at("b"));
  EXPECT_EQ(find_min_zone_count(degraded), 2);
  EXPECT_LE(find_max_lp_count(degraded, list_replica_lps), 24);
}

TEST(ZonesTest, DedicatedControlNodesLeaveNoLpInOneOfUnevenZones) {
  for (const std::vector<std::size_t>& sizes :
       {std::vector<std::size_t>{49, 13, 1},
        {51, 6, 6},
        {70, 9, 1},
        {61, 2, 1},
        {130, 2, 1},
        {62, 2, 2}}) {
    std::string layout = create_layout(sizes);
    SCOPED_TRACE(layout);
    pb::Configuration grown = place_layout(layout);
    layout += 'a';
    grown = place_layout(layout, grown);
    for (const pb::Configuration& healthy : {grown, place_layout(layout)}) {
      EXPECT_EQ(find_min_zone_count(healthy), 2);
      const pb::Configuration degraded =
          place_layout(layout, healthy, create_zone_map(healthy).at("b"));
      EXPECT_EQ(count_moved_replicas(healthy, place_layout(layout, degraded)),
                0);
    }
  }
}

TEST(ZonesTest, OneEvictionLeavesNoLpInOneOfUnevenZones) {
  for (const std::vector<std::size_t>& sizes :
       {std::vector<std::size_t>{62, 2, 2}, {36, 4, 4}, {20, 2, 2}}) {
    const std::string layout = create_layout(sizes);
    const pb::Configuration healthy = place_layout(layout);
    for (NodeIndex node = sizes[0] - 1; node < layout.size(); ++node) {
      EXPECT_EQ(find_min_zone_count(place_layout(layout, healthy, {node})), 2)
          << "layout=" << layout << " node=" << node;
    }
  }
}

TEST(ZonesTest, TheLastNodeOfASmallZoneDoesNotGetAllLps) {
  const std::string layout = create_layout({30, 8, 1});
  const pb::Configuration degraded =
      place_layout(layout, place_layout(layout), {31, 32, 33, 34, 35, 36, 37});
  EXPECT_LT(list_replica_lps(degraded, 30).size(), 100);
}

TEST(ZonesTest, AnyHistoryEndsInAStablePlacementOverTwoZones) {
  // NOLINTNEXTLINE(cert-msc51-cpp,cert-msc32-c)
  std::mt19937 random(1);
  for (int trial = 0; trial < 30; ++trial) {
    std::string layout =
        create_layout({3 + random() % 20, 3 + random() % 20, 1 + random() % 4});
    std::ranges::shuffle(layout, random);
    pb::Configuration configuration =
        place_layout(std::string(layout.size(), ' '));
    const auto draw_node = [&]() -> NodeIndex {
      return random() % layout.size();
    };
    for (int step = 0; step < 5; ++step) {
      layout += layout[draw_node()];
      SCOPED_TRACE(layout);
      const std::set<NodeIndex> drained = {draw_node(), draw_node()};
      for (const auto& evicted :
           {std::set{draw_node(), draw_node()}, std::set<NodeIndex>()}) {
        configuration = place_layout(layout, configuration, evicted, drained);
        ASSERT_EQ(count_moved_replicas(
                      configuration,
                      place_layout(layout, configuration, evicted, drained)),
                  0);
      }
      ASSERT_GE(find_min_zone_count(configuration), 2);
    }
  }
}

TEST(ZonesTest, AvoidedNodesAreTheLastChoiceForVoters) {
  const std::vector<std::string> names = {"a", "a", "a", "b", "b", "c", "c"};
  EXPECT_THAT(choose_voters(names, {5}), testing::ElementsAre(0, 1, 3, 4, 6));
  EXPECT_THAT(choose_voters(names, {4, 5, 6}),
              testing::ElementsAre(0, 1, 2, 3, 4));
}

TEST(ZonesTest, RiskNamesItsCause) {
  pb::ClusterStatus status;
  pb::Configuration& configuration = *status.mutable_configuration();
  configuration = place_layout("aaabbbccc");
  *status.mutable_voters() = configuration.voters();
  EXPECT_EQ(describe_zone_risk(status.configuration(), status), "");
  status.set_missing_segment_count(7);
  EXPECT_THAT(describe_zone_risk(status.configuration(), status),
              HasSubstr("missing_segment_count=7"));
  for (const int index : {0, 1, 2})
    configuration.mutable_lps(9)->set_replicas(index, 3 + index);
  EXPECT_THAT(describe_zone_risk(status.configuration(), status),
              HasSubstr("\"b\" has all replicas of LP 9"));
  status.mutable_voters()->RemoveLast();
  EXPECT_THAT(describe_zone_risk(status.configuration(), status),
              HasSubstr("[3, 4] vote outside zone \"a\""));
  configuration.clear_voters();
  EXPECT_THAT(describe_zone_risk(status.configuration(), status),
              HasSubstr("\"a\" has the voters [0, 1, 2]"));
}

}  // namespace
}  // namespace twinwarp
