#include "simulator/simulation.h"

#include <gtest/gtest.h>

#include <set>

namespace twinwarp::simulator {
namespace {

constexpr std::uint64_t kSeedCount = 30;

// CTest runs the groups in parallel.
constexpr std::uint64_t kSeedGroupSize = 5;

// The parameter is the first seed of a group.
class SeedGroupTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SeedGroupTest, SeedDeterminesEveryMessage) {
  for (std::uint64_t offset = 0; offset < kSeedGroupSize; ++offset) {
    const std::uint64_t seed = GetParam() + offset;
    const std::uint64_t fingerprint =
        run_simulation({.seed = seed}).fingerprint;
    EXPECT_EQ(run_simulation({.seed = seed}).fingerprint, fingerprint)
        << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Simulation, SeedGroupTest,
                         testing::Range(std::uint64_t{0}, kSeedCount,
                                        kSeedGroupSize));

TEST(SimulationTest, SeedsHaveDistinctFingerprints) {
  std::set<std::uint64_t> fingerprints;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed)
    fingerprints.insert(run_simulation({.seed = seed}).fingerprint);
  EXPECT_EQ(fingerprints.size(), kSeedCount);
}

TEST(SimulationTest, SomeSeedSwitchesTheModelVersionTwice) {
  std::uint64_t seed = 0;
  while (run_simulation({.seed = seed}).version_switch_count < 2) {
    ASSERT_LT(++seed, 200U);
  }
}

TEST(SimulationTest, SomeSeedAppliesThreeRevisions) {
  std::uint64_t seed = 0;
  while (run_simulation({.seed = seed}).revision_count < 3) {
    ASSERT_LT(++seed, 200U);
  }
}

// From 12 nodes the tree of directives has interior nodes.
TEST(SimulationTest, FortyNodesRollBackAcrossNodesAndKeepThePromises) {
  const SimulationReport report = run_simulation({.node_count = 40});

  EXPECT_GT(report.fault_count, 0U);
  EXPECT_GT(report.reading_count, 0U);
  EXPECT_GT(report.rolled_back_count, 0U);
  EXPECT_GT(report.remote_anti_message_count, 0U);
}

}  // namespace
}  // namespace twinwarp::simulator
