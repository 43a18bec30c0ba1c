#include "history/segment_layout.h"

#include <gtest/gtest.h>

#include <ctime>

namespace twinwarp {
namespace {

TEST(SegmentLayoutCostTest, OldSegmentsAreFoundInOnePassOverTheVersions) {
  constexpr VersionIndex kVersionCount = 10000;
  SegmentLayout::Versions versions;
  for (VersionIndex version = 0; version < kVersionCount; ++version)
    versions.push_back({.begin_time = kHour + version * 7 * kSecond});
  const SegmentLayout layout(kMinute, 4, versions);
  const std::clock_t start = std::clock();
  for (VersionIndex version = 0; version < 100; ++version) {
    const Time begin_time = versions[version].begin_time;
    const SegmentId id = layout.find_segment(3, begin_time + 1);
    EXPECT_EQ(layout.get_version(id), version);
    EXPECT_EQ(layout.get_begin_time(id), begin_time);
  }
  // One pass for each later version takes 10^10 steps.
  EXPECT_LT(std::clock() - start, 2 * CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace twinwarp
