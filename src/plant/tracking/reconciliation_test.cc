#include <gtest/gtest.h>

#include "plant/tracking/directory.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

// Adds a reader to "in" and to `object`.
TestPlant create_read_line(const std::vector<Json>& objects,
                           std::string_view object) {
  return TestPlant(format_series(objects, {create_sensor("in", "body_id"),
                                           create_sensor(object, "body_id")}));
}

std::string format_id(int index) { return fmt::format("VIN{}", index); }

void add_sighting(TestPlant& plant, double seconds, std::string_view object,
                  int index) {
  plant.add_reading(static_cast<Duration>(seconds * kSecond),
                    fmt::format("{}.body_id", object), format_id(index));
}

std::string locate_body(const TestPlant& plant, int index) {
  const auto location = find_part(plant.get_definition(), plant.take_snapshot(),
                                  format_id(index));
  return std::string(
      location ? plant.get_definition().objects[location->object].name : "");
}

std::vector<Json> create_two_areas(std::string_view bridge_type) {
  return {create_station("weld", 50 * kSecond),
          {{"name", "bridge"},
           {"type", bridge_type},
           {"area", "body"},
           {"capacity", 4},
           {"travel_time", "30s"}},
          create_station("booth", 50 * kSecond, "paint")};
}

TEST(ReaderTest, PullsAreHandOffsForTheJobsOfAnArea) {
  for (const int repeat_count : {1, 60}) {
    TestPlant plant = create_read_line(create_two_areas("conveyor"), "booth");
    for (int index = 0; index < 50; ++index) {
      // A register keeps its last ID.
      for (int poll = 0; poll < (index == 49 ? 8 : 1) * repeat_count; ++poll) {
        add_sighting(plant, 10 + 60 * index + poll, "in", index);
        add_sighting(plant, 89.9 + 60 * index + poll, "booth", index);
      }
    }
    const KpiReport report = plant.measure_until(kHour);
    EXPECT_EQ(report.plant.job_count, 50);
    EXPECT_EQ(report.areas[*plant.get_definition().find_area("body")].job_count,
              50);
    EXPECT_EQ(plant.get_totals().discrepancy_count, 0);
  }
}

TEST(ReaderTest, BodyThatTheModelHasShippedDoesNotShipAgain) {
  TestPlant plant = create_read_line(
      {create_station("weld", kMinute), create_station("check", kMinute)},
      "check");
  add_sighting(plant, 10, "in", 1);
  add_sighting(plant, 140, "check", 1);
  EXPECT_EQ(plant.run_until(10 * kMinute).get_totals().shipped, 1);

  add_sighting(plant, 700, "in", 2);
  add_sighting(plant, 760, "check", 2);
  add_sighting(plant, 900, "check", 1);
  add_sighting(plant, 910, "in", 1);
  EXPECT_EQ(plant.run_until(kHour).get_totals().shipped, 2);
  EXPECT_EQ(plant.get_totals().entered, 2);
  EXPECT_EQ(plant.get_last_discrepancy("check"), "shipped_id");
}

TEST(ReaderTest, AnotherIdExchangesIdentitiesAndMovesNoSlot) {
  for (const char* type : {"conveyor", "transfer"}) {
    TestPlant plant = create_read_line(create_two_areas(type), "booth");
    plant.add_reading(1, "booth.body_id", "");
    add_sighting(plant, 1, "in", 1);
    add_sighting(plant, 2, "in", 2);
    add_sighting(plant, 110, "booth", 2);
    EXPECT_EQ(plant.run_until(109 * kSecond).count_held("booth"), 0);
    plant.run_until(110 * kSecond);
    EXPECT_EQ(locate_body(plant, 1), "bridge") << type;
    EXPECT_EQ(locate_body(plant, 2), "booth");
    EXPECT_EQ(plant.count_departed("bridge"), 1);
    EXPECT_EQ(plant.get_last_discrepancy("booth"), "exchanged");
    plant.run_until(10 * kMinute);
    EXPECT_EQ(locate_body(plant, 1), "bridge");
    EXPECT_TRUE(plant.list_deadlocks().empty());
  }
}

TEST(ReaderTest, UnknownIdNamesAModeledPartBeforeABodyIsAdopted) {
  Json queue = create_buffer("queue", 5);
  queue["initial_parts"] = 1;
  TestPlant plant = create_read_line(
      {create_station("weld", kMinute), queue, create_station("booth", kHour)},
      "booth");
  add_sighting(plant, 1, "in", 1);
  add_sighting(plant, 100, "booth", 8);
  add_sighting(plant, 200, "booth", 9);
  EXPECT_EQ(plant.run_until(100 * kSecond).get_part_id("booth"), "VIN8");
  EXPECT_EQ(plant.get_totals().adopted, 0);
  EXPECT_EQ(plant.run_until(200 * kSecond).get_part_id("booth"), "VIN9");
  EXPECT_EQ(plant.count_held("booth"), 1);
  EXPECT_EQ(locate_body(plant, 1), "queue");
  EXPECT_EQ(plant.get_totals().adopted, 1);
  EXPECT_EQ(plant.get_totals().shipped, 1);
}

TEST(ReaderTest, LoneBodyMovesFromTheBranchThatTheModelGuessed) {
  Json split = create_buffer("split", 1);
  split["next"] = {"booth-a", "booth-b"};
  Json booth = create_station("booth-a", kHour);
  booth["next"] = "out";
  TestPlant plant = create_read_line(
      {split, booth, create_station("booth-b", kHour)}, "booth-b");
  add_sighting(plant, 1, "in", 1);
  add_sighting(plant, 5, "booth-b", 1);
  EXPECT_EQ(locate_body(plant.run_until(4 * kSecond), 1), "booth-a");
  EXPECT_EQ(locate_body(plant.run_until(5 * kSecond), 1), "booth-b");
  EXPECT_EQ(plant.get_totals().entered, 1);
}

TEST(ReaderTest, BodiesWhoseReadsAreLostPassAfterBeingOvertaken) {
  TestPlant plant = create_read_line(
      {create_buffer("queue", 100), create_station("booth", 10 * kSecond)},
      "booth");
  plant.add_reading(1, "booth.body_id", "");
  for (int index = 0; index < 200; ++index) {
    add_sighting(plant, 1 + 60 * index, "in", index);
    if (index % 20 != 10)
      add_sighting(plant, 1 + 60 * index + 600, "booth", index);
  }
  EXPECT_EQ(plant.run_until(4 * kHour).get_totals().shipped, 200);
  EXPECT_EQ(plant.get_state("booth")["gates"][0]["written_off_count"], 10);
}

TEST(ReaderTest, OvenFillsThoughItsExitBufferHasAReader) {
  const Json oven = {{"name", "oven"},
                     {"type", "oven"},
                     {"area", "body"},
                     {"capacity", 5},
                     {"dwell_time", "10m"}};
  TestPlant plant =
      create_read_line({oven, create_buffer("cooling", 5)}, "cooling");
  plant.add_reading(1, "cooling.body_id", "");
  for (int index = 1; index <= 4; ++index)
    add_sighting(plant, 60 * index, "in", index);
  EXPECT_EQ(plant.run_until(5 * kMinute).count_held("oven"), 4);
}

// Each pull passes the inspection, which must not then revoke the credit that
// the reader's push got from it.
TEST(ReaderTest, ReaderWithoutSlotsInAStoppedLoopMakesProgress) {
  Json store = create_buffer("store", 2);
  store["initial_parts"] = 1;
  Json check = create_station("check", kMinute);
  check.update({{"type", "inspection"}, {"rework", "merge"}});
  TestPlant plant = create_read_line(
      {store, create_station("merge", kMinute), create_buffer("gap", 0), check},
      "gap");
  plant.add_changes(
      R"({"object":"store","stop_for":"1h"},{"object":"check","stop_for":"1h"})");
  add_sighting(plant, 1, "gap", 1);
  EXPECT_EQ(locate_body(plant.run_until(2 * kSecond), 1), "check");
}

TEST(ReaderTest, UnreadableTagsCreateNoPart) {
  TestPlant plant = create_read_line({create_station("weld", kMinute)}, "weld");
  for (const char* tag : {"", "NO_READ", "0000", "????", "n/a"}) {
    plant.add_reading(kSecond, "in.body_id", tag);
    plant.add_reading(kSecond, "weld.body_id", tag);
  }
  EXPECT_EQ(plant.run_until(kHour).get_totals().entered, 0);
}

TEST(ReaderTest, SourceSuppliesUnreadPartsOnlyInAForkOrAfterBadQuality) {
  TestPlant plant = create_read_line({create_station("weld", kMinute)}, "weld");
  EXPECT_EQ(plant.run_until(kHour).get_totals().entered, 0);
  EXPECT_EQ(TestPlant(plant, 2).run_until(2 * kHour + 1).get_totals().shipped,
            60);
  plant.add_reading(kHour + 1, "in.body_id", Value::from_bad_quality());
  EXPECT_EQ(plant.run_until(2 * kHour + 1).get_totals().shipped, 60);
}

// The home objects of this plant keep fewer departures than it ships.
TEST(DirectoryTest, EvictionTimesLeadToEveryDeparture) {
  constexpr int kBodyCount = 2000;
  Json file = Json::parse(format_series({create_station("weld", kSecond)},
                                        {create_sensor("in", "body_id")}));
  TestPlant plant(file.dump());
  std::map<Time, Snapshot> history;
  for (int index = 1; index <= kBodyCount; ++index) {
    add_sighting(plant, 2 * index, "in", index);
    const Duration time = (2 * index + 1) * kSecond;
    history[kTestStartTime + time] = plant.run_until(time).take_snapshot();
  }
  for (int index = 1; index <= kBodyCount + 1; ++index) {
    DepartureLookup lookup = {.eviction_time = history.rbegin()->first};
    while (lookup.eviction_time != kMinTime) {
      lookup = find_departure(plant.get_definition(),
                              history.at(lookup.eviction_time),
                              *PartId::parse_text(format_id(index)));
    }
    ASSERT_EQ(lookup.time, index > kBodyCount
                               ? kMinTime
                               : kTestStartTime + (2 * index + 1) * kSecond);
  }
  EXPECT_LT(plant.get_bytes("weld").size(), 16000);
}

TEST(YieldTest, CountsABodyThatFailsAnyInspection) {
  Json body_check = create_station("body-check", kMinute);
  Json paint_check = create_station("paint-check", 20 * kSecond, "paint");
  Json repair = create_station("repair", 10 * kSecond, "paint");
  body_check["type"] = paint_check["type"] = "inspection";
  paint_check.update(
      {{"rework_rate", 0.5}, {"rework", "repair"}, {"next", "out"}});
  TestPlant plant(format_series({body_check, paint_check, repair}, {}));
  const KpiReport report = plant.measure_until(48 * kHour);
  const PlantDefinition& definition = plant.get_definition();
  EXPECT_NEAR(*report.plant.first_pass_yield, 0.5, 0.03);
  EXPECT_EQ(*report.areas[*definition.find_area("body")].first_pass_yield, 1);
  EXPECT_NEAR(*report.areas[*definition.find_area("paint")].first_pass_yield,
              0.5, 0.03);
}

}  // namespace
}  // namespace twinwarp::plant
