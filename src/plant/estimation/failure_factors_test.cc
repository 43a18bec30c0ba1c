#include "plant/estimation/failure_factors.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "plant/model/simulation.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

std::string format_counted_station(std::string_view mtbf,
                                   std::string_view mttr) {
  Json station = create_station("weld", kMinute);
  station.update({{"mtbf", mtbf}, {"mttr", mttr}});
  return format_series({station}, {create_sensor("weld", "counter")});
}

// Returns the jobs of 100 replications, sorted. `live` has the seed 1.
std::vector<std::int64_t> forecast_job_counts(const TestPlant& live,
                                              Duration horizon,
                                              bool uses_estimates) {
  const Snapshot snapshot = live.take_snapshot();
  const PlantDefinition& plant = live.get_definition();
  const auto definition = std::make_shared<const PlantDefinition>(plant);
  std::vector<std::int64_t> counts;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    auto readings = create_fork_readings(plant, snapshot, uses_estimates);
    enable_failure_factors(seed, /*plant_seed=*/1, readings);
    const SimulationResult result =
        simulate_plant(PlantModel(definition, seed, Mode::kForecast), snapshot,
                       readings, snapshot.time + horizon, 0);
    counts.push_back(count_kpis(plant, result.snapshot).plant.job_count -
                     count_kpis(plant, snapshot).plant.job_count);
  }
  std::ranges::sort(counts);
  return counts;
}

// An hour without a failure cannot exclude a rate of 1.5 times the modeled one.
TEST(FailureFactorsTest, IntervalContainsRatesThatTheReadingsDoNotExclude) {
  TestPlant live(format_counted_station("exponential 1h", "exponential 6m"));
  add_counter_samples(live, "weld.counter", {kMinute, kMinute}, kHour);
  live.run_until(kHour);
  constexpr double kJobCount = 10 * 24 * 60 / 1.15;
  const auto counts = forecast_job_counts(live, 10 * kDay, true);
  EXPECT_LT(counts[10], kJobCount);
  EXPECT_NEAR(std::reduce(counts.begin(), counts.end()) / 100.0,
              10 * 24 * 60 / 1.1, 400);
  EXPECT_GT(forecast_job_counts(live, 10 * kDay, false)[10], kJobCount);
}

TEST(FailureFactorsTest, ConstantTimesHaveNoUncertainty) {
  TestPlant live(format_counted_station("2h", "6m"));
  add_counter_samples(live, "weld.counter", {kMinute, kMinute}, kHour);
  const auto counts = forecast_job_counts(live.run_until(kHour), kDay, true);
  EXPECT_EQ(counts.front(), counts.back());
}

TEST(FailureFactorsTest, ForecastsOfDifferentDaysHaveDifferentRepairTimes) {
  TestPlant live(format_counted_station("2h", "exponential 20m"));
  add_counter_samples(live, "weld.counter", {kMinute, kMinute}, 3 * kDay);
  const auto forecast_day = [&](Duration time) {
    return forecast_job_counts(live.run_until(time), kDay, false);
  };
  const auto first_counts = forecast_day(kDay);
  EXPECT_NE(forecast_day(2 * kDay), first_counts);
}

}  // namespace
}  // namespace twinwarp::plant
