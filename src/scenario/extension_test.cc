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

}  // namespace
}  // namespace twinwarp
