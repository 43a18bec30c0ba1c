#include "membership/stall_meter.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

void record_windows(StallMeter& meter, int count, double delay_share,
                    double cpu_share = 0.05) {
  for (; count > 0; --count) meter.record_window(delay_share, cpu_share);
}

TEST(StallMeterTest, IgnoresOnePauseAndABusyNode) {
  StallMeter meter;
  record_windows(meter, 4, 1);
  EXPECT_FALSE(meter.is_slow());
  record_windows(meter, 100, 0.2, 0.6);
  EXPECT_FALSE(meter.is_slow());
}

TEST(StallMeterTest, ReportsRepeatedSuspensionsUntilTheyEnd) {
  StallMeter meter;
  record_windows(meter, 8, 0.15);
  EXPECT_TRUE(meter.is_slow());
  record_windows(meter, 200, 0.03);
  EXPECT_TRUE(meter.is_slow());
  record_windows(meter, 40, 0);
  EXPECT_FALSE(meter.is_slow());
}

TEST(StallMeterTest, NoMachineIsSlowAloneAroundACommonStall) {
  StallMeter worst;
  StallMeter other;
  for (int window = 0; window < 100; ++window) {
    const bool is_stalling = window < 32;
    record_windows(worst, 1, is_stalling ? 0.12 : 0);
    record_windows(other, 1, is_stalling ? 0.07 : 0);
    EXPECT_TRUE(worst.get_slowness() < 1 || other.get_slowness() >= 0.5)
        << "window=" << window;
  }
  record_windows(worst, 8, 0.15);
  EXPECT_EQ(worst.get_slowness(), 1);
}

TEST(StarvationMeterTest, NeedsConsecutiveLateWindowsWithoutCpuTime) {
  const auto is_starved = [](int count, double delay_share, double cpu_share) {
    StarvationMeter meter;
    for (int window = 0; window < 20; ++window) meter.record_window(1, 0);
    meter.record_window(0, 0);
    for (int window = 0; window < count; ++window)
      meter.record_window(delay_share, cpu_share);
    return meter.is_starved();
  };
  EXPECT_TRUE(is_starved(8, 0.95, 0.01));
  EXPECT_FALSE(is_starved(7, 0.95, 0.01));
  EXPECT_FALSE(is_starved(8, 0.5, 0.01));
  EXPECT_FALSE(is_starved(8, 0.95, 0.9));
}

}  // namespace
}  // namespace twinwarp
