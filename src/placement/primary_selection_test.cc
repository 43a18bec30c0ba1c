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

TEST(PrimarySelectionTest, ADemotedReplicaIsTheLastSubstitute) {
  const pb::Configuration previous = create_single_lp({0, 1, 2, 3, 4});
  pb::Configuration next = previous;
  next.mutable_members(0)->set_is_silent(true);
  next.mutable_members(1)->set_is_demoted(true);
  select_primaries(previous, true, next);
  EXPECT_EQ(get_primary(next, 0), 2);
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

TEST(PrimarySelectionTest, AMoveToOtherNodesRetainsOneReplica) {
  const pb::Configuration previous = create_single_lp({0, 1, 2, 3, 4});
  pb::Configuration next = create_single_lp({5, 6, 7, 8, 9});
  next.mutable_members(0)->set_state(pb::Member::DRAINED);
  pb::Configuration zoned = next;
  EXPECT_TRUE(select_primaries(previous, true, next));
  EXPECT_THAT(list_log_members(next, 0), ElementsAre(1, 6, 5, 8, 9));

  for (const int node : {1, 8, 9}) zoned.mutable_members(node)->set_zone("a");
  EXPECT_TRUE(select_primaries(previous, true, zoned));
  EXPECT_THAT(list_log_members(zoned, 0), ElementsAre(1, 6, 5, 7, 9));
}

}  // namespace
}  // namespace twinwarp
