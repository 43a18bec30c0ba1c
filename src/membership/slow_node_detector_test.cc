#include "membership/slow_node_detector.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace twinwarp {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr NodeLoad kLightLoad{
    .slowness = 0.1, .cpu_share = 0.2, .utilization = 0.2};
constexpr NodeLoad kStarvedLoad{
    .slowness = 2, .cpu_share = 0.1, .utilization = 1};

// Reports `loads` for 2 s, while the commit point advances at `commit_speed`.
std::vector<NodeIndex> detect_slow_nodes(std::vector<NodeLoad> loads,
                                         int commit_speed = 1) {
  pb::LoadReport report;
  for (NodeIndex node = 0; node < loads.size(); ++node) {
    loads[node].node = node;
    merge_load_report(create_load_report(loads[node]), report);
  }
  SlowNodeDetector detector;
  for (Time time = 0; time < 2 * kSecond; time += 100 * kMillisecond) {
    auto nodes = detector.record_report(report, time * commit_speed, time);
    if (!nodes.empty()) return nodes;
  }
  return {};
}

TEST(SlowNodeDetectorTest, RelievesUpToTwoStarvedNodes) {
  EXPECT_THAT(detect_slow_nodes({kLightLoad, kStarvedLoad, kStarvedLoad}),
              ElementsAre(1, 2));
  EXPECT_THAT(
      detect_slow_nodes({kStarvedLoad, kStarvedLoad, {.slowness = 0.6}}),
      IsEmpty());
}

TEST(SlowNodeDetectorTest, ASlowParentExplainsTheRoundTripsOfItsLeaves) {
  const NodeLoad leaf{.slowness = 2, .is_ambiguous = true};
  EXPECT_THAT(detect_slow_nodes({kStarvedLoad, leaf, leaf}), ElementsAre(0));
  EXPECT_THAT(detect_slow_nodes({kLightLoad, leaf}), ElementsAre(1));
}

TEST(SlowNodeDetectorTest, DoesNotMoveWorkThatWouldSaturateAnyNode) {
  EXPECT_THAT(
      detect_slow_nodes(
          {kLightLoad, {.slowness = 2, .cpu_share = 0.9, .utilization = 1}}),
      IsEmpty());
}

TEST(SlowNodeDetectorTest, DoesNotMoveWorkToBusyNodes) {
  EXPECT_THAT(
      detect_slow_nodes({kStarvedLoad, {.cpu_share = 0.1, .utilization = 0.6}}),
      IsEmpty());
}

TEST(SlowNodeDetectorTest, OnlyASlowNodeWithoutCpuTimeIsStarved) {
  EXPECT_TRUE(has_starved_nodes(create_load_report(kStarvedLoad)));
  EXPECT_FALSE(has_starved_nodes(create_load_report({})));
  EXPECT_FALSE(
      has_starved_nodes(create_load_report({.slowness = 2, .cpu_share = 0.4})));
}

TEST(SlowNodeDetectorTest, RelievesNobodyWhileCommitCatchesUp) {
  EXPECT_THAT(detect_slow_nodes({kLightLoad, kStarvedLoad}, 5), IsEmpty());
}

}  // namespace
}  // namespace twinwarp
