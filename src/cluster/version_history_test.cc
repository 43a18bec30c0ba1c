#include "cluster/version_history.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

// Returns has_exact_switch for each switch of a cluster of model version 1.
std::vector<bool> list_exact_switches(
    const std::vector<ModelVersion>& model_versions) {
  pb::Genesis genesis;
  genesis.set_model_version(1);
  for (const ModelVersion model_version : model_versions)
    genesis.add_switches()->set_model_version(model_version);
  std::vector<bool> results;
  for (VersionIndex version = 1; version <= get_newest_version(genesis);
       ++version)
    results.push_back(has_exact_switch(genesis, version));
  return results;
}

TEST(VersionHistoryTest, SwitchesKeepTheAnswersOfTheLastEarlierRelease) {
  EXPECT_EQ(list_exact_switches({2}), std::vector({true}));
  EXPECT_EQ(list_exact_switches({2, 4}), std::vector({true, true}));
  EXPECT_EQ(list_exact_switches({2, 3, 3, 4, 4}),
            std::vector({false, false, false, true, true}));
}

}  // namespace
}  // namespace twinwarp
