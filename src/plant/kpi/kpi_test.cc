#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

constexpr std::string_view kSlowStationLine = R"(
    {"name":"in","type":"source","next":["weld"]},
    {"name":"weld","type":"station","cycle_time":"6m","next":["out"]},
    {"name":"out","type":"sink"})";

TEST(OeeTest, JobInProgressKeepsItsCycleTime) {
  for (const char* cycle_time : {"1m", "12m"}) {
    TestPlant plant(format_plant_file(kSlowStationLine));
    plant.run_until(2 * kMinute)
        .add_changes(fmt::format(
            R"({{"object":"weld","set":{{"cycle_time":"3m"}}}},
               {{"object":"weld","after":"1m","set":{{"cycle_time":"{}"}}}})",
            cycle_time));
    for (int minute = 3; minute < 30; ++minute)
      ASSERT_NEAR(*plant.measure_until(minute * kMinute).plant.oee, 1, 0.001);
  }
}

TEST(OeeTest, RemovalAndRestorationDuringAJobAddNoIdealTime) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","next":["a","b"]},
      {"name":"a","type":"station","cycle_time":"6m","next":["out"]},
      {"name":"b","type":"station","cycle_time":"6m","next":["out"]},
      {"name":"out","type":"sink"})"));
  plant.add_changes(R"({"object":"a","after":"90s","remove":true},
                       {"object":"a","after":"210s","remove":false},
                       {"object":"a","after":"500s","remove":true})");
  for (int minute = 1; minute < 20; ++minute)
    ASSERT_NEAR(*plant.measure_until(minute * kMinute).plant.oee, 1, 0.001);
}

TEST(OeeTest, RestorationOfABypassedStationAddsNoIdealTime) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"1m","next":["a"]},
      {"name":"a","type":"station","cycle_time":"1m","next":["out"]},
      {"name":"out","type":"sink"})"));
  plant.add_changes(R"({"object":"a","after":"330s","remove":true},
                       {"object":"a","after":"630s","remove":false})");
  const Kpis kpis = plant.measure_until(20 * kMinute).plant;
  EXPECT_NEAR(
      *kpis.oee,
      kpis.activity_shares[static_cast<std::size_t>(Activity::kWorking)],
      0.001);
}

TEST(OeeTest, UnaccountedPartsSubtractNoJobs) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"40s","next":["trim"]},
         {"name":"trim","type":"station","cycle_time":"40s","next":["out"],
          "area":"trim"},
         {"name":"out","type":"sink"})",
      R"({"name":"welded","object":"weld","kind":"counter"},
         {"name":"trimmed","object":"trim","kind":"counter"})"));
  for (int count = 0; count <= 80; ++count) {
    const Duration time = kSecond + count * 50 * kSecond;
    const int trimmed_count = count / 2;
    plant.add_reading(time - kMillisecond, "trimmed", trimmed_count);
    plant.add_reading(time, "welded", count);
  }
  EXPECT_NEAR(*plant.measure_until(4020 * kSecond).areas[1].oee, 0.4, 0.03);
  EXPECT_GT(plant.get_state("trim")["unaccounted_count"], 20);
}

TEST(AreaKpiTest, YieldIncludesBodiesThatAnEarlierAreaHasRepaired) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"1m","next":["first"]},
      {"name":"first","type":"inspection","cycle_time":"5s","next":["second"],
       "rework":"repair","rework_rate":0.5},
      {"name":"repair","type":"station","cycle_time":"5s","next":["second"]},
      {"name":"second","type":"inspection","cycle_time":"1s","next":["out"],
       "rework":"polish","rework_rate":0.2,"area":"paint"},
      {"name":"polish","type":"station","cycle_time":"1s","next":["second"],
       "area":"polish"},
      {"name":"out","type":"sink"})"));
  const KpiTotals totals =
      plant.run_until(200 * kMinute + 50 * kSecond).get_kpi_totals();
  EXPECT_EQ(totals.plant.inspected_count, 200);
  EXPECT_EQ(totals.areas.at(1).inspected_count, 200);
  EXPECT_EQ(count_object_kpis(plant.get_definition(), plant.take_snapshot(), 3)
                .inspected_count,
            200);
}

TEST(AreaKpiTest, BodyThatIsRepairedInAnotherAreaIsOneJob) {
  for (const char* successor : {"check", "exit", "out"}) {
    TestPlant plant(format_plant_file(fmt::format(R"(
        {{"name":"in","type":"source","interval":"1m","next":["check"]}},
        {{"name":"check","type":"inspection","cycle_time":"1s","next":["exit"],
          "rework":"queue","rework_rate":0.3}},
        {{"name":"queue","type":"buffer","capacity":1,"next":["repair"]}},
        {{"name":"repair","type":"station","cycle_time":"1s","next":["{}"],
          "area":"repair"}},
        {{"name":"exit","type":"buffer","capacity":1,"next":["out"]}},
        {{"name":"out","type":"sink","area":"shipping"}})",
                                                  successor)));
    const KpiReport report = plant.measure_until(200 * kMinute + 50 * kSecond);
    EXPECT_EQ(report.areas[0].job_count, 200) << successor;
    EXPECT_GT(report.areas[1].job_count, 30) << successor;
  }
}

TEST(AreaKpiTest, StoreThatShipsSparePartsHoldsNoBodies) {
  TestPlant plant(format_plant_file(R"(
      {"name":"coils","type":"source","interval":"10s","next":["store"]},
      {"name":"store","type":"buffer","capacity":500,"initial_parts":500,
       "next":["framing","spares"],"routing":"percentage",
       "shares":{"framing":9,"spares":1}},
      {"name":"floors","type":"source","next":["framing"]},
      {"name":"framing","type":"assembly","cycle_time":"1m",
       "components":["store"],"next":["bodies"]},
      {"name":"bodies","type":"sink"},
      {"name":"spares","type":"sink"})"));
  const Kpis kpis = plant.measure_until(8 * kHour).plant;
  EXPECT_NEAR(kpis.work_in_progress, 1, 0.01);
  EXPECT_GT(kpis.job_count, 480);
}

TEST(AreaKpiTest, BottleneckCountsOnlyTheTimeInTheArea) {
  const TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","next":["a"]},
      {"name":"a","type":"station","cycle_time":"1m","next":["b"],"area":"x"},
      {"name":"b","type":"station","cycle_time":"1m","next":["out"],"area":"x"},
      {"name":"out","type":"sink"})"));
  // An edit has moved object 1 from area 0 to area 1.
  const KpiReport report = derive_kpi_report(
      plant.get_definition(),
      {.time = 0, .stations = {{1, 0, 0}, {2, 1, 0}, {1, 1, 30}, {2, 1, 20}}},
      {.time = kSecond,
       .stations = {{1, 0, 30}, {2, 1, 20}, {1, 1, 50}, {2, 1, 40}}});
  EXPECT_EQ(report.plant.bottleneck_candidates.at(0), 1);
  EXPECT_EQ(report.areas[0].bottleneck_candidates.at(0), 1);
  EXPECT_EQ(report.areas[1].bottleneck_candidates.at(0), 2);
}

TEST(YieldTest, AreaCountsComponentsOnlyIfItHasNoBodies) {
  for (const auto& [area, expected] :
       {std::pair("plant", 1.0), std::pair("panels", 0.7)}) {
    TestPlant plant(format_plant_file(fmt::format(
        R"({{"name":"in","type":"source","next":["framing"]}},
           {{"name":"panels","type":"source","next":["gauge"]}},
           {{"name":"gauge","type":"inspection","cycle_time":"20s","scrap_rate":0.3,
             "area":"{}","next":["framing"]}},
           {{"name":"framing","type":"assembly","components":["gauge"],"cycle_time":"1m",
             "next":["check"]}},
           {{"name":"check","type":"inspection","cycle_time":"20s","next":["out"]}},
           {{"name":"out","type":"sink"}})",
        area)));
    const Kpis kpis = plant.measure_until(100 * kHour).areas.back();
    EXPECT_NEAR(kpis.first_pass_yield.value_or(0), expected, 0.02) << area;
  }
}

TEST(OeeTest, WithdrawalOfAJobMakesNoIntervalNegative) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"cut"},
         {"name":"cut","type":"station","cycle_time":"1m","next":"weld","area":"cut"},
         {"name":"weld","type":"station","cycle_time":"1m","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"cut.count","object":"cut","kind":"counter"},
         {"name":"weld.count","object":"weld","kind":"counter"})"));
  for (int minute = 1; minute <= 15; ++minute) {
    plant.add_reading(minute * kMinute, "cut.count", minute);
    plant.add_reading(minute * kMinute, "weld.count", 0);
  }
  for (Duration time = kSecond; time < 15 * kMinute; time += kSecond) {
    for (const Kpis& area : plant.measure_until(time).areas)
      ASSERT_GE(area.oee.value(), 0) << time;
  }
  EXPECT_GT(plant.get_totals().withdrawn, 0);
}

}  // namespace
}  // namespace twinwarp::plant
