#include "flow/saturation_meter.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

bool is_saturated(std::uint32_t core_count, int cpu_percent, int reading_rate) {
  SaturationMeter meter(core_count);
  meter.record_tick(kSecond / 4, cpu_percent * kSecond / 400, reading_rate / 4);
  return meter.is_saturated();
}

TEST(SaturationMeterTest, NeedsReadingsAndCpuTimeOnASmallMachine) {
  EXPECT_TRUE(is_saturated(1, 40, 13'000));
  EXPECT_FALSE(is_saturated(1, 100, 6'000));
  EXPECT_FALSE(is_saturated(1, 15, 60'000));
  EXPECT_FALSE(is_saturated(4, 60, 60'000));
}

}  // namespace
}  // namespace twinwarp
