#include "api/events/follower_scheduler.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

class FollowerSchedulerTest : public testing::Test, public Clock {
 protected:
  static constexpr Duration kDeliveryDuration = kMillisecond;

  Time get_wall_time() const override { return now_; }
  Time get_monotonic_time() const override { return now_; }

  // The follower always has further events.
  void start_follower() {
    scheduler_.post_delivery([this](const absl::Status& status) {
      if (!status.ok()) return static_cast<void>(++ended_count_);
      now_ += kDeliveryDuration;
      busy_duration_ += kDeliveryDuration;
      start_follower();
    });
  }

  void run_for(Duration duration) {
    for (const Time end_time = now_ + duration; now_ < end_time;) {
      tasks_.run_due_timers();
      if (tasks_.has_tasks()) {
        tasks_.run_next_task();
      } else {
        now_ += kMillisecond;
      }
    }
  }

  Time now_ = kSecond;
  TaskQueue tasks_{*this};
  const QueryShareController share_{kFollowerPolicy};
  FollowerScheduler scheduler_{tasks_, share_};
  Duration busy_duration_ = 0;
  int ended_count_ = 0;
};

TEST_F(FollowerSchedulerTest, FollowersTakeLessThanHalfOfTheThread) {
  for (int count = 0; count < 50; ++count) start_follower();

  run_for(10 * kSecond);

  EXPECT_LT(busy_duration_, 5 * kSecond);
  EXPECT_EQ(ended_count_, 0);
  EXPECT_TRUE(scheduler_.check_admission().ok());
}

TEST_F(FollowerSchedulerTest, EndsOnlyTheExcessAndRefusesNewFollowers) {
  for (int count = 0; count < 1000; ++count) start_follower();

  run_for(10 * kSecond);

  // The share has 400 deliveries in a second.
  EXPECT_NEAR(ended_count_, 600, 50);
  EXPECT_TRUE(absl::IsUnavailable(scheduler_.check_admission()));
}

}  // namespace
}  // namespace twinwarp
