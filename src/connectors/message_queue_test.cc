#include "connectors/message_queue.h"

#include <gmock/gmock.h>

#include "connectors/manual_clock.h"

namespace twinwarp {
namespace {

TEST(MessageQueueTest, ArrivalTimesFollowOnlyALargeStepBack) {
  ManualClock clock;
  MessageQueue queue(clock);
  clock.wall_offset = kHour;
  const Time first_time = queue.take_front_time();

  clock.wall_offset -= kMillisecond;
  EXPECT_EQ(queue.take_front_time(), first_time + 1);
  clock.wall_offset = 0;
  EXPECT_EQ(queue.take_front_time(), clock.now);
}

TEST(MessageQueueTest, ConnectionStartWaitsForRenumberedRedeliveries) {
  ManualClock clock;
  MessageQueue queue(clock);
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
