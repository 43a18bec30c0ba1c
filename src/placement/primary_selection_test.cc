#include "placement/primary_selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "placement/placement.h"

namespace twinwarp {
namespace {

using ::testing::ElementsAre;

// Ten nodes, and one LP whose first three `members` are its replicas.
pb::Configuration create_single_lp(const std::vector<NodeIndex>& members) {
  pb::Configuration configuration;
  for (NodeIndex node = 0; node < 10; ++node)
    configuration.add_members()->set_index(node);
  pb::LpPlacement& placement = *configuration.add_lps();
  placement.mutable_replicas()->Assign(members.begin(), members.begin() + 3);
  placement.mutable_witnesses()->Assign(members.begin() + 3, members.end());
  return configuration;
}

TEST(PrimarySelectionTest, ANewMemberBecomesPrimaryOnlyAfterItsCopy) {
  const pb::Configuration target = create_single_lp({0, 1, 2, 3, 4});
  pb::Configuration first = target;
  EXPECT_TRUE(select_primaries(create_single_lp({2, 1, 3, 4, 5}), true, first));
  EXPECT_EQ(get_primary(first, 0), 2);

  for (const bool is_complete : {false, true}) {
    pb::Configuration second = target;
    EXPECT_EQ(select_primaries(first, is_complete, second), !is_complete);
    EXPECT_EQ(get_primary(second, 0), is_complete ? 0 : 2);
  }
}

TEST(PrimarySelectionTest, NoReturningNodeBecomesPrimaryOnlyForBalance) {
  // Node 0 has led all LPs while nodes 5 to 9 were evicted.
  pb::Configuration previous = create_single_lp({0, 1, 2, 3, 4});
  pb::Configuration next = create_single_lp({0, 5, 1, 2, 3});
  for (NodeIndex lp = 1; lp < 20; ++lp) {
    *previous.add_lps() = previous.lps(0);
    *next.add_lps() = create_single_lp({0, 5 + lp % 5, 1, 2, 3}).lps(0);
  }
  select_primaries(previous, true, next);
  EXPECT_THAT(list_primaries(next), ElementsAre(0, 1));
}

TEST(PrimarySelectionTest, ADemotedReplicaIsTheLastSubstitute) {
  const pb::Configuration previous = create_single_lp({0, 1, 2, 3, 4});
  pb::Configuration next = previous;
  next.mutable_members(0)->set_is_silent(true);
  next.mutable_members(1)->set_is_demoted(true);
  select_primaries(previous, true, next);
  EXPECT_EQ(get_primary(next, 0), 2);
}

// LP i has the replicas i, i + 1 and i + 2. Returns the primaries after
// `previous`, which is then replaced.
std::vector<NodeIndex> select_on_ring(const std::vector<int>& stall_times,
                                      pb::Configuration& previous,
                                      int cpu_percent = 10) {
  pb::Configuration next;
  const auto count = static_cast<NodeIndex>(stall_times.size());
  for (NodeIndex node = 0; node < count; ++node) {
    pb::Member& member = *next.add_members();
    member.set_index(node);
    member.mutable_load()->set_stall_milliseconds(stall_times[node]);
    member.mutable_load()->set_cpu_percent(cpu_percent);
    pb::LpPlacement& placement = *next.add_lps();
    placement.set_home(node);
    for (const NodeIndex offset : {0, 1, 2})
      placement.add_replicas((node + offset) % count);
  }
  const pb::Configuration initial = next;
  EXPECT_FALSE(select_primaries(previous.lps().empty() ? initial : previous,
                                true, next));
  previous = next;
  std::vector<NodeIndex> primaries;
  for (LpIndex lp = 0; lp < count; ++lp)
    primaries.push_back(get_primary(next, lp));
  return primaries;
}

TEST(PrimarySelectionTest, AQuietNodeMakesRoomForTheLpsOfNoisyNodes) {
  pb::Configuration previous;
  EXPECT_THAT(select_on_ring({900, 800, 0, 0, 0, 150}, previous),
              ElementsAre(2, 3, 2, 3, 4, 5));
  previous.Clear();
  // Node 2 would otherwise have three LPs.
  EXPECT_THAT(select_on_ring({900, 800, 0, 700, 0, 0}, previous),
              ElementsAre(2, 2, 4, 5, 4, 5));
}

TEST(PrimarySelectionTest, AQuietNodeGetsAtMostTwoShares) {
  for (const NodeIndex node_count : {31, 32}) {
    std::vector<int> stall_times(node_count, 900);
    stall_times[2] = 0;
    pb::Configuration previous;
    EXPECT_EQ(std::ranges::count(select_on_ring(stall_times, previous), 2), 2);
  }
}

TEST(PrimarySelectionTest, BothOtherReplicasGetPartOfALargeShare) {
  pb::Configuration previous;
  for (NodeIndex node = 0; node < 45; ++node)
    previous.add_members()->set_index(node);
  pb::Configuration next = previous;
  place_lps({}, {}, 40 * 32, 3, previous);
  place_lps(previous, {}, 40 * 32, 3, next);
  next.mutable_members(20)->set_is_silent(true);
  next.mutable_members(21)->set_is_demoted(true);
  select_primaries(previous, true, next);
  EXPECT_EQ(list_primary_lps(next, 21).size(), 48);
  EXPECT_EQ(list_primary_lps(next, 22).size(), 48);
}

// Returns the LP counts of `noisy` and its two successors, of 40 nodes that
// have 32 or 33 LPs each.
std::vector<std::size_t> relieve_noisy_node(NodeIndex noisy) {
  constexpr LpIndex kLpCount = 40 * 32 + 10;
  pb::Configuration previous;
  for (NodeIndex node = 0; node < 45; ++node)
    previous.add_members()->set_index(node);
  pb::Configuration next = previous;
  place_lps({}, {}, kLpCount, 3, previous);
  place_lps(previous, {}, kLpCount, 3, next);
  next.mutable_members(static_cast<int>(noisy))
      ->mutable_load()
      ->set_stall_milliseconds(900);
  // These would make room.
  for (const int offset : {3, 4}) {
    next.mutable_members(static_cast<int>(noisy) + offset)
        ->mutable_load()
        ->set_is_saturated(true);
  }
  select_primaries(previous, true, next);
  std::vector<std::size_t> counts;
  for (const NodeIndex offset : {0, 1, 2})
    counts.push_back(list_primary_lps(next, noisy + offset).size());
  return counts;
}

TEST(PrimarySelectionTest, ANoisyNodeKeepsNoneOfAnUnevenShare) {
  EXPECT_EQ(relieve_noisy_node(5)[0], 0);
}

TEST(PrimarySelectionTest, ARelayGetsNoPartOfALargeShare) {
  // Node 36 is a relay.
  EXPECT_THAT(relieve_noisy_node(35), ElementsAre(15, 32, 50));
}

TEST(PrimarySelectionTest, AnLpReturnsAtHalfOfTheStallTimeThatMovedIt) {
  pb::Configuration previous;
  for (const auto& [stall_time, primary] :
       {std::pair(150, 0), {250, 1}, {150, 1}, {50, 0}}) {
    EXPECT_EQ(select_on_ring({stall_time, 0, 0, 0, 0}, previous)[0], primary)
        << "stall_time=" << stall_time;
  }
}

TEST(PrimarySelectionTest, ABusyNodeGetsNoLpsOfANoisyNode) {
  pb::Configuration previous;
  for (const auto& [cpu_percent, primary] :
       {std::pair(40, 0), {25, 1}, {50, 1}, {70, 0}}) {
    EXPECT_EQ(select_on_ring({900, 0, 0, 0, 0}, previous, cpu_percent)[0],
              primary)
        << "cpu_percent=" << cpu_percent;
  }
}

TEST(PrimarySelectionTest, NoEpochFollowsToChangeTheSubstituteOfAHomeNode) {
  pb::Configuration next = create_single_lp({1, 2, 3, 4, 5});
  EXPECT_FALSE(
      select_primaries(create_single_lp({2, 1, 0, 3, 4}), false, next));
  EXPECT_EQ(get_primary(next, 0), 2);
}

TEST(PrimarySelectionTest, ARestartedPrimaryWaitsUnlessAllHaveRestarted) {
  const pb::Configuration previous = create_single_lp({0, 1, 2, 3, 4});
  for (const int restarted_count : {2, 5}) {
    pb::Configuration next = previous;
    for (int node = 0; node < restarted_count; ++node)
      next.mutable_members(node)->set_incarnation(1);
    EXPECT_EQ(select_primaries(previous, true, next), restarted_count == 2);
    EXPECT_EQ(get_primary(next, 0), restarted_count == 2 ? 2 : 0);
  }
}

TEST(PrimarySelectionTest, AMoveToOtherNodesRetainsOneReplicaAndAQuorum) {
  const pb::Configuration previous = create_single_lp({0, 1, 2, 3, 4});
  pb::Configuration next = create_single_lp({5, 6, 7, 8, 9});
  next.mutable_members(0)->set_state(pb::Member::DRAINED);
  pb::Configuration zoned = next;
  EXPECT_TRUE(select_primaries(previous, true, next));
  EXPECT_THAT(list_log_members(next, 0), ElementsAre(1, 6, 5, 3, 2));

  for (const int node : {1, 2, 3, 8, 9})
    zoned.mutable_members(node)->set_zone("a");
  EXPECT_TRUE(select_primaries(previous, true, zoned));
  EXPECT_THAT(list_log_members(zoned, 0), ElementsAre(1, 6, 5, 4, 2));
}

TEST(PrimarySelectionTest, EachEpochOfAMoveKeepsAQuorumAndAddsAMember) {
  for (const std::vector<NodeIndex>& members :
       {std::vector<NodeIndex>{5, 6, 7, 8, 9}, {5, 6, 7, 8}}) {
    const pb::Configuration target = create_single_lp(members);
    pb::Configuration previous = create_single_lp({0, 1, 2, 3, 4});
    bool has_deferred_move = true;
    for (std::size_t count = 0; count <= members.size(); ++count) {
      pb::Configuration next = target;
      has_deferred_move = select_primaries(previous, true, next);
      int kept_count = 0;
      for (const NodeIndex node : list_log_members(previous, 0))
        kept_count += std::ranges::count(list_log_members(next, 0), node) > 0;
      EXPECT_GE(kept_count, 3) << "count=" << count;
      previous = next;
    }
    EXPECT_FALSE(has_deferred_move);
    EXPECT_EQ(list_log_members(previous, 0), members);
  }
}

}  // namespace
}  // namespace twinwarp
