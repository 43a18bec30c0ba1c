#include "placement/primary_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "placement/placement.h"

namespace twinwarp {
namespace {

class PrimaryBalancerTest : public ::testing::Test {
 protected:
  PrimaryBalancerTest() {
    for (NodeIndex node = 0; node < 5; ++node) {
      configuration.add_members()->set_index(node);
    }
    place_lps({}, {}, 100, 3, configuration);
  }

  bool plan_primaries(const std::vector<int>& busy_seconds,
                      Duration remaining_time = kHour) {
    pb::Report report;
    for (NodeIndex node = 0; node < busy_seconds.size(); ++node) {
      (*report.mutable_bulk_busy_times())[node] = busy_seconds[node] * kSecond;
    }
    return balancer.plan_primaries(configuration, report, remaining_time);
  }

  pb::Configuration configuration;
  PrimaryBalancer balancer;
};

TEST_F(PrimaryBalancerTest, SlowNodeSimulatesFewerLpsAndKeepsItsReplicas) {
  ASSERT_TRUE(plan_primaries({10, 10, 30, 10, 10}));
  pb::Configuration next = configuration;
  balancer.apply_plan(next);

  EXPECT_THAT(list_primary_lps(next, 2).size(), testing::AnyOf(7, 8));
  for (NodeIndex node = 0; node < 5; ++node) {
    EXPECT_LE(list_primary_lps(next, node).size(), 24U);
    EXPECT_EQ(list_replica_lps(next, node),
              list_replica_lps(configuration, node));
  }
}

TEST_F(PrimaryBalancerTest, NoEpochEndsForASmallOrUncertainGain) {
  EXPECT_FALSE(plan_primaries({28, 28, 30, 28, 28}));
  EXPECT_FALSE(plan_primaries({1, 1, 3, 1, 1}));
  EXPECT_FALSE(plan_primaries({10, 10, 30, 10, 10}, 10 * kSecond));
  EXPECT_FALSE(plan_primaries({10, 10, 30, 10}));
  EXPECT_FALSE(balancer.cancel_plan());
}

TEST_F(PrimaryBalancerTest, TheEndOfTheCatchUpRestoresThePlacement) {
  ASSERT_TRUE(plan_primaries({10, 10, 30, 10, 10}));

  EXPECT_TRUE(balancer.cancel_plan());
  balancer.apply_plan(configuration);

  EXPECT_EQ(list_primary_lps(configuration, 2).size(), 20U);
  EXPECT_FALSE(balancer.cancel_plan());
}

}  // namespace
}  // namespace twinwarp
