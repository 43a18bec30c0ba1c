#include "scenario/duty_controller.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace twinwarp {
namespace {

// Returns the duty after a minute on a node that is suspended, in each period
// of 100 ms, for as long as what-ifs exceeded `available_share` of it.
double measure_steady_duty(double available_share) {
  constexpr Duration kPeriod = 100 * kMillisecond;
  DutyController controller;
  for (Time time = 0; time < kMinute; time += kPeriod) {
    const double excess_share =
        std::max(controller.get_duty() - available_share, 0.0);
    controller.record_interval(kPeriod,
                               static_cast<Duration>(excess_share * kPeriod));
  }
  return controller.get_duty();
}

TEST(DutyControllerTest, FindsShareThatQuotaLeaves) {
  EXPECT_EQ(measure_steady_duty(1), 1);
  EXPECT_NEAR(measure_steady_duty(0.8), 0.8, 0.04);
  EXPECT_NEAR(measure_steady_duty(0.9), 0.9, 0.04);
  EXPECT_GT(measure_steady_duty(0), 0.3);
}

TEST(PauseScheduleTest, BusyThreadRunsForItsDuty) {
  PauseSchedule schedule;
  Time now = kSecond;
  for (int task = 0; task < 1000; ++task) {
    now = std::max(now, schedule.get_resume_time()) + 3 * kMillisecond;
    schedule.record_task(now - 3 * kMillisecond, now, 0.75);
  }
  EXPECT_NEAR(static_cast<double>(now), 5 * kSecond, 40 * kMillisecond);
}

TEST(PauseScheduleTest, WaitingThreadNeedsNoPause) {
  PauseSchedule schedule;
  for (Time now = kSecond; now < 2 * kSecond; now += 20 * kMillisecond) {
    schedule.record_task(now - 10 * kMillisecond, now, 0.6);
    EXPECT_LE(schedule.get_resume_time(), now);
  }
}

}  // namespace
}  // namespace twinwarp
