#include "flow/admission_pacer.h"

#include <gtest/gtest.h>

#include <string>

#include "flow/admission_queue.h"

namespace twinwarp {
namespace {

class AdmissionPacerTest : public ::testing::Test {
 protected:
  // Returns the delay of the last request of three seconds.
  Duration send_requests(int holder_count, Duration interval,
                         std::size_t reading_count) {
    Duration delay = 0;
    const Time end_time = now_ + 3 * kSecond;
    for (int index = 0; now_ < end_time; ++index) {
      now_ += interval / holder_count;
      delay = pacer_.record_request(std::to_string(index % holder_count),
                                    reading_count, now_, now_);
    }
    return delay;
  }

  AdmissionPacer pacer_;
  Time now_ = kHour;
};

TEST_F(AdmissionPacerTest, GroupsManyBusyGatewaysUntilTheirRateFalls) {
  const Duration delay = send_requests(13, 100 * kMillisecond, 100);
  EXPECT_GT(delay, 0);
  EXPECT_LE(delay, AdmissionPacer::kGroupInterval);
  EXPECT_EQ((now_ + delay) % AdmissionPacer::kGroupInterval, 0);
  EXPECT_EQ(send_requests(13, 100 * kMillisecond, 40), 0);
}

TEST_F(AdmissionPacerTest, DoesNotDelayFewGateways) {
  EXPECT_EQ(send_requests(2, 100 * kMillisecond, 4000), 0);
}

TEST_F(AdmissionPacerTest, DoesNotDelayClosedLoopWriters) {
  EXPECT_EQ(send_requests(16, AdmissionPacer::kGroupInterval, 100), 0);
}

TEST(AdmissionQueueTest, AdmitsADelayedRequestAtItsReleaseOrBeforeItIsLate) {
  MemoryAccount memory(1 << 20);
  AdmissionQueue queue(memory, kSecond);
  int admitted_count = 0;
  for (const Time reading_time : {100, 200}) {
    queue.add_request({.oldest_time = reading_time,
                       .source = "gateway",
                       .is_holding = true,
                       .decide =
                           [&](pb::FlowLimit::Reason reason) {
                             admitted_count +=
                                 reason == pb::FlowLimit::NONE ? 1 : 0;
                           },
                       .release_time = 10},
                      0);
  }
  EXPECT_FALSE(queue.admit_next_request(9));
  EXPECT_EQ(admitted_count, 0);
  queue.close_time(100, std::nullopt, "", 9);
  EXPECT_EQ(admitted_count, 1);
  EXPECT_TRUE(queue.admit_next_request(10));
  EXPECT_EQ(admitted_count, 2);
}

}  // namespace
}  // namespace twinwarp
