#include "api/node_calls.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

TEST(ReachabilityProbeTest, ALargeClusterIsProbedOnlyAfterALongStop) {
  pb::ClusterStatus status;
  status.set_now(2 * kSecond);
  EXPECT_TRUE(needs_reachability_probe(status, 5));
  EXPECT_FALSE(needs_reachability_probe(status, 1000));

  status.set_now(kMinute);
  EXPECT_TRUE(needs_reachability_probe(status, 1000));

  status.mutable_flow_limit();
  EXPECT_FALSE(needs_reachability_probe(status, 1000));

  status.set_healthy(true);
  EXPECT_FALSE(needs_reachability_probe(status, 5));
}

}  // namespace
}  // namespace twinwarp
