#include "placement/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace twinwarp {
namespace {

using testing::SizeIs;

constexpr LpIndex kLpCount = 400;

pb::Configuration create_configuration(NodeIndex node_count,
                                       const pb::Configuration& previous = {},
                                       const std::set<NodeIndex>& evicted = {},
                                       LpIndex lp_count = kLpCount) {
  pb::Configuration configuration;
  for (NodeIndex index = 0; index < node_count; ++index) {
    pb::Member& member = *configuration.add_members();
    member.set_index(index);
    if (evicted.contains(index)) member.set_state(pb::Member::EVICTED);
  }
  place_lps(previous, {}, lp_count, 3, configuration);
  return configuration;
}

std::set<NodeIndex> get_replica_set(const pb::Configuration& configuration,
                                    LpIndex lp) {
  const auto& replicas = get_replicas(configuration, lp);
  return {replicas.begin(), replicas.end()};
}

TEST(PlacementTest, BalancesPrimariesAndReplicas) {
  const pb::Configuration configuration = create_configuration(50);
  for (NodeIndex node = 0; node < 50; ++node) {
    EXPECT_THAT(list_primary_lps(configuration, node), SizeIs(8));
    EXPECT_THAT(list_replica_lps(configuration, node), SizeIs(24));
  }
}

TEST(PlacementTest, OnlyTheLpsOfTheControlNodesLeaveTheirHomesFrom64Nodes) {
  EXPECT_THAT(list_primary_lps(create_configuration(63), 0), SizeIs(7));
  const pb::Configuration configuration = create_configuration(80);
  for (LpIndex lp = 0; lp < kLpCount; ++lp) {
    EXPECT_THAT(list_log_members(configuration, lp),
                testing::AllOf(SizeIs(5), testing::Each(testing::Ge(5))));
    if (lp >= 25) {
      EXPECT_EQ(get_primary(configuration, lp), lp / 5);
    }
  }
  for (NodeIndex node = 5; node < 80; ++node)
    EXPECT_LE(list_replica_lps(configuration, node).size(), 25);
}

TEST(PlacementTest, TheNextTwoActiveNodesAreWitnesses) {
  EXPECT_THAT(list_log_members(create_configuration(8), 0),
              testing::ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(list_log_members(create_configuration(8, {}, {1}), 0),
              testing::ElementsAre(0, 2, 3, 4, 5));
  EXPECT_THAT(list_log_members(create_configuration(5, {}, {1, 3}), 0),
              testing::ElementsAre(0, 2, 4));
}

TEST(PlacementTest, ControlNodesOfALargeClusterHoldNoLpsOfALargePlant) {
  const pb::Configuration configuration =
      create_configuration(80, {}, {}, 4500);
  for (NodeIndex node = 0; node < 80; ++node) {
    EXPECT_THAT(list_primary_lps(configuration, node),
                SizeIs(node < 5 ? 0 : 60));
    EXPECT_THAT(list_replica_lps(configuration, node),
                SizeIs(node < 5 ? 0 : 180));
  }
  EXPECT_THAT(list_ring_neighbors(configuration, 79, 2),
              testing::ElementsAre(5, 6, 77, 78));
  EXPECT_THAT(list_primary_lps(create_configuration(30, {}, {}, 4500), 0),
              SizeIs(150));
}

TEST(PlacementTest, ControlNodesHoldLpsIfTooFewOtherNodesAreActive) {
  std::set<NodeIndex> evicted;
  for (NodeIndex node = 7; node < 80; ++node) evicted.insert(node);
  const pb::Configuration healthy = create_configuration(80, {}, {}, 4500);
  const pb::Configuration degraded =
      create_configuration(80, healthy, evicted, 4500);
  for (LpIndex lp = 0; lp < 4500; ++lp) {
    ASSERT_THAT(get_replica_set(degraded, lp),
                testing::AllOf(SizeIs(3), testing::Each(testing::Lt(7))));
  }
  EXPECT_EQ(create_configuration(80, degraded, {}, 4500).SerializeAsString(),
            healthy.SerializeAsString());
}

TEST(PlacementTest, FailureMovesOnlyItsLpsAndRejoinRestoresThem) {
  for (const NodeIndex node_count : {50, 80}) {
    const NodeIndex last = node_count - 1;
    const pb::Configuration healthy = create_configuration(node_count);
    const pb::Configuration degraded =
        create_configuration(node_count, healthy, {0, last});
    for (LpIndex lp = 0; lp < kLpCount; ++lp) {
      const std::set<NodeIndex> replicas = get_replica_set(degraded, lp);
      EXPECT_THAT(replicas, SizeIs(3));
      EXPECT_FALSE(replicas.contains(0) || replicas.contains(last));
      EXPECT_EQ(replicas == get_replica_set(healthy, lp),
                !is_replica(healthy, lp, 0) && !is_replica(healthy, lp, last));
    }
    EXPECT_EQ(create_configuration(node_count, degraded).SerializeAsString(),
              healthy.SerializeAsString());
  }
}

TEST(PlacementTest, AddedNodeTakesItsShareAndNothingElseMoves) {
  const pb::Configuration before = create_configuration(7);
  const pb::Configuration after = create_configuration(8, before);
  EXPECT_THAT(list_primary_lps(after, 7), SizeIs(kLpCount / 8));
  for (LpIndex lp = 0; lp < kLpCount; ++lp) {
    EXPECT_THAT(get_primary(after, lp),
                testing::AnyOf(get_primary(before, lp), 7));
  }
}

TEST(PlacementTest, RingNeighborsWrapAroundAndSkipEvictedNodes) {
  EXPECT_THAT(list_ring_neighbors(create_configuration(50, {}, {2}), 1, 2),
              testing::ElementsAre(3, 4, 49, 0));
}

}  // namespace
}  // namespace twinwarp
