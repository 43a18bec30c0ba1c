#include "api/admin/census_limit.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

TEST(CensusLimitTest, RefusesOnlyANewTimeUntilAnEarlierOneIsCommitted) {
  using enum plant::Parameter;
  constexpr std::size_t kObjectCount = 6000;
  CensusLimit limit;
  const auto is_admitted = [&](plant::Parameter parameter, Time time,
                               Time commit_point = 0) {
    const Reading change = {
        .time = time, .sensor = plant::get_parameter_sensor(0, parameter)};
    return limit.admit_changes({&change, 1}, kObjectCount, commit_point).ok();
  };
  for (Time time = 1; time <= 20; ++time)
    ASSERT_TRUE(is_admitted(kInventory, time));

  EXPECT_FALSE(is_admitted(kInventory, 21));
  EXPECT_FALSE(is_admitted(kMovePart, 21));
  EXPECT_TRUE(is_admitted(kInventory, 20));
  EXPECT_TRUE(is_admitted(kOrder, 21));
  EXPECT_TRUE(is_admitted(kInventory, 21, /*commit_point=*/1));
}

}  // namespace
}  // namespace twinwarp
