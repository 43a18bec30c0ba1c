#include "flow/admission_queue.h"

#include <gtest/gtest.h>

#include <vector>

namespace twinwarp {
namespace {

TEST(AdmissionQueueTest, AWriterWithoutAHoldReservesTimeOnlyAfterADelay) {
  MemoryAccount memory(1 << 20);
  AdmissionQueue queue(memory, /*retry_duration=*/3 * kSecond);
  const auto add_reading = [&](Time time) {
    queue.add_request({.oldest_time = time,
                       .newest_time = time,
                       .reading_count = 1,
                       .decide = [](pb::FlowLimit::Reason) {}},
                      /*now=*/0);
  };
  queue.close_time(0, std::nullopt, "", 0);
  memory.set_usage(MemoryConsumer::kTails, 2 << 20);
  add_reading(10);
  queue.refuse_requests(kMaxTime, 0);
  EXPECT_EQ(queue.create_report(0).delayed_time(), 10);

  memory.set_usage(MemoryConsumer::kTails, 0);
  add_reading(10);
  EXPECT_EQ(queue.create_report(0).delayed_time(), 11);
  add_reading(11);
  EXPECT_FALSE(queue.create_report(0).has_delayed_time());
}

TEST(AdmissionQueueTest, UnreportedMemoryDelaysOnlyReadingsThatCanWait) {
  MemoryAccount memory(64 << 20);
  AdmissionQueue queue(memory, /*retry_duration=*/3 * kSecond);
  queue.close_time(0, std::nullopt, "", 0);
  memory.set_usage(MemoryConsumer::kTails, 18 << 20);
  memory.set_usage(MemoryConsumer::kEngine, 29 << 20);
  memory.set_unreported_bytes(18 << 20);
  std::vector<Time> decided_times;
  for (const Time time : {60 * kSecond, kSecond}) {
    queue.add_request(
        {.oldest_time = time,
         .newest_time = time,
         .reading_count = 1,
         .decide =
             [&decided_times, time](pb::FlowLimit::Reason reason) {
               EXPECT_EQ(reason, pb::FlowLimit::NONE);
               decided_times.push_back(time);
             }},
        /*now=*/0);
  }
  EXPECT_TRUE(queue.admit_next_request(0));
  EXPECT_FALSE(queue.admit_next_request(0));
  EXPECT_EQ(decided_times, std::vector<Time>{kSecond});
}

}  // namespace
}  // namespace twinwarp
