#include <gtest/gtest.h>

#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

Json create_inspection() {
  Json inspection = create_station("check", 45 * kSecond);
  inspection["type"] = "inspection";
  return inspection;
}

// "wax" blocks "check", so a body arrives at "check" in the instant in which
// "wax" counts. All bodies pass.
double measure_yield(Duration reader_offset,
                     const Json& fields = Json::object()) {
  Json inspection = create_inspection();
  inspection["rework"] = "repair";
  Json file = Json::parse(format_series(
      {inspection, create_station("wax", kMinute)},
      {create_sensor("check", "body_id"), create_sensor("wax", "counter")}));
  file["objects"].push_back(create_station("repair", kSecond));
  file["objects"].back()["next"] = "out";
  file.update(fields);
  TestPlant plant(file.dump());
  plant.add_reading(1, "wax.counter", 0);
  plant.add_reading(kMinute, "check.body_id", "VIN0");
  for (int index = 1; index < 60; ++index) {
    const Duration time = (index + 1) * kMinute;
    plant.add_reading(time, "wax.counter", index);
    plant.add_reading(time + reader_offset, "check.body_id",
                      fmt::format("VIN{}", index));
  }
  return plant.measure_until(kHour).plant.first_pass_yield.value();
}

TEST(ClockToleranceTest, EarlyReaderSendsNoPassedBodyToRepair) {
  EXPECT_EQ(measure_yield(-50 * kMillisecond), 1);
  EXPECT_EQ(measure_yield(-1900 * kMillisecond), 1);
  EXPECT_EQ(measure_yield(-4 * kSecond, {{"clock_tolerance", "5s"}}), 1);
  EXPECT_LT(measure_yield(-50 * kMillisecond, {{"clock_tolerance", "0s"}}), 1);
}

TEST(ClockToleranceTest, LateSourceReaderIsNotContradicted) {
  TestPlant plant(format_series(
      {create_buffer("bank", 20), create_station("load", 50 * kSecond)},
      {create_sensor("in", "body_id"), create_sensor("load", "body_id")}));
  for (int index = 1; index <= 50; ++index) {
    const std::string id = fmt::format("VIN{}", index);
    plant.add_reading(index * kMinute, "load.body_id", id);
    plant.add_reading(index * kMinute + kSecond, "in.body_id", id);
  }
  const PartTotals totals = plant.run_until(kHour).get_totals();
  EXPECT_EQ(totals.entered, 50);
  EXPECT_EQ(totals.shipped, 50);
  EXPECT_LE(totals.adopted, 1);
}

// The verdict for VIN10 is "scrap". A body arrives every `period`.
std::vector<int> list_scrapped_indexes(Duration period, Duration verdict_offset,
                                       bool reports_passes) {
  const Json exit = {{"name", "exit"},
                     {"type", "conveyor"},
                     {"area", "body"},
                     {"capacity", 20},
                     {"travel_time", "1h"}};
  TestPlant plant(format_series(
      {create_inspection(), exit},
      {create_sensor("in", "body_id"), create_sensor("check", "body_id"),
       create_sensor("check", "counter"), create_sensor("check", "verdict")}));
  plant.add_reading(1, "check.counter", 0);
  for (int index = 0; index < 15; ++index) {
    const Duration time = kSecond + index * period;
    for (const auto* const reader : {"in.body_id", "check.body_id"}) {
      plant.add_reading(time, reader, fmt::format("VIN{}", index));
    }
    plant.add_reading(time + 45 * kSecond, "check.counter", index + 1);
    if (!reports_passes && index % 10 != 0) continue;
    plant.add_reading(time + 45 * kSecond + verdict_offset, "check.verdict",
                      index == 10 ? "scrap" : "pass");
  }
  const Snapshot snapshot = plant.run_until(20 * kMinute).take_snapshot();
  std::vector<int> indexes;
  for (int index = 0; index < 15; ++index) {
    if (!find_part(plant.get_definition(), snapshot,
                   fmt::format("VIN{}", index)))
      indexes.push_back(index);
  }
  return indexes;
}

TEST(ClockToleranceTest, VerdictBelongsToTheNearestJob) {
  for (const Duration period : {45 * kSecond, kMinute}) {
    for (const Duration offset :
         {-20 * kSecond, -kSecond, Duration{0}, kSecond}) {
      for (const bool reports_passes : {true, false}) {
        EXPECT_EQ(list_scrapped_indexes(period, offset, reports_passes),
                  std::vector{10})
            << period << " " << offset << " " << reports_passes;
      }
    }
  }
  EXPECT_EQ(list_scrapped_indexes(kMinute, 6 * kSecond, true), std::vector{10});
}

}  // namespace
}  // namespace twinwarp::plant
