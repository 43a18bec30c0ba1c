#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr std::string_view kTwoColors = R"("colors":{"red":1,"blue":1},)";

TEST(FlowTest, LinksTakeNoTimeAndStationsBlockAfterService) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","next":["fast"]},
      {"name":"fast","type":"station","cycle_time":"10s","next":["queue"]},
      {"name":"queue","type":"buffer","capacity":2,"next":["slow"]},
      {"name":"slow","type":"station","cycle_time":"60s","next":["out"]},
      {"name":"out","type":"sink"})"));
  plant.run_until(70 * kSecond - 1);
  EXPECT_EQ(plant.get_status("fast"), "blocked");
  EXPECT_EQ(plant.count_held("queue"), 2);
  EXPECT_EQ(plant.get_totals().present, 4);
  EXPECT_EQ(plant.get_totals().shipped, 0);
  plant.run_until(70 * kSecond);
  EXPECT_EQ(plant.get_status("fast"), "working");
  EXPECT_EQ(plant.get_totals().shipped, 1);
  EXPECT_EQ(plant.get_totals().entered, 5);
  EXPECT_EQ(plant.get_totals().handoff_count, 5 + 4 + 2 + 1);
}

TEST(FlowTest, BufferOfCapacityZeroHoldsNoPart) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","next":["fast"]},
      {"name":"fast","type":"station","cycle_time":"10s","next":["queue"]},
      {"name":"queue","type":"buffer","capacity":0,"next":["slow"]},
      {"name":"slow","type":"station","cycle_time":"60s","next":["out"]},
      {"name":"out","type":"sink"})"));
  plant.run_until(610 * kSecond);
  EXPECT_EQ(plant.count_held("queue"), 0);
  EXPECT_EQ(plant.get_totals().shipped, 10);
  EXPECT_EQ(plant.get_totals().present, 2);
}

TEST(FlowTest, ConveyorAccumulatesBehindABlockedExit) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"10s","next":["belt"]},
      {"name":"belt","type":"conveyor","capacity":3,"travel_time":"25s","next":["slow"]},
      {"name":"slow","type":"station","cycle_time":"1h","next":["out"]},
      {"name":"out","type":"sink"})"));
  EXPECT_EQ(plant.run_until(35 * kSecond - 1).count_held("slow"), 0);
  EXPECT_EQ(plant.run_until(35 * kSecond).count_held("slow"), 1);
  EXPECT_EQ(plant.run_until(10 * kMinute).count_held("belt"), 3);
  EXPECT_EQ(plant.get_status("in"), "blocked");
}

TEST(FlowTest, PartsInATransferCountAsPresent) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","next":["bridge"]},
      {"name":"bridge","type":"transfer","capacity":4,"travel_time":"1m","next":["out"]},
      {"name":"out","type":"sink"})"));
  EXPECT_EQ(plant.run_until(30 * kSecond).get_totals().present, 4);
  // A slot is free again after the return trip.
  EXPECT_EQ(plant.run_until(20 * kMinute).get_totals().shipped, 40);
}

TEST(FlowTest, OvenEmptiesDuringADownstreamStop) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"1m","next":["oven"]},
      {"name":"oven","type":"oven","capacity":10,"dwell_time":"8m","next":["cooling"]},
      {"name":"cooling","type":"buffer","capacity":12,"next":["out"]},
      {"name":"out","type":"sink"})"));
  EXPECT_EQ(plant.run_until(kHour).count_held("oven"), 8);
  plant.add_changes(R"({"object":"out","stop_for":"1h"})");
  EXPECT_EQ(plant.run_until(100 * kMinute).count_held("oven"), 0);
  EXPECT_EQ(plant.count_held("cooling"), 12);
  EXPECT_THAT(plant.list_deadlocks(), IsEmpty());
}

TEST(FlowTest, OvenMarksAnOvercuredPartForRework) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","next":["oven"]},
      {"name":"oven","type":"oven","capacity":1,"dwell_time":"8m","max_dwell_time":"10m","next":["slow"]},
      {"name":"slow","type":"station","cycle_time":"20m","next":["out"]},
      {"name":"out","type":"sink"})"));
  const auto needs_rework = [&](Duration time) {
    return plant.run_until(time).get_state("slow")["parts"][0]["needs_rework"];
  };
  EXPECT_EQ(needs_rework(9 * kMinute), false);
  EXPECT_EQ(needs_rework(29 * kMinute), true);
}

TEST(FlowTest, AssemblyWaitsForItsComponentAndCountsIt) {
  TestPlant plant(format_plant_file(R"(
      {"name":"bodies","type":"source","next":["join"]},
      {"name":"doors","type":"source","interval":"100s","next":["join"]},
      {"name":"join","type":"assembly","components":["doors"],"cycle_time":"10s","next":["out"]},
      {"name":"out","type":"sink"})"));
  EXPECT_EQ(plant.run_until(50 * kSecond).get_status("join"), "starved");
  EXPECT_EQ(plant.run_until(1010 * kSecond).count_departed("out"), 10);
  EXPECT_EQ(plant.get_totals().shipped, 20);
  EXPECT_EQ(plant.get_totals().entered, 21);
}

std::string format_split(std::string_view routing) {
  return format_plant_file(fmt::format(R"(
      {{"name":"in","type":"source","interval":"10s","next":["a","b"]{}}},
      {{"name":"a","type":"buffer","capacity":2000,"next":["never"]}},
      {{"name":"b","type":"buffer","capacity":2000,"next":["never"]}},
      {{"name":"never","type":"station","cycle_time":"1000h","initial_parts":1,"next":["out"]}},
      {{"name":"out","type":"sink"}})",
                                       routing),
                           "", kTwoColors);
}

TEST(RoutingTest, FirstFreeOverflowsToTheNextSuccessor) {
  TestPlant plant(format_split(""));
  EXPECT_EQ(plant.run_until(25000 * kSecond).count_held("a"), 2000);
  EXPECT_EQ(plant.count_held("b"), 500);
}

TEST(RoutingTest, RoundRobinAlternates) {
  TestPlant plant(format_split(R"(,"routing":"round_robin")"));
  EXPECT_EQ(plant.run_until(110 * kSecond).count_held("a"), 6);
  EXPECT_EQ(plant.count_held("b"), 5);
}

TEST(RoutingTest, PercentageFollowsTheShares) {
  TestPlant plant(
      format_split(R"(,"routing":"percentage","shares":{"a":80,"b":20})"));
  EXPECT_NEAR(plant.run_until(20000 * kSecond).count_held("a"), 1600, 60);
  EXPECT_EQ(plant.count_held("a") + plant.count_held("b"), 2000);
}

TEST(RoutingTest, AttributeSelectsTheSuccessor) {
  TestPlant plant(format_split(R"(,"routing":"color","routes":{"blue":"b"})"));
  plant.run_until(500 * kSecond);
  for (const auto& [buffer, color] : {std::pair{"a", "red"}, {"b", "blue"}}) {
    const nlohmann::json parts = plant.get_state(buffer)["parts"];
    EXPECT_GT(parts.size(), 10);
    for (const auto& part : parts) EXPECT_EQ(part["color"], color);
  }
}

std::string format_merge(std::string_view priority) {
  return format_plant_file(fmt::format(R"(
      {{"name":"a","type":"source","next":["merge"]}},
      {{"name":"b","type":"source","next":["merge"]}},
      {{"name":"merge","type":"station","cycle_time":"10s","next":["out"]{}}},
      {{"name":"out","type":"sink"}})",
                                       priority));
}

TEST(RoutingTest, MergeServesRequestsInOrderOfArrival) {
  TestPlant plant(format_merge(""));
  EXPECT_EQ(plant.run_until(995 * kSecond).count_departed("a"), 50);
  EXPECT_EQ(plant.count_departed("b"), 50);
}

TEST(RoutingTest, MergePriorityPrefersTheListedPredecessor) {
  TestPlant plant(format_merge(R"(,"merge_priority":["b"])"));
  EXPECT_GE(plant.run_until(995 * kSecond).count_departed("b"), 99);
}

std::string format_booth(int batch_size, std::string_view changeover) {
  return format_plant_file(fmt::format(R"(
      {{"name":"in","type":"source","next":["sorter"]}},
      {{"name":"sorter","type":"buffer","capacity":40,"batch_size":{},"next":["booth"]}},
      {{"name":"booth","type":"robot","cycle_time":"50s","changeover":{{"by":"color",{}}},"next":["out"]}},
      {{"name":"out","type":"sink"}})",
                                       batch_size, changeover),
                           "", kTwoColors);
}

double measure_cycle_seconds(const std::string& text) {
  return 3600 / TestPlant(text).measure_until(100 * kHour).plant.jobs_per_hour;
}

TEST(ChangeoverTest, MatrixOverridesTheDefaultTime) {
  // Each of the two changes precedes a quarter of the jobs.
  EXPECT_NEAR(measure_cycle_seconds(format_booth(
                  1, R"("time":"20s","matrix":{"red":{"blue":"60s"}})")),
              50 + 20.0 / 4 + 60.0 / 4, 0.7);
}

TEST(ChangeoverTest, ColorBatchesLimitChangesToOnePerBatch) {
  const double seconds =
      measure_cycle_seconds(format_booth(8, R"("time":"40s")"));
  EXPECT_GT(seconds, 51);
  EXPECT_LE(seconds, 50 + 40.0 / 8);
}

std::string format_rework_loop(std::string_view rates, int capacity) {
  return format_plant_file(fmt::format(R"(
      {{"name":"in","type":"source","interval":"30s","next":["queue"]}},
      {{"name":"queue","type":"buffer","capacity":{1},"next":["check"]}},
      {{"name":"check","type":"inspection","cycle_time":"10s",{0},"rework":"repair","next":["out"]}},
      {{"name":"repair","type":"conveyor","capacity":{1},"travel_time":"5m","next":["queue"]}},
      {{"name":"out","type":"sink"}})",
                                       rates, capacity));
}

TEST(InspectionTest, ReworksAndScrapsAtTheDeclaredRates) {
  TestPlant plant(
      format_rework_loop(R"("rework_rate":0.2,"scrap_rate":0.08)", 100));
  const Kpis kpis = plant.measure_until(100 * kHour).plant;
  EXPECT_NEAR(kpis.first_pass_yield.value_or(0), 0.72, 0.015);
  EXPECT_NEAR(plant.get_totals().scrapped / 12000.0, 0.08 / 0.8, 0.01);
  EXPECT_THAT(plant.list_deadlocks(), IsEmpty());
}

TEST(DeadlockTest, NamesTheObjectsOfAFullLoop) {
  TestPlant plant(format_rework_loop(R"("rework_rate":0.9)", 1));
  EXPECT_THAT(plant.run_until(10 * kHour).list_deadlocks(),
              ElementsAre(ElementsAre("queue", "check", "repair")));
}

TEST(DeadlockTest, NamesThePoolWhoseCarriersWaitBehindItsBorrower) {
  TestPlant plant(format_plant_file(R"(
      {"name":"skids","type":"carrier_pool","count":1},
      {"name":"in","type":"source","next":["load"]},
      {"name":"load","type":"station","cycle_time":"10s","load_carrier":"skids","next":["check"]},
      {"name":"check","type":"inspection","cycle_time":"10s","rework_rate":1,"rework":"load","next":["out"]},
      {"name":"out","type":"sink"})"));
  EXPECT_THAT(plant.run_until(kHour).list_deadlocks(),
              ElementsAre(UnorderedElementsAre("skids", "load", "check")));
}

TEST(LoanTest, CarrierCountLimitsTheThroughputOfALoop) {
  EXPECT_NEAR(measure_cycle_seconds(format_plant_file(R"(
      {"name":"skids","type":"carrier_pool","count":3,"return_time":"100s"},
      {"name":"in","type":"source","next":["load"]},
      {"name":"load","type":"station","cycle_time":"10s","load_carrier":"skids","next":["belt"]},
      {"name":"belt","type":"conveyor","capacity":9,"travel_time":"180s","next":["unload"]},
      {"name":"unload","type":"station","cycle_time":"10s","unload_carrier":true,"next":["out"]},
      {"name":"out","type":"sink"})")),
              300.0 / 3, 0.1);
}

TEST(LoanTest, RoutesShareTheVehiclesOfAFleetThatCharges) {
  // A vehicle drives 200 s for each part, and charges after every fifth.
  TestPlant plant(format_plant_file(R"(
      {"name":"fleet","type":"agv_fleet","count":2,"speed":2,"approach_time":"40s",
       "return_time":"60s","battery_time":"1000s","charge_time":"200s"},
      {"name":"in","type":"source","next":["east","west"]},
      {"name":"east","type":"agv","fleet":"fleet","length":200,"capacity":4,"next":["out"]},
      {"name":"west","type":"agv","fleet":"fleet","length":200,"capacity":4,"next":["out"]},
      {"name":"out","type":"sink"})"));
  EXPECT_NEAR(plant.measure_until(100 * kHour).plant.jobs_per_hour,
              2 * 3600.0 / 240, 0.1);
  EXPECT_NEAR(plant.count_departed("east"), plant.count_departed("west"), 8);
}

// The kernel limits the events of one instant, and a failed object would lose
// the parts that are sent to it.
TEST(FlowTest, LargeBuffersFillAndDrainWithoutFailure) {
  const std::string text = format_plant_file(R"(
      {"name":"a","type":"source","next":["store"]},
      {"name":"b","type":"source","next":["store"]},
      {"name":"store","type":"buffer","capacity":30000,"next":["gate"]},
      {"name":"gate","type":"station","cycle_time":"1h","next":["out"]},
      {"name":"out","type":"sink"})");
  for (const auto& [mode, fill_time] :
       {std::pair{Mode::kForecast, kSecond}, {Mode::kLive, 5 * kSecond}}) {
    TestPlant plant(text, mode);
    EXPECT_EQ(plant.run_until(fill_time).get_totals().present, 30001);
    EXPECT_EQ(plant.get_totals().failed_object_count, 0);
  }
}

TEST(KpiTest, DerivesTheIndicatorsOfADeterministicLine) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","area":"body","next":["fast"]},
      {"name":"fast","type":"station","area":"body","cycle_time":"45s","next":["slow"]},
      {"name":"slow","type":"station","area":"paint","cycle_time":"60s","next":["out"]},
      {"name":"out","type":"sink","area":"paint"})"));
  const KpiReport report = plant.run_until(kHour).measure_until(2 * kHour);
  EXPECT_EQ(report.plant.job_count, 60);
  EXPECT_DOUBLE_EQ(report.plant.work_in_progress, 2);
  EXPECT_EQ(report.plant.lead_time_seconds, 120);
  EXPECT_EQ(report.plant.bottleneck, 2);
  EXPECT_EQ(report.areas[0].job_count, 60);
  EXPECT_EQ(report.areas[0].oee, 0.75);
  EXPECT_THAT(report.areas[0].activity_shares,
              ElementsAre(0.75, 0, 0.25, 0, 0, 0));
  const KpiTotals totals = plant.get_kpi_totals();
  EXPECT_EQ(unwrap_result(decode_kpi_totals(encode_kpi_totals(totals))),
            totals);
}

}  // namespace
}  // namespace twinwarp::plant
