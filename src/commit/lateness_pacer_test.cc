#include "commit/lateness_pacer.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

// `lateness` is 1 s, and the running time equals the cluster's time.
class LatenessPacerTest : public ::testing::Test {
 protected:
  void run_for(Duration duration) {
    now_ += duration;
    pacer_.advance_time(now_, kSecond);
  }
  void interrupt_commit(Duration duration) {
    const Duration excess_lag = get_excess_lag() + duration;
    now_ += duration;
    pacer_.record_interruption(now_ - kSecond - excess_lag, excess_lag, kSecond,
                               now_);
  }
  Duration get_excess_lag() const {
    return now_ - kSecond - std::min(now_ - kSecond, pacer_.get_limit(now_));
  }

  LatenessPacer pacer_;
  Time now_ = kHour;
};

TEST_F(LatenessPacerTest, EachInterruptionLeavesWritersTheirLateness) {
  interrupt_commit(300 * kMillisecond);
  run_for(600 * kMillisecond);
  interrupt_commit(200 * kMillisecond);
  run_for(399 * kMillisecond);
  EXPECT_EQ(get_excess_lag(), 500 * kMillisecond);
  run_for(kMillisecond);
  EXPECT_EQ(get_excess_lag(), 200 * kMillisecond);
  run_for(600 * kMillisecond);
  EXPECT_EQ(pacer_.get_limit(now_), kMaxTime);
}

TEST_F(LatenessPacerTest, FrequentInterruptionsDoNotAccumulate) {
  for (int count = 0; count < 100; ++count) {
    interrupt_commit(200 * kMillisecond);
    ASSERT_LE(get_excess_lag(), 400 * kMillisecond);
    run_for(700 * kMillisecond);
  }
}

TEST_F(LatenessPacerTest, BacklogFromBeforeAnInterruptionIsNotPaced) {
  const Time closable_time = now_ - kSecond;
  const Time commit_time = closable_time - kMinute;
  pacer_.record_closable_time(closable_time);
  now_ += 300 * kMillisecond;

  pacer_.record_interruption(commit_time, now_ - kSecond - commit_time, kSecond,
                             now_);

  EXPECT_EQ(pacer_.get_limit(now_), closable_time);
  run_for(kSecond);
  EXPECT_EQ(pacer_.get_limit(now_), kMaxTime);
}

}  // namespace
}  // namespace twinwarp
