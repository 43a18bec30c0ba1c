#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

using testing::HasSubstr;

Kpis measure_example(std::string_view changes) {
  TestPlant plant(read_example("body-and-paint"), Mode::kForecast);
  plant.add_changes(changes);
  return plant.measure_until(2 * kDay).plant;
}

TEST(ChangesTest, EachChangeMovesTheOutputInTheExpectedDirection) {
  const Kpis baseline = measure_example("");
  for (
      const char* changes : {
          R"({"object":"framing","after":"1h","stop_for":"30m"})",
          R"({"object":"ecoat-oven","stop_for":"2h"})",
          R"({"area":"paint","set":{"calendar":"two-shifts"}})",
          R"({"object":"inspection","set":{"rework_rate":"*2"}})",
          R"({"object":"agvs","set":{"count":"-3"}})",
          R"({"object":"skids","set":{"count":"-20"}})",
          R"({"type":"station","set":{"mttr":"exponential 1h"}})",
          R"({"object":"sealer","set":{"cycle_time":{"distribution":"uniform","min":"1m","max":"2m"}}})",
      }) {
    EXPECT_LT(measure_example(changes).job_count, baseline.job_count - 10)
        << changes;
  }
  for (const char* changes : {
           R"({"object":"framing","set":{"cycle_time":"-2s"}})",
           R"({"object":"floors","set":{"variant_mix":{"suv":1}}})",
           R"({"area":"body","set":{"calendar":"none"}})",
       }) {
    EXPECT_GT(measure_example(changes).job_count, baseline.job_count + 10)
        << changes;
  }
}

TEST(ChangesTest, CalendarOfAnAreaLeavesItsOvensRunning) {
  TestPlant plant(read_example("body-and-paint"));
  plant.add_changes(R"({"area":"paint","set":{"calendar":"late-breaks"}})");
  plant.run_until(kSecond);
  EXPECT_EQ(plant.get_state("booth")["parameters"]["calendar"], "late-breaks");
  EXPECT_EQ(plant.get_state("ecoat-oven")["parameters"]["calendar"], "none");
}

TEST(ChangesTest, CapacityChangeLosesNoPart) {
  TestPlant plant(read_example("weld-line"));
  plant.add_changes(R"({"object":"seal","stop_for":"2h"},
                       {"object":"queue","set":{"capacity":"+10"}},
                       {"object":"queue","after":"1h","set":{"capacity":2}})");
  EXPECT_EQ(plant.run_until(90 * kMinute).count_held("queue"), 14);
  EXPECT_LE(plant.run_until(3 * kHour).count_held("queue"), 2);
}

TEST(ChangesTest, WatchRecordsWhenABodyLeaves) {
  TestPlant plant(read_example("weld-line"));
  plant.add_changes(R"({"watch":"P0-3"})");
  const auto departures = list_departures(
      plant.get_definition(), plant.run_until(kHour).take_snapshot());
  ASSERT_EQ(departures.size(), 1);
  const Duration time = departures[0].time - kTestStartTime;
  TestPlant again(read_example("weld-line"));
  EXPECT_EQ(again.run_until(time - 1).get_totals().shipped, 3);
  EXPECT_EQ(again.run_until(time).get_totals().shipped, 4);
}

TEST(ChangesTest, ErrorsNameTheFieldAndTheValue) {
  const auto plant = unwrap_result(parse_plant(read_example("body-and-paint")));
  const std::vector<std::pair<const char*, const char*>> cases = {
      {R"(7)", "changes[0]=7"},
      {R"({"object":"nowhere","stop_for":"1m"})", R"(object="nowhere")"},
      {R"({"object":"booth"})", "stop_for: is required"},
      {R"({"object":"booth","stop_for":"-1m"})", R"(stop_for="-1m")"},
      {R"({"object":"booth","stop":"1m"})", R"(stop="1m": is unknown)"},
      {R"({"object":"booth","after":5,"stop_for":"1m"})", "after=5"},
      {R"({"object":"booth","set":{"capacity":3}})", "set.capacity=3"},
      {R"({"object":"booth","set":{"cycle_time":"0s"}})", R"(cycle_time="0s")"},
      {R"({"object":"agvs","set":{"count":2.5}})", "set.count=2.5"},
      {R"({"object":"agvs","remove":true})", "remove=true"},
      {R"({"object":"booth","remove":1})", "remove=1: must be true or false"},
      {R"({"sensor":"nothing","remove":true})", R"(sensor="nothing")"},
      {R"({"sensor":"booth.fault"})", "requires remove"},
      {R"({"object":"booth","add_sensor":{"slot":1}})", "plant apply"},
      {R"({"object":"spare-1","insert":{}})", "plant apply"},
  };
  for (const auto& [change, expected] : cases) {
    const auto readings = convert_changes(
        *plant, nlohmann::json::array({nlohmann::json::parse(change)}), 0);
    EXPECT_THAT(std::string(readings.status().message()), HasSubstr(expected));
  }
}

}  // namespace
}  // namespace twinwarp::plant
