#include "scenario/extension.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace twinwarp {
namespace {

// Returns the horizon of each repetition of an 8 h request that never settles.
std::vector<Duration> list_repeated_hours(std::size_t object_count) {
  pb::ScenarioRequest request;
  request.set_horizon(8 * kHour);
  request.set_sample_interval(kHour);
  request.mutable_settling()->set_is_extensible(true);
  request.mutable_settling()->set_min_extended_horizon(20 * kHour);
  std::vector<Duration> hours;
  while (const auto repetition = lengthen_extension(request, object_count)) {
    request = *repetition;
    hours.push_back(request.horizon() / kHour);
  }
  return hours;
}

TEST(ExtensionTest, LargerPlantGetsFewerRepetitions) {
  using testing::ElementsAre;
  EXPECT_THAT(list_repeated_hours(17'000), ElementsAre(20, 40, 80, 160, 168));
  EXPECT_THAT(list_repeated_hours(60'000), ElementsAre(20, 40));
  EXPECT_THAT(list_repeated_hours(750'000), ElementsAre(20));
}

TEST(ExtensionTest, PrecisionJudgesEachExtensionWithTheFinalCount) {
  pb::ScenarioRequest request;
  request.set_horizon(8 * kHour);
  request.set_sample_interval(kHour);
  request.mutable_precision()->set_half_width(1);
  request.mutable_settling()->set_is_extensible(true);
  const auto complete_runs = [&](std::uint32_t count, bool is_settled) {
    const auto next = select_next_extension(request, count, is_settled, 1);
    request = next.value_or(request);
    return next ? next->horizon() / kHour : 0;
  };
  EXPECT_EQ(complete_runs(6, false), 16);
  EXPECT_EQ(complete_runs(9, true), 8);
  EXPECT_EQ(request.settling().min_replication_count(), 9);
  EXPECT_FALSE(request.has_extension());
  EXPECT_EQ(complete_runs(9, false), 16);
  EXPECT_EQ(complete_runs(9, true), 0);
}

}  // namespace
}  // namespace twinwarp
