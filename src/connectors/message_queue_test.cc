#include "connectors/message_queue.h"

#include <gmock/gmock.h>

#include "connectors/manual_clock.h"

namespace twinwarp {
namespace {

// Returns how many whole seconds before the end of a wait of 6 s each of
// `payloads` counts as arrived.
std::vector<Duration> compute_backlog_ages(
    const std::vector<std::string>& payloads, Duration commit_lag) {
  const ManualClock clock;
  MessageQueue queue(clock, clock.now - 6 * kSecond - 1);
  queue.push_entry({.is_session_resumed = true});
  for (const std::string& payload : payloads) {
    ReceivedMessage message{{"p/done", payload, 1}};
    message.was_queued = true;
    queue.push_entry({message});
  }
  queue.spread_backlog(clock.now - commit_lag);
  queue.pop_entry(kMaxTime);
  std::vector<Duration> ages;
  while (const auto entry = queue.pop_entry(kMaxTime)) {
    ages.push_back((clock.now - entry->arrival_time) / kSecond);
  }
  return ages;
}

TEST(MessageQueueTest, SpreadsOnlyAnUncommittedBacklogWithEqualMessages) {
  using testing::ElementsAre;

  EXPECT_THAT(compute_backlog_ages({"1", "1", "1"}, kMinute),
              ElementsAre(5, 3, 1));
  EXPECT_THAT(compute_backlog_ages({"1", "2", "3"}, kMinute),
              ElementsAre(0, 0, 0));
  EXPECT_THAT(compute_backlog_ages({"1", "1", "1"}, kSecond),
              ElementsAre(0, 0, 0));
}

TEST(MessageQueueTest, ArrivalTimesFollowOnlyALargeStepBack) {
  ManualClock clock;
  MessageQueue queue(clock, std::nullopt);
  clock.wall_offset = kHour;
  const Time first_time = queue.take_front_time();

  clock.wall_offset -= kMillisecond;
  EXPECT_EQ(queue.take_front_time(), first_time + 1);
  clock.wall_offset = 0;
  EXPECT_EQ(queue.take_front_time(), clock.now);
}

TEST(MessageQueueTest, ConnectionStartWaitsForRenumberedRedeliveries) {
  ManualClock clock;
  MessageQueue queue(clock, std::nullopt);
  queue.push_entry({.is_session_resumed = true});
  for (const std::uint16_t packet_id : {1, 2}) {
    ReceivedMessage message{{"p/done", "1", packet_id}};
    message.is_redelivery = true;
    queue.push_entry({message});
    EXPECT_FALSE(queue.pop_entry(kMaxTime));
  }
  clock.now += kSecond;

  EXPECT_TRUE(queue.pop_entry(kMaxTime));
  EXPECT_EQ(queue.list_renumbered_hashes().size(), 2);
}

}  // namespace
}  // namespace twinwarp
