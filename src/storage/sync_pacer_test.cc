#include "storage/sync_pacer.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

TEST(SyncPacerTest, PacesOnlyWhileBothTheLogAndTheCpuAreBusy) {
  Time now = 0;
  Duration cpu_time = 0;
  SyncPacer pacer(now, cpu_time);
  const auto run_second = [&](std::size_t byte_count, Duration cpu_duration) {
    now += kSecond;
    cpu_time += cpu_duration;
    return pacer.record_sync(now, byte_count, [&] { return cpu_time; }) - now;
  };

  EXPECT_EQ(run_second(100'000, kSecond), 0);
  EXPECT_EQ(run_second(5'000'000, kSecond / 3), SyncPacer::kPacedInterval);
  EXPECT_EQ(run_second(5'000'000, kSecond / 10), 0);
}

}  // namespace
}  // namespace twinwarp
