#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using ::testing::ElementsAre;

class FaultLimitTest : public ClusterFixture {
 protected:
  FaultLimitTest() {
    start_cluster({.node_count = 12});
    for (const NodeIndex node : {9, 10, 11})
      EXPECT_TRUE(set_drained(node, true).ok());
    get_cluster().run_for(10 * kSecond);
    EXPECT_THAT(list_members(0, pb::Member::DRAINED), ElementsAre(9, 10, 11));
  }
};

TEST_F(FaultLimitTest, NoRecoveryWaitsForDrainedNodes) {
  get_cluster().stop_nodes({9, 10, 11});
  const Time stop_time = get_cluster().get_time();
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_LT(get_cluster().get_time() - stop_time, 2 * kSecond);
}

TEST_F(FaultLimitTest, DrainedNodesWithFullDisksPreventNoRelief) {
  for (const NodeIndex node : {9, 10, 7}) {
    get_cluster().get_disk(node).is_full = true;
    get_cluster().run_for(2 * kSecond);
  }
  EXPECT_THAT(list_members(0, pb::Member::RELIEVED), ElementsAre(7));
  EXPECT_TRUE(write_reading(0, 7));
}

}  // namespace
}  // namespace twinwarp::scripted
