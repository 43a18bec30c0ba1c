#include "placement/load_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "placement/placement.h"

namespace twinwarp {
namespace {

// Node 2 is the primary of the LPs 12 to 17, whose backups are 3 and 4.
class LoadBalancerTest : public ::testing::Test {
 protected:
  LoadBalancerTest() {
    for (NodeIndex node = 0; node < 5; ++node)
      configuration.add_members()->set_index(node);
    place_lps({}, {}, 30, 3, configuration);
  }

  bool report_window(float other_share, LpIndex busy_lp_count) {
    pb::Report report;
    ++window_count_;
    for (NodeIndex node = 0; node < 5; ++node) {
      pb::NodeLoad& load = (*report.mutable_node_loads())[node];
      load.set_window_number(window_count_);
      load.set_cpu_share(node == 2 ? 1 : other_share);
      load.set_is_hot(load.cpu_share() > 0.7F);
      for (LpIndex index = 0; index < (node == 2 ? busy_lp_count : 6); ++index)
        (*load.mutable_reading_counts())[6 * node + index] = 50'000;
    }
    balancer.record_loads(report);
    return balancer.plan_primaries(configuration);
  }

  pb::Configuration configuration;
  LoadBalancer balancer;

 private:
  std::uint64_t window_count_ = 0;
};

TEST_F(LoadBalancerTest, TheReplicasOfAHotNodeShareItsLps) {
  EXPECT_FALSE(report_window(0.05F, 6));
  ASSERT_TRUE(report_window(0.05F, 6));
  pb::Configuration next = configuration;
  balancer.apply_plan(next);

  std::vector<std::size_t> lp_counts;
  for (NodeIndex node = 0; node < 5; ++node) {
    lp_counts.push_back(list_primary_lps(next, node).size());
    EXPECT_EQ(list_replica_lps(next, node),
              list_replica_lps(configuration, node));
  }
  EXPECT_THAT(lp_counts, testing::ElementsAre(6, 6, 2, 8, 8));
}

TEST_F(LoadBalancerTest, NothingMovesToBusyReplicasOrForOneHotLp) {
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(report_window(0.8F, 6));
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(report_window(0.05F, 1));
}

}  // namespace
}  // namespace twinwarp
