#include "connectors/pending_readings.h"

#include <gmock/gmock.h>

namespace twinwarp {
namespace {

TEST(PendingReadingsTest, FullBufferReportsTheGapAndKeepsTheLastValue) {
  std::vector<OutgoingReading> sent;
  std::vector<Time> dropped_times;
  PendingReadings pending(
      {2, [&](OutgoingReading reading) { sent.push_back(std::move(reading)); },
       [&](const std::string& /*topic*/, const NamedReading& reading,
           bool /*is_first*/) { dropped_times.push_back(reading.time); }});
  for (Time time = 1; time <= 6; ++time) {
    pending.add_readings("p/a", false, {{"a", time}});
  }
  EXPECT_FALSE(pending.blocks_acknowledgement());
  pending.add_readings("p/b", true, {{"b", 7}});
  EXPECT_TRUE(pending.blocks_acknowledgement());
  EXPECT_FALSE(pending.send_kept_readings());

  pending.remove_readings(sent);

  EXPECT_FALSE(pending.blocks_acknowledgement());
  EXPECT_TRUE(pending.send_kept_readings());
  EXPECT_THAT(dropped_times, testing::ElementsAre(3, 4, 5));
  ASSERT_EQ(sent.size(), 5);
  EXPECT_EQ(sent[2].reading,
            (NamedReading{"a", 3, 0, Value::from_bad_quality()}));
  EXPECT_EQ(sent[3].reading, (NamedReading{"b", 7}));
  EXPECT_EQ(sent[4].reading, (NamedReading{"a", 6}));
  EXPECT_EQ(pending.get_topic(sent[4]), "p/a");
}

}  // namespace
}  // namespace twinwarp
