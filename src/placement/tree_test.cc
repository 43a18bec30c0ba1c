#include "placement/tree.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>
#include <string>

namespace twinwarp {
namespace {

using Positions = std::map<NodeIndex, TreePosition>;

constexpr NodeIndex kRoot = 3;

pb::Configuration create_members(NodeIndex node_count,
                                 const std::set<NodeIndex>& evicted = {}) {
  pb::Configuration configuration;
  configuration.set_coordinator(kRoot);
  for (NodeIndex index = 0; index < node_count; ++index) {
    pb::Member& member = *configuration.add_members();
    member.set_index(index);
    if (evicted.contains(index)) member.set_state(pb::Member::EVICTED);
  }
  return configuration;
}

Positions list_positions(const pb::Configuration& configuration) {
  Positions positions;
  for (const pb::Member& member : configuration.members()) {
    if (member.state() == pb::Member::EVICTED) continue;
    positions[member.index()] =
        find_tree_position(configuration, member.index());
  }
  return positions;
}

class TreeSizeTest : public testing::TestWithParam<NodeIndex> {};
INSTANTIATE_TEST_SUITE_P(NodeCounts, TreeSizeTest,
                         testing::Values(5, 12, 13, 24, 92, 93, 250, 1000));

TEST_P(TreeSizeTest, TheTwoPathsOfANodeShareNoRelay) {
  const Positions positions = list_positions(create_members(GetParam(), {4}));
  EXPECT_TRUE(positions.at(kRoot).parents.empty());
  for (const auto& [node, position] : positions) {
    EXPECT_LE(position.children.size(), node == kRoot ? 10 : 16);
    if (node == kRoot) continue;
    ASSERT_EQ(position.parents.size(), position.parents.at(0) == kRoot ? 1 : 2);
    std::set<NodeIndex> relays = {node};
    for (NodeIndex relay : position.parents) {
      EXPECT_THAT(positions.at(relay).children, testing::Contains(node));
      for (; relay != kRoot; relay = positions.at(relay).parents.at(0))
        ASSERT_TRUE(relays.insert(relay).second) << "node=" << node;
    }
    // Each path has at most two relays.
    EXPECT_LE(relays.size(), 5);
  }
}

TEST(TreeTest, TheTwoParentsOfANodeAreInDifferentZones) {
  pb::Configuration configuration = create_members(90);
  for (pb::Member& member : *configuration.mutable_members())
    member.set_zone(std::to_string(member.index() / 30));
  for (const auto& [node, position] : list_positions(configuration)) {
    if (position.parents.size() < 2) continue;
    EXPECT_NE(position.parents[0] / 30, position.parents[1] / 30);
  }
}

TEST(TreeTest, AnEvictionChangesOnlyTheTreesAroundTheNode) {
  const Positions healthy = list_positions(create_members(250));
  for (const auto& [node, position] :
       list_positions(create_members(250, {100, 241}))) {
    if (node < 7) continue;
    std::vector<NodeIndex> expected = healthy.at(node).parents;
    std::ranges::replace(expected, 241U, 5U);
    EXPECT_EQ(position.parents, expected) << "node=" << node;
  }
}

TEST(TreeTest, NoLogOfFiveNeighborsHasTwoRelays) {
  for (const NodeIndex node_count : {80, 160, 494}) {
    std::vector<NodeIndex> relays =
        list_inner_tree_nodes(create_members(node_count));
    std::erase(relays, kRoot);
    std::ranges::sort(relays);
    EXPECT_EQ(std::ranges::adjacent_find(
                  relays, [](auto low, auto high) { return high - low < 5; }),
              relays.end())
        << "node_count=" << node_count;
  }
}

TEST(TreeTest, AStarvedRelayIsReplacedAndNoOther) {
  pb::Configuration configuration = create_members(160);
  for (pb::Member& member : *configuration.mutable_members()) {
    member.set_zone(std::to_string(member.index() % 3));
    member.mutable_load()->set_stall_milliseconds(300);
  }
  std::vector<NodeIndex> expected = list_inner_tree_nodes(configuration);
  const NodeIndex starved = expected[2];
  const auto set_stall = [&](NodeIndex node, std::uint32_t milliseconds) {
    configuration.mutable_members(static_cast<int>(node))
        ->mutable_load()
        ->set_stall_milliseconds(milliseconds);
  };
  set_stall(expected[0], 1500);
  set_stall(starved, 5000);

  const std::vector<NodeIndex> relays = list_inner_tree_nodes(configuration);

  EXPECT_THAT(relays, testing::Not(testing::Contains(starved)));
  EXPECT_NE(relays[2] % 3, relays[3] % 3);
  expected[2] = relays[2];
  EXPECT_EQ(relays, expected);
}

}  // namespace
}  // namespace twinwarp
