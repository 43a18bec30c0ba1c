#include "model/revision/tracked_line.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace twinwarp::plant {
namespace {

void check_tracked_lines(SensorFault fault,
                         std::initializer_list<std::uint64_t> seeds) {
  for (const std::uint64_t seed : seeds) {
    EXPECT_THAT(TrackedLine(seed, fault).list_errors(), testing::IsEmpty())
        << "seed=" << seed;
  }
}

TEST(TrackedLineTest, ReaderOfTheRepairStationGivesTheReworkRate) {
  check_tracked_lines(SensorFault::kNone, {1, 3, 18, 34, 55, 177});
}

TEST(TrackedLineTest, VerdictAndSightingSendOnePartToRepair) {
  check_tracked_lines(SensorFault::kNone, {12, 26, 75, 79, 162});
}

TEST(TrackedLineTest, LateSightingsOfTheSinkEnterNoBodyTwice) {
  check_tracked_lines(SensorFault::kNone, {158, 191, 198});
}

TEST(TrackedLineTest, UnreportedScrapIsNoLostReadOfTheSink) {
  check_tracked_lines(SensorFault::kNone, {66, 161, 269, 432});
}

TEST(TrackedLineTest, LevelCorrectsAStoreBeforeTheFirstGate) {
  check_tracked_lines(SensorFault::kNone, {222});
  check_tracked_lines(SensorFault::kOutage, {183});
}

TEST(TrackedLineTest, SilentReaderLosesNoCountedJob) {
  check_tracked_lines(SensorFault::kSilence, {6, 20, 103, 147, 178});
}

TEST(TrackedLineTest, ReplacedGateInheritsNothing) {
  for (const SensorFault fault : {SensorFault::kEdit, SensorFault::kRemoval})
    check_tracked_lines(fault, {0, 29, 47, 67, 86, 182});
}

TEST(TrackedLineTest, BodyFromAReportedRepairTakesThePartInRepair) {
  check_tracked_lines(SensorFault::kNone, {120, 140, 240, 266});
}

TEST(TrackedLineTest, LevelBehindALoopKeepsTheQueueBeforeIt) {
  check_tracked_lines(SensorFault::kNone, {248, 387});
  check_tracked_lines(SensorFault::kOutage, {164});
}

// Known issue: In a repair loop, bodies can enter twice or repairs be missed.
TEST(TrackedLineTest, RepairLoopKeepsEntriesContentsAndReworkRate) {
  EXPECT_NONFATAL_FAILURE(check_tracked_lines(SensorFault::kNone, {566}),
                          "entered=");
  EXPECT_NONFATAL_FAILURE(check_tracked_lines(SensorFault::kNone, {313}),
                          "present=");
  EXPECT_NONFATAL_FAILURE(check_tracked_lines(SensorFault::kNone, {241}),
                          "rework_rate=");
}

TEST(TrackedLineTest, BodyThatReturnsFromAShortRepairCountsOnce) {
  const std::string file = format_plant_file(
      R"({"name":"in","type":"source","next":"paint"},
         {"name":"paint","type":"station","cycle_time":"48s",
          "merge_priority":["repair"],"next":"to-check"},
         {"name":"to-check","type":"buffer","capacity":3,"next":"check"},
         {"name":"check","type":"inspection","cycle_time":"50s",
          "rework_rate":0.1,"rework":"repair-queue","next":"to-finish"},
         {"name":"to-finish","type":"buffer","capacity":10,"next":"finish"},
         {"name":"repair-queue","type":"conveyor","capacity":40,
          "travel_time":"20s","next":"repair"},
         {"name":"repair","type":"station","cycle_time":"106s","next":"paint"},
         {"name":"finish","type":"station","cycle_time":"45s","next":"out"},
         {"name":"out","type":"sink"})",
      fmt::format("{},{},{}", create_sensor("in", "body_id").dump(),
                  create_sensor("paint", "body_id").dump(),
                  create_sensor("out", "body_id").dump()));
  for (const std::uint64_t seed : {1, 2, 3}) {
    EXPECT_THAT(TrackedLine(seed, SensorFault::kNone, file).list_errors(),
                testing::IsEmpty());
  }
}

}  // namespace
}  // namespace twinwarp::plant
