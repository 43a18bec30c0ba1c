#include "kernel/event_queue.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace twinwarp {
namespace {

// Spreads of 2^0 to 2^61 ns cover ties, clusters and every level of the wheel.
TEST(EventQueueTest, MatchesOrderedSetForAllTimeScales) {
  for (int spread_bits = 0; spread_bits <= 61; ++spread_bits) {
    SCOPED_TRACE(spread_bits);
    std::mt19937_64 random(spread_bits);
    EventQueue<Event> queue;
    std::set<decltype(Event().get_key())> expected;
    Time now = -1000;
    for (std::uint32_t step = 0; step < 12000 || !expected.empty(); ++step) {
      if (step < 4000 || (step < 12000 && random() % 2 == 0)) {
        const int bits = random() % 2 == 0 ? spread_bits : spread_bits / 2;
        const Time delay = static_cast<Time>(random() % (1ULL << bits));
        const Event event{
            .time = random() % 16 == 0 ? now - delay : now + delay,
            .sender = static_cast<std::uint32_t>(random() % 9),
            .index = step};
        queue.push_item(event, 0);
        expected.insert(event.get_key());
      } else {
        const Event& event = queue.pop_first(queue.find_first());
        ASSERT_EQ(event.get_key(), expected.extract(expected.begin()).value());
        now = std::clamp(event.time, -(Time{1} << 61), Time{1} << 61);
      }
      if (step % 1000 == 0) {
        ASSERT_EQ(queue.list_entries().size(), expected.size());
      }
    }
    EXPECT_EQ(queue.find_first(), nullptr);
  }
}

}  // namespace
}  // namespace twinwarp
