#include <gtest/gtest.h>

#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {
namespace {

TEST(MessengerTest, AResetReportsPossibleLossOnEveryLane) {
  ScriptedCluster cluster;
  Messenger& messenger = cluster.start_stub(0).messenger;
  std::size_t failure_count = 0;
  for (const Lane lane : {Lane::kLive, Lane::kBulk, Lane::kScenario}) {
    messenger.add_failure_listener([&](NodeIndex) { ++failure_count; }, lane);
  }
  messenger.reset_link(1);
  EXPECT_EQ(failure_count, kLaneCount);
}

}  // namespace
}  // namespace twinwarp::scripted
