#include "connectors/publisher_table.h"

#include <gtest/gtest.h>

#include <random>

#include "formats/test_plant.h"

namespace twinwarp {
namespace {

class PublisherTableTest : public testing::Test {
 public:
  static constexpr Duration kStep = 100 * kMillisecond;
  static constexpr Duration kMaxDisorder = 500 * kMillisecond;

  void publish_value(const std::string& name, double value, Time time) {
    const ReadingBatch::Entry entry{
        {time, plant::find_sensor(get_test_plant(), name).value(), 0,
         Value::from_number(value)}};
    late_count += time <= watermark ? 1 : 0;
    table.record_message(topic, {&entry, 1}, now, watermark + 1);
  }

  // Returns by how much the table then delays the watermark.
  Duration advance_time(Duration duration) {
    for (const Time end_time = now + duration; now < end_time;) {
      now += std::min(kStep, end_time - now);
      watermark =
          std::max(watermark, table.limit_watermark(now - kMaxDisorder));
    }
    return now - kMaxDisorder - watermark;
  }

  void publish_regularly(const std::string& name, Duration period,
                         int increment = 0) {
    for (int index = 0; index < 20; ++index) {
      ASSERT_EQ(advance_time(period), 0);
      publish_value(name, 1 + index * increment, now - kStep);
    }
  }

  SourceLimits limits{10 * kSecond, kMinute};
  bool is_dead = false;
  PublisherTable table{get_test_plant(), limits, kMaxDisorder,
                       [this](SensorIndex) { return is_dead; }};
  std::string topic = "p/weld";
  Time now = kHour;
  Time watermark = 0;
  int late_count = 0;
};

TEST_F(PublisherTableTest, WaitsForABacklogInEitherOrder) {
  for (const Duration period : {kStep, kSecond}) {
    for (const bool is_newest_first : {false, true}) {
      topic += "/next";
      publish_regularly("weld.current", period);
      const Time last_time = now - kStep;
      advance_time(5 * kSecond);
      const std::int64_t count = 5 * kSecond / period;
      for (std::int64_t index = 0; index < count; ++index) {
        publish_value(
            "weld.current", 1,
            last_time + period * (is_newest_first ? count - index : index + 1));
        advance_time(kStep / 2);
      }
      EXPECT_EQ(late_count, 0) << period << " " << is_newest_first;
      advance_time(kMinute);
    }
  }
}

TEST_F(PublisherTableTest, HoldEndsAfterMaxHold) {
  publish_regularly("weld.fault", kStep);
  EXPECT_GT(advance_time(10 * kSecond), 9 * kSecond);
  EXPECT_EQ(advance_time(kSecond), 0);
}

TEST_F(PublisherTableTest, LongMaxHoldNeedsALongRun) {
  limits.max_hold = 15 * kMinute;
  publish_regularly("weld.current", kStep);
  EXPECT_GT(advance_time(30 * kSecond), 0);
  EXPECT_EQ(advance_time(5 * kSecond), 0);
  publish_regularly("weld.current", kMinute);
  EXPECT_GT(advance_time(15 * kMinute), 0);
}

TEST_F(PublisherTableTest, HoldEndsWithADeath) {
  publish_regularly("weld.current", kSecond);
  EXPECT_GT(advance_time(3 * kSecond), 0);
  is_dead = true;
  EXPECT_EQ(advance_time(kStep), 0);
}

TEST_F(PublisherTableTest, HoldEndsIfThePublisherReturnsWithoutABacklog) {
  publish_regularly("weld.current", kStep);
  advance_time(3 * kSecond);
  publish_value("weld.current", 1, now);
  EXPECT_EQ(advance_time(kMaxDisorder), 0);
}

TEST_F(PublisherTableTest, RegularEventsAndChangesHoldNothing) {
  publish_regularly("done", kSecond);
  EXPECT_EQ(advance_time(3 * kSecond), 0);
  publish_regularly("seal.count", kSecond, /*increment=*/1);
  EXPECT_EQ(advance_time(3 * kSecond), 0);
}

TEST_F(PublisherTableTest, PollWithSeveralMessagesIsRegular) {
  for (int poll = 0; poll < 10; ++poll) {
    ASSERT_EQ(advance_time(2 * kSecond), 0);
    for (const int offset : {2, 1, 0}) {
      topic = fmt::format("spBv1.0/g/DDATA/n/{}", offset);
      publish_value("weld.current", 1, now - offset * kMillisecond);
    }
  }
  EXPECT_GT(advance_time(5 * kSecond), 2 * kSecond);
}

TEST_F(PublisherTableTest, ValueWithADeadbandStopsHolding) {
  std::mt19937 random(1);
  int hold_count = 0;
  for (int run = 0; run < 300; ++run) {
    do {
      advance_time(kSecond);
      publish_value("weld.current", static_cast<double>(random()), now);
    } while (random() % 10 != 0);
    hold_count += advance_time(3 * kSecond) > 0 ? 1 : 0;
  }
  EXPECT_LE(hold_count, 5);
}

TEST_F(PublisherTableTest, ManyIntermittentPublishersStopHoldingTogether) {
  std::mt19937 random(1);
  std::vector<bool> is_changing(200);
  Time last_delay_time = now;
  const Time start_time = now;
  for (std::size_t scan = 0; scan < 3600; ++scan) {
    if (advance_time(kSecond / 2) > kSecond) last_delay_time = now;
    for (std::size_t index = 0; index < is_changing.size(); ++index) {
      is_changing[index] = random() % 100 < (is_changing[index] ? 85U : 5U);
      topic = fmt::format("p/deadband/{}", index);
      if (is_changing[index]) publish_value("weld.current", 1, now);
      topic = fmt::format("p/burst/{}", index);
      if ((scan + index) % 60 < 16) publish_value("weld.current", 1, now);
    }
    topic = "p/regular";
    publish_value("weld.current", 1, now);
  }
  EXPECT_LT(last_delay_time - start_time, kMinute);
  EXPECT_GT(advance_time(5 * kSecond), 4 * kSecond);
}

TEST_F(PublisherTableTest, NewestFirstBacklogDoesNotAffectOtherPublishers) {
  publish_regularly("weld.current", kSecond);
  advance_time(3 * kSecond);
  for (const Duration age : {Duration{0}, kSecond, 2 * kSecond})
    publish_value("weld.current", 1, now - kStep - age);
  topic = "p/other";
  publish_regularly("weld.current", kSecond);
  EXPECT_GT(advance_time(3 * kSecond), 0);
}

TEST_F(PublisherTableTest, DeadbandsOfManyPublishersCauseOnlyBriefWaits) {
  std::mt19937 random(1);
  std::vector<int> phase_ends(200);
  std::vector<bool> is_changing(phase_ends.size());
  for (int scan = 0; scan < 120; ++scan) {
    for (int step = 0; step < 10; ++step)
      ASSERT_LT(advance_time(kStep), kSecond) << "scan=" << scan;
    for (std::size_t index = 0; index < phase_ends.size(); ++index) {
      if (scan >= phase_ends[index]) {
        is_changing[index].flip();
        phase_ends[index] = scan + 5 + static_cast<int>(random() % 16);
      }
      topic = fmt::format("p/{}", index);
      if (is_changing[index]) publish_value("weld.current", 1, now);
    }
  }
}

TEST_F(PublisherTableTest, WaitsForASharedSilenceAndForAnEstablishedPublisher) {
  int scan = 0;
  // Returns the last delay. Publisher i has the phase i * kStep.
  const auto publish_scans = [&](int scan_count, int publisher_count) {
    Duration delay = 0;
    for (const int end = scan + 10 * scan_count; scan < end; ++scan) {
      delay = advance_time(kStep);
      topic = fmt::format("p/{}", scan % 10);
      if (scan % 10 < publisher_count) publish_value("weld.current", 1, now);
    }
    return delay;
  };
  publish_scans(8, 10);
  EXPECT_GT(publish_scans(5, 0), 3 * kSecond);
  publish_scans(10, 0);
  publish_scans(40, 10);
  EXPECT_GT(publish_scans(5, 9), 3 * kSecond);
}

TEST_F(PublisherTableTest, HoldSurvivesARestart) {
  pb::MqttState state;
  table.export_state(/*exports_all=*/true, state);
  publish_regularly("weld.current", kStep);
  table.export_state(/*exports_all=*/false, state);
  PublisherTable restarted(get_test_plant(), limits, kMaxDisorder,
                           [](SensorIndex) { return false; });
  restarted.import_state(state);
  EXPECT_EQ(restarted.limit_watermark(now + 5 * kSecond), now - kStep);
}

TEST(SourceLimitsTest, PrefersTheMaxHoldOfTheSource) {
  const std::string body =
      R"({"settings": {"max_hold": "10s", "max_ahead": "1h"},
                               "source_max_holds": {"mqtt": "15m"}})";
  EXPECT_EQ(parse_source_limits(body, "mqtt").value().max_hold, 15 * kMinute);
  EXPECT_EQ(parse_source_limits(body, "other").value().max_hold, 10 * kSecond);
  EXPECT_EQ(parse_source_limits(body, "other").value().max_ahead, kHour);
  EXPECT_FALSE(parse_source_limits("{}", "mqtt"));
}

}  // namespace
}  // namespace twinwarp
