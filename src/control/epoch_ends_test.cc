#include "control/epoch_ends.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

// Epoch i ends at time i, for i from 1 to `epoch_count`.
pb::Configuration end_epochs(int epoch_count, std::uint64_t complete_epoch) {
  pb::Configuration configuration;
  for (int epoch = 1; epoch <= epoch_count; ++epoch) {
    pb::Configuration previous = configuration;
    previous.set_epoch(epoch);
    pb::RegisterValue value;
    value.set_commit_time(static_cast<std::int64_t>(epoch));
    set_epoch_ends(previous, value, complete_epoch, configuration);
  }
  return configuration;
}

TEST(EpochEndsTest, KeepsEveryEndSinceHistoryWasComplete) {
  const pb::Configuration configuration = end_epochs(200, 10);
  EXPECT_EQ(configuration.epoch_ends_size(), 191);
  EXPECT_EQ(configuration.epoch_ends(0).epoch(), 10);
}

TEST(EpochEndsTest, IsBoundedWhileHistoryIsComplete) {
  EXPECT_EQ(end_epochs(200, 200).epoch_ends_size(), kSpareEpochEndCount);
}

}  // namespace
}  // namespace twinwarp
