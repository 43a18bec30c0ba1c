#include "scenario/run/round_pacer.h"

#include <gtest/gtest.h>

#include <random>

namespace twinwarp {
namespace {

TEST(RoundPacerTest, HorizonNeverDecreasesAndCoversGvt) {
  constexpr Time kEndTime = 100 * kHour;
  std::mt19937_64 random(1);
  const auto draw_value = [&] {
    return static_cast<Duration>(random() >> (26 + random() % 38));
  };
  RoundPacer pacer({}, 0, kEndTime);
  while (pacer.get_gvt() <= kEndTime) {
    const Time previous_horizon = pacer.get_horizon();
    pacer.record_round({.gvt = pacer.get_gvt() + draw_value(),
                        .round_duration_sum = draw_value(),
                        .max_busy_duration = draw_value(),
                        .max_executed_count = random() % 100'000,
                        .max_rolled_back_count = random() % 100'000});
    ASSERT_GE(pacer.get_horizon(), previous_horizon);
    ASSERT_GE(pacer.get_horizon(), std::min(pacer.get_gvt(), kEndTime));
    ASSERT_LE(pacer.get_horizon(), kEndTime);
  }
}

// Returns the window after rounds that each undo `event_count` events and
// execute as many, on a worker that is rarely scheduled.
Duration measure_final_window(std::uint64_t event_count) {
  RoundPacer pacer({.initial_window = kMinute}, 0, 1000 * kHour);
  for (int round = 0; round < 100; ++round) {
    pacer.record_round(
        {.gvt = pacer.get_gvt() + (pacer.get_horizon() - pacer.get_gvt()) / 20,
         .round_duration_sum = 100 * kMillisecond,
         .max_busy_duration = 100 * kMillisecond,
         .max_executed_count = event_count,
         .max_rolled_back_count = event_count});
  }
  return pacer.get_horizon() - pacer.get_gvt();
}

TEST(RoundPacerTest, WindowShrinksOnlyIfRollbacksTakeLong) {
  EXPECT_GE(measure_final_window(100), kMinute);
  EXPECT_LT(measure_final_window(100'000), kSecond);
}

TEST(RoundPacerTest, WindowKeepsTheLogWithinItsBudget) {
  constexpr Duration kFittingWindow = kMinute;
  for (const Duration initial_window : {kSecond, kHour}) {
    RoundPacer pacer({.initial_window = initial_window}, 0, 1000 * kHour);
    double usage = 0;
    for (int round = 0; round < 200; ++round) {
      usage = static_cast<double>(pacer.get_horizon() - pacer.get_gvt()) /
              kFittingWindow;
      pacer.record_round({.gvt = pacer.get_horizon() + 1,
                          .max_executed_count = 1,
                          .max_log_usage = usage});
    }
    EXPECT_GT(usage, 0.5);
    EXPECT_LT(usage, 1);
  }
}

}  // namespace
}  // namespace twinwarp
