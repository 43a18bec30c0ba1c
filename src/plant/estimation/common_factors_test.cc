#include <gtest/gtest.h>

#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

// Each of the separate lines is modeled at 50 s, and takes its `intervals`.
// Another one, "starved", gets a part every `starved_interval`.
std::unique_ptr<TestPlant> create_twin(const std::vector<int>& intervals,
                                       int starved_interval = 80) {
  Json file = {{"format", 1}};
  std::vector<std::pair<std::string, int>> lines = {
      {"starved", starved_interval}};
  for (const int interval : intervals)
    lines.emplace_back(fmt::format("line-{}", lines.size()), interval);
  for (const auto& [name, interval] : lines) {
    Json source = {{"name", name + "-in"}, {"type", "source"}, {"next", name}};
    if (name == "starved") source["interval"] = fmt::format("{}s", interval);
    Json station = create_station(name, 50 * kSecond);
    station["next"] = name + "-out";
    for (const Json& object :
         {source, station, Json{{"name", name + "-out"}, {"type", "sink"}}})
      file["objects"].push_back(object);
    file["sensors"].push_back(create_sensor(name, "counter"));
  }
  auto twin = std::make_unique<TestPlant>(file.dump());
  for (const auto& [name, interval] : lines) {
    add_counter_samples(*twin, name + ".counter",
                        {interval * kSecond, interval * kSecond}, 3 * kDay);
  }
  return twin;
}

Json find_starved_estimate(TestPlant& twin, Duration time = 2 * kDay) {
  return twin.run_until(time).get_state(
      "starved")["estimates"]["cycle_time"]["estimated"];
}

TEST(CommonFactorsTest, StarvedLineGetsTheMedianOfAtLeastThreeLines) {
  EXPECT_EQ(find_starved_estimate(*create_twin({52, 53, 70})), "53s");
  EXPECT_EQ(find_starved_estimate(*create_twin({50, 50, 70, 70})), "50s");
  EXPECT_EQ(find_starved_estimate(*create_twin({53, 53})), nullptr);
}

TEST(CommonFactorsTest, CollectorKeepsOnlyTheLatestLines) {
  EXPECT_EQ(find_starved_estimate(*create_twin(std::vector(70, 53)), kDay),
            "53s");
}

TEST(CommonFactorsTest, LineIsNeverSlowerThanItsCounts) {
  EXPECT_EQ(find_starved_estimate(*create_twin({60, 60, 60}, 55)), "55s");
}

TEST(CommonFactorsTest, CorrectedCycleTimeGetsNoCommonFactor) {
  const auto twin = create_twin({53, 53, 53});
  twin->add_reading(2 * kDay + 1, "starved:cycle_time", "53s");
  EXPECT_EQ(find_starved_estimate(*twin), "53s");
  EXPECT_EQ(find_starved_estimate(*twin, 3 * kDay), nullptr);
}

}  // namespace
}  // namespace twinwarp::plant
