#include "connectors/outage_coverage.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "formats/test_plant.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr SourceId kGateway = 1;
constexpr SourceId kOtherGateway = 2;

// The outages last from 0 to 20 s.
class OutageCoverageTest : public testing::Test {
 protected:
  static SensorIndex find_sensor(std::string_view name) {
    return plant::find_sensor(get_test_plant(), name).value();
  }
  static Reading create_reading(std::string_view name, int second,
                                SourceId source) {
    return {second * kSecond, find_sensor(name), 0,
            Value::from_number(1).with_provenance({source})};
  }
  void add_mark(std::string_view name, SourceId source,
                std::uint32_t sequence = kLostHoldSequence, int second = 0) {
    coverage.add_committed_reading(
        {second * kSecond, find_sensor(name), sequence,
         Value::from_bad_quality().with_provenance({source})});
  }
  void add_buffer(std::string_view name, SourceId source, int first_second = 1,
                  int last_second = 19) {
    for (int second = first_second; second <= last_second; ++second)
      coverage.add_late_reading(create_reading(name, second, source));
  }
  std::vector<std::string> list_covered_sensors() {
    result = coverage.take_result();
    std::vector<std::string> names;
    for (const auto& [sensor, time] : result.covered_marks)
      names.push_back(plant::get_sensor_name(get_test_plant(), sensor));
    return names;
  }

  OutageCoverage coverage{get_test_plant(), 20 * kSecond};
  OutageCoverage::Result result;
};

TEST_F(OutageCoverageTest, BufferCoversAllMarksOfItsSourceAndNoOthers) {
  add_mark("done", kOtherGateway);
  add_mark("seal.count", kGateway);
  add_buffer("weld.current", kGateway);
  EXPECT_THAT(list_covered_sensors(), ElementsAre("seal.count"));
  EXPECT_THAT(result.added_marks, IsEmpty());
  EXPECT_THAT(result.doubtful_intervals, IsEmpty());
}

TEST_F(OutageCoverageTest, AnotherSourceCoversOnlyAGateAndItsSharedOutages) {
  add_mark("done", kGateway);
  add_mark("weld.fault", kGateway);
  add_mark("weld.running", kOtherGateway, kSeparateOutageSequence);
  add_mark("seal.count", kGateway);
  add_buffer("done", 3);
  EXPECT_THAT(list_covered_sensors(), ElementsAre("done", "weld.fault"));
}

TEST_F(OutageCoverageTest, MarksWithoutASourceEndSeparately) {
  add_mark("done", 0);
  add_mark("seal.count", 0);
  add_buffer("done", 0);
  EXPECT_THAT(list_covered_sensors(), ElementsAre("done"));
}

TEST_F(OutageCoverageTest, SamplesThatStartLateCoverNothing) {
  add_mark("done", kGateway);
  add_buffer("weld.current", kGateway, 15);
  EXPECT_THAT(list_covered_sensors(), IsEmpty());
}

TEST_F(OutageCoverageTest, SamplesThatEndEarlyAreFollowedByMarks) {
  add_mark("done", kGateway);
  add_buffer("weld.current", kGateway, 1, 5);
  EXPECT_THAT(list_covered_sensors(), ElementsAre("done"));
  ASSERT_EQ(result.added_marks.size(), 1);
  EXPECT_EQ(result.added_marks.begin()->time, 7 * kSecond);
}

TEST_F(OutageCoverageTest, CurrentValuesAreNoBuffer) {
  add_mark("done", kGateway);
  add_buffer("weld.fault", kGateway, 6, 6);
  add_buffer("weld.running", kGateway, 14, 14);
  EXPECT_THAT(list_covered_sensors(), IsEmpty());
}

TEST_F(OutageCoverageTest, GapAmongPollsIsMarked) {
  add_mark("done", kGateway);
  add_buffer("weld.fault", kGateway, 1, 10);
  add_buffer("weld.fault", kGateway, 17, 19);
  EXPECT_THAT(list_covered_sensors(), ElementsAre("done"));
  ASSERT_EQ(result.added_marks.size(), 1);
  EXPECT_EQ(result.added_marks.begin()->time, 12 * kSecond);
}

TEST_F(OutageCoverageTest, PausesBetweenAnalogChangesAreNoGaps) {
  add_mark("done", kGateway);
  for (int index = 0; index < 50; ++index) {
    Reading reading =
        create_reading("weld.current", 1 + index / 10 * 4, kGateway);
    reading.time += index % 10 * 100 * kMillisecond;
    reading.value = Value::from_number(index).with_provenance({kGateway});
    coverage.add_late_reading(reading);
  }
  EXPECT_THAT(list_covered_sensors(), ElementsAre("done"));
  EXPECT_THAT(result.added_marks, IsEmpty());
}

TEST_F(OutageCoverageTest, OldCurrentValueDoesNotExtendABuffer) {
  add_mark("done", kGateway);
  add_buffer("weld.fault", kGateway, 6, 6);
  add_buffer("weld.current", kGateway, 18, 19);
  EXPECT_THAT(list_covered_sensors(), IsEmpty());
}

TEST_F(OutageCoverageTest, SilenceAmongEventsIsDoubtful) {
  add_mark("done", kGateway);
  add_buffer("done", kGateway, 1, 10);
  add_buffer("done", kGateway, 17, 19);
  EXPECT_THAT(list_covered_sensors(), ElementsAre("done"));
  EXPECT_THAT(result.added_marks, IsEmpty());
  EXPECT_THAT(result.doubtful_intervals,
              ElementsAre(std::pair(10 * kSecond, 17 * kSecond)));
}

TEST_F(OutageCoverageTest, EventsAfterTheEndTimeCoverADoubtfulInterval) {
  add_mark("done", kGateway);
  EXPECT_TRUE(coverage.is_awaited(create_reading("a", 25, kGateway)));
  EXPECT_FALSE(coverage.is_awaited(create_reading("a", 25, kOtherGateway)));
  add_buffer("done", kGateway, 25, 30);
  EXPECT_FALSE(coverage.is_awaiting_buffer());
  EXPECT_THAT(list_covered_sensors(), ElementsAre("done"));
  EXPECT_THAT(result.doubtful_intervals,
              ElementsAre(std::pair(Time{0}, 25 * kSecond)));
}

TEST_F(OutageCoverageTest, BufferDoesNotCoverAnEarlierOutage) {
  add_mark("done", kGateway);
  add_mark("seal.count", kGateway);
  coverage.add_committed_reading(create_reading("seal.count", 5, 0));
  add_mark("seal.count", kGateway, kLostHoldSequence, 10);
  add_buffer("done", kGateway, 11);
  EXPECT_THAT(list_covered_sensors(), ElementsAre("seal.count"));
}

}  // namespace
}  // namespace twinwarp
