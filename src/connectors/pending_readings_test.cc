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

TEST(PendingReadingsTest, DetachedReadingIsSavedBeforeItsAcknowledgement) {
  std::vector<OutgoingReading> sent;
  const PendingReadings::Options options{
      10, [&](OutgoingReading reading) { sent.push_back(std::move(reading)); }};
  PendingReadings pending(options);
  const NamedReading late{"b", 2, 3, Value::from_string("B1")};
  pending.add_readings("p/a", true, {{"a", 1}, late});
  for (OutgoingReading& reading : sent)
    ASSERT_TRUE(pending.detach_reading(reading));
  EXPECT_TRUE(pending.blocks_acknowledgement());

  pb::MqttState state;
  pending.export_state(false, state);
  pending.confirm_save();
  EXPECT_FALSE(pending.blocks_acknowledgement());
  pending.remove_readings(std::span(sent).first(1));
  pending.export_state(false, state);

  sent.clear();
  PendingReadings restarted(options);
  restarted.import_state(state);
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(sent[0].reading, late);
  EXPECT_EQ(restarted.get_topic(sent[0]), "p/a");
  EXPECT_TRUE(restarted.is_detached(sent[0]));
}

TEST(PendingReadingsTest, RestartSendsUndecidedReadingsWithoutRedelivery) {
  std::vector<OutgoingReading> sent;
  const PendingReadings::Options options{
      10, [&](OutgoingReading reading) { sent.push_back(std::move(reading)); }};
  PendingReadings pending(options);
  const NamedReading undecided{"b", 2, 3, Value::from_string("B1")};
  pending.add_readings("p/a", false, {{"a", 1}});
  pending.add_readings("p/b", false, {undecided});
  pending.add_readings("p/c", true, {{"c", 3}});
  pb::MqttState changes;
  pending.export_state(false, changes);
  pending.confirm_save();
  pending.remove_readings(std::span(sent).first(1));
  pending.export_state(false, changes);
  pb::MqttState snapshot;
  pending.export_state(true, snapshot);

  for (const pb::MqttState& state : {changes, snapshot}) {
    sent.clear();
    PendingReadings restarted(options);
    restarted.import_state(state);
    ASSERT_EQ(sent.size(), 1);
    EXPECT_EQ(sent[0].reading, undecided);
    EXPECT_EQ(restarted.get_topic(sent[0]), "p/b");
  }
}

}  // namespace
}  // namespace twinwarp
