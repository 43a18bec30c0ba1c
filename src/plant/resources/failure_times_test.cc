#include <gtest/gtest.h>

#include "plant/generator/ground_truth.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

constexpr int kCellCount = 1000;

// Independent stations that work all the time, each with `sensor_kind` if set.
std::string format_cells(std::string_view mtbf, std::string_view sensor_kind) {
  Json objects = Json::array();
  Json sensors = Json::array();
  for (int index = 0; index < kCellCount; ++index) {
    const std::string name = fmt::format("cell-{}", index);
    Json& station = objects.emplace_back(create_station(name, 2 * kHour));
    station.update({{"mtbf", mtbf}, {"mttr", "10m"}, {"next", name + "-out"}});
    objects.push_back({{"name", name + "-in"},
                       {"type", "source"},
                       {"area", "body"},
                       {"next", name}});
    objects.push_back(
        {{"name", name + "-out"}, {"type", "sink"}, {"area", "body"}});
    if (!sensor_kind.empty())
      sensors.push_back(create_sensor(name, sensor_kind));
  }
  return Json{{"format", 1}, {"objects", objects}, {"sensors", sensors}}.dump();
}

// Runs `plant` for the shift after `start_time`.
double count_cell_failures(TestPlant& plant, Duration start_time) {
  const auto get_down_time = [&] {
    Duration total = 0;
    const Snapshot snapshot = plant.take_snapshot();
    for (const ObjectState& state : snapshot.objects) {
      Core core = StateView(state.bytes).get_core();
      core.accumulate_until(snapshot.time);
      total += core.activity_times[static_cast<std::size_t>(Activity::kDown)];
    }
    return static_cast<double>(total);
  };
  const double initial_time = get_down_time();
  plant.run_until(start_time + kShift);
  return (get_down_time() - initial_time) / (10 * kMinute);
}

class ForkDistributionTest : public testing::TestWithParam<const char*> {};

// The tolerances are about 4 standard deviations of the difference.
TEST_P(ForkDistributionTest, ForkHasTheFailuresOfTheContinuedRun) {
  for (const Duration time : {18 * kHour, 92 * kHour}) {
    TestPlant live(format_cells(GetParam(), ""));
    TestPlant same_seed(live.run_until(time), 1);
    TestPlant other_seed(live, 2);
    const double expected = count_cell_failures(live, time);
    EXPECT_DOUBLE_EQ(count_cell_failures(same_seed, time), expected);
    EXPECT_NEAR(count_cell_failures(other_seed, time), expected, 110);
  }
}

TEST_P(ForkDistributionTest, ForkHasTheFailuresOfThePlantThatReportsThem) {
  for (const Duration time : {18 * kHour, 92 * kHour}) {
    const std::string text = format_cells(GetParam(), "fault");
    TestPlant live(text);
    for (int index = 0; index < kCellCount; ++index)
      live.add_reading(1, fmt::format("cell-{}.fault", index), 0);
    live.add_readings(
        GroundTruth(unwrap_result(parse_plant(text)), 7, kTestStartTime)
            .run_until(kTestStartTime + time));
    TestPlant actual(text, Mode::kForecast, 7);
    TestPlant fork(live.run_until(time), 1, /*uses_estimates=*/false);
    EXPECT_NEAR(count_cell_failures(fork, time),
                count_cell_failures(actual.run_until(time), time), 110);
  }
}

TEST_P(ForkDistributionTest, SmallChangeOfMtbfKeepsTheFailureRate) {
  constexpr Duration kTime = 92 * kHour;
  TestPlant unchanged(format_cells(GetParam(), ""));
  TestPlant changed(format_cells(GetParam(), ""));
  changed.run_until(kTime).add_changes(
      R"({"type":"station","set":{"mtbf":"+1s"}})");
  EXPECT_NEAR(count_cell_failures(changed, kTime),
              count_cell_failures(unchanged.run_until(kTime), kTime), 110);
}

INSTANTIATE_TEST_SUITE_P(Distributions, ForkDistributionTest,
                         testing::Values("24h", "uniform 12h 36h",
                                         "triangular 6h 18h 48h",
                                         "exponential 24h", "normal 24h 5h",
                                         "lognormal 24h 20h", "erlang 24h 4",
                                         "weibull 24h 3", "weibull 24h 0.7"));

TEST(FailureTimesTest, NearbyForksAndSmallChangesShareTheirFailures) {
  constexpr Duration kTime = 92 * kHour + 5 * kMinute;
  TestPlant live(format_cells("exponential 24h", ""));
  TestPlant first(live.run_until(kTime), 2);
  TestPlant second(live.run_until(kTime + kSecond), 2);
  second.add_changes(R"({"type":"station","after":"1m","set":{"mtbf":"+1s"}})");
  EXPECT_NEAR(count_cell_failures(second, kTime),
              count_cell_failures(first, kTime), 1);
}

TEST(FailureTimesTest, ForkContinuesAReportedRepair) {
  Json station = create_station("weld", kMinute);
  station.update({{"mtbf", "100h"}, {"mttr", "10m"}});
  TestPlant live(format_series({station}, {create_sensor("weld", "fault")}));
  live.add_reading(kHour, "weld.fault", 1);
  TestPlant fork(live.run_until(kHour + 8 * kMinute), 2);
  EXPECT_EQ(fork.run_until(kHour + 9 * kMinute).get_status("weld"), "down");
  EXPECT_EQ(fork.run_until(kHour + 11 * kMinute).get_status("weld"), "working");
}

}  // namespace
}  // namespace twinwarp::plant
