#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plant/testing/random_shops.h"

namespace twinwarp::plant {
namespace {

// "short" works 16 h a day with cycle_time=60s, and "long" 24 h.
std::string format_two_calendar_plant(bool is_short_first, int capacity,
                                      int long_seconds) {
  const auto [first, second] =
      is_short_first ? std::pair("short", "long") : std::pair("long", "short");
  return format_plant_file(
      fmt::format(R"(
          {{"name":"short","type":"station","cycle_time":"60s","calendar":"days","next":"{}"}},
          {{"name":"long","type":"station","cycle_time":"{}s","next":"{}"}},
          {{"name":"in","type":"source","next":"{}"}},
          {{"name":"store","type":"buffer","capacity":{},"next":"{}"}},
          {{"name":"out","type":"sink"}})",
                  is_short_first ? "store" : "out", long_seconds,
                  is_short_first ? "out" : "store", first, capacity, second),
      "", R"("calendars":[{"name":"days","time_zone":"UTC",
                           "shifts":[{"start":"06:00","end":"22:00"}]}],)");
}

TEST(StationLoadTest, BottleneckIsTheStationWhoseSpeedUpGainsMost) {
  for (const bool is_short_first : {true, false}) {
    for (const int capacity : {1, 20, 300, 1000}) {
      for (const int long_seconds : {50, 68, 100}) {
        const std::string text =
            format_two_calendar_plant(is_short_first, capacity, long_seconds);
        const auto measure_steady_state = [](TestPlant& plant) {
          return plant.run_until(20 * kDay).measure_until(23 * kDay).plant;
        };
        const auto count_jobs_with_faster = [&](std::string_view name) {
          TestPlant plant(text);
          plant.add_changes(fmt::format(
              R"({{"object":"{}","set":{{"cycle_time":"*0.95"}}}})", name));
          return measure_steady_state(plant).job_count;
        };
        TestPlant plant(text);
        EXPECT_EQ(
            measure_steady_state(plant).bottleneck_candidates.at(0),
            count_jobs_with_faster("short") > count_jobs_with_faster("long")
                ? 0
                : 1)
            << text;
      }
    }
  }
}

TEST(StationLoadTest, FirstLaneIsTheBottleneckOnlyIfAllLanesAreBusy) {
  TestPlant plant(format_plant_file(R"(
      {"name":"weld","type":"station","cycle_time":"60s","next":"store"},
      {"name":"booth","type":"station","cycle_time":"200s","next":"out"},
      {"name":"in","type":"source","interval":"61s","next":"weld"},
      {"name":"store","type":"buffer","capacity":5,"next":["queue","spare"]},
      {"name":"queue","type":"buffer","capacity":2,"next":"booth"},
      {"name":"spare","type":"station","cycle_time":"50s","next":"out"},
      {"name":"out","type":"sink"})"));
  EXPECT_EQ(plant.run_until(kHour).measure_until(8 * kHour).plant.bottleneck,
            0);
  plant.add_changes(R"({"object":"spare","remove":true})");
  EXPECT_EQ(plant.run_until(9 * kHour).measure_until(kDay).plant.bottleneck, 1);
}

TEST(StationLoadTest, StationsThatStoresDecoupleAreNotTheBottleneck) {
  TestPlant plant(read_example("car-plant"), Mode::kForecast);
  EXPECT_EQ(plant.measure_until(14 * kDay).plant.bottleneck_candidates.at(0),
            plant.get_definition().find_object("framing-5"));
}

TEST(StationLoadTest, OneShiftOfABalancedPlantGivesItsBottleneckOrNone) {
  TestPlant plant(read_example("car-plant"), Mode::kForecast);
  const auto expected = plant.get_definition().find_object("framing-5");
  EXPECT_THAT(plant.measure_until(8 * kHour).plant.bottleneck_candidates,
              testing::Contains(expected));
  TestPlant measured(read_example("car-plant"), Mode::kForecast);
  for (int shift = 1; shift <= 21; ++shift) {
    EXPECT_THAT(measured.measure_until(shift * 8 * kHour).plant.bottleneck,
                testing::AnyOf(expected, std::nullopt))
        << "shift=" << shift;
  }
}

TEST(StationLoadTest, OnlyCandidateOfAnHourWithALongStopIsNoBottleneck) {
  const std::string file = RandomShops(1555).draw_file();
  TestPlant plant(file, Mode::kForecast, /*seed=*/100);
  const Kpis kpis = plant.run_until(kDay).measure_until(kDay + kHour).plant;
  EXPECT_FALSE(SpeedUpGains(file, 10 * kDay)
                   .has_best_station(kpis.bottleneck_candidates));
  EXPECT_EQ(kpis.bottleneck, std::nullopt);
}

TEST(StationLoadTest, NamedBottlenecksOfRandomPlantsGainMost) {
  int named_count = 0;
  int right_count = 0;
  for (std::uint64_t seed = 3000; seed < 3060; ++seed) {
    const std::string file = RandomShops(seed).draw_file();
    TestPlant plant(file, Mode::kForecast, /*seed=*/100);
    const Kpis kpis = plant.run_until(kWeek).measure_until(2 * kWeek).plant;
    if (!kpis.bottleneck) continue;
    ++named_count;
    right_count +=
        SpeedUpGains(file, 10 * kDay).has_best_station({*kpis.bottleneck}) ? 1
                                                                           : 0;
  }
  EXPECT_GE(named_count, 3);
  EXPECT_GE(10 * right_count, 9 * named_count);
}

TEST(StationLoadTest, BusiestStationIsNoBottleneckIfItOnlyFillsAStore) {
  for (const std::uint64_t seed : {5, 30, 38}) {
    const std::string file = RandomShops(seed).draw_file();
    TestPlant plant(file, Mode::kForecast);
    const Kpis kpis = plant.measure_until(30 * kDay).plant;
    EXPECT_TRUE(SpeedUpGains(file, 10 * kDay)
                    .has_best_station({kpis.bottleneck_candidates.at(0)}))
        << "seed=" << seed;
  }
}

TEST(StationLoadTest, BusiestStationIsNotNamedIfAnotherObjectSetsTheOutput) {
  for (const auto& [interval, paint] :
       {std::pair("0s", R"("cycle_time":"40s","mtbf":"10m","mttr":"10m")"),
        std::pair("90s", R"("cycle_time":"20s")")}) {
    TestPlant plant(format_plant_file(fmt::format(R"(
        {{"name":"weld","type":"station","cycle_time":"60s","next":"store"}},
        {{"name":"in","type":"source","interval":"{}","next":"weld"}},
        {{"name":"store","type":"buffer","capacity":300,"initial_parts":100,"next":"paint"}},
        {{"name":"paint","type":"station",{},"next":"out"}},
        {{"name":"out","type":"sink"}})",
                                                  interval, paint)),
                    Mode::kForecast);
    EXPECT_NE(plant.measure_until(8 * kHour).plant.bottleneck, 0) << interval;
  }
}

TEST(StationLoadTest, StationThatLanesStarveIsNotNamed) {
  TestPlant plant(format_plant_file(R"(
      {"name":"check","type":"station","cycle_time":"37s","next":"out"},
      {"name":"in","type":"source","next":["left","right"],
       "routing":"percentage","shares":{"left":1,"right":1}},
      {"name":"left","type":"station","cycle_time":"60s","next":"store"},
      {"name":"right","type":"station","cycle_time":"60s","next":"store"},
      {"name":"store","type":"buffer","capacity":20,"next":"check"},
      {"name":"out","type":"sink"})"),
                  Mode::kForecast);
  EXPECT_NE(plant.measure_until(kDay).plant.bottleneck, 0);
}

TEST(StationLoadTest, ClearlySlowestStationIsTheOnlyCandidate) {
  TestPlant plant(format_two_calendar_plant(true, 20, 50));
  const Kpis kpis = plant.measure_until(8 * kHour).plant;
  EXPECT_THAT(kpis.bottleneck_candidates, testing::ElementsAre(0));
  EXPECT_EQ(kpis.bottleneck, 0);
}

TEST(StationLoadTest, CandidatesOfAShiftHaveTheStationThatGainsMost) {
  int covered_count = 0;
  for (std::uint64_t seed = 2000; seed < 2010; ++seed) {
    const std::string file = RandomShops(seed).draw_file();
    TestPlant plant(file, Mode::kForecast, /*seed=*/100);
    const Kpis kpis =
        plant.run_until(kDay).measure_until(kDay + 8 * kHour).plant;
    if (SpeedUpGains(file, 5 * kDay)
            .has_best_station(kpis.bottleneck_candidates))
      ++covered_count;
  }
  EXPECT_GE(covered_count, 9);
}

}  // namespace
}  // namespace twinwarp::plant
