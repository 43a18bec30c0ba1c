#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

constexpr std::string_view kTwoVariants = R"("variants":{"sedan":1,"suv":1},)";

std::string format_variant_line(std::string_view times) {
  return format_plant_file(
      fmt::format(
          R"({{"name":"in","type":"source","variant_mix":{{"suv":1}},"next":["weld"]}},
             {{"name":"weld","type":"station","cycle_time":"60s",
               "variant_cycle_times":{},"next":["out"]}},
             {{"name":"out","type":"sink"}})",
          times),
      "", kTwoVariants);
}

TEST(VariantTest, CycleTimeAndOeeFollowTheVariant) {
  TestPlant plant(format_variant_line(R"({"suv":"90s"})"));

  const Kpis kpis = plant.measure_until(kHour + 30 * kSecond).plant;

  EXPECT_EQ(kpis.job_count, 40);
  EXPECT_NEAR(kpis.oee.value(), 1, 1e-6);
}

TEST(VariantTest, ChangeOfCycleTimeScalesEveryVariant) {
  TestPlant plant(format_variant_line(R"({"suv":"90s"})"));
  plant.add_changes(R"({"object":"weld","set":{"cycle_time":"*2"}})");

  EXPECT_EQ(plant.measure_until(kHour).plant.job_count, 20);
}

TEST(VariantTest, RefusesUnknownVariantsAndZeroTimes) {
  for (const char* times : {R"({"van":"90s"})", R"({"suv":"0s"})"}) {
    EXPECT_THAT(parse_plant(format_variant_line(times)).status().ToString(),
                testing::HasSubstr("variant_cycle_times."));
  }
}

TEST(VariantTest, AssemblyJoinsOnlyTheComponentsOfTheVariant) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":["join"]},
         {"name":"floors","type":"source","next":["join"]},
         {"name":"trunks","type":"source","next":["join"]},
         {"name":"hatches","type":"source","next":["join"]},
         {"name":"join","type":"assembly","cycle_time":"60s",
          "components":["floors","trunks","hatches"],
          "component_variants":{"trunks":["sedan"],"hatches":["suv"]},
          "routing":"variant","routes":{"suv":"suvs"},"next":["sedans","suvs"]},
         {"name":"sedans","type":"sink"}, {"name":"suvs","type":"sink"})",
      "", kTwoVariants));
  plant.run_until(kHour - kSecond)
      .add_changes(R"({"object":"in","stop_for":"9h"})");
  plant.run_until(2 * kHour);

  // One more of each component waits in the assembly.
  EXPECT_EQ(plant.count_departed("floors"), 61);
  EXPECT_EQ(plant.count_departed("trunks"), plant.count_departed("sedans") + 1);
  EXPECT_EQ(plant.count_departed("hatches"), plant.count_departed("suvs") + 1);
  EXPECT_NEAR(plant.count_departed("suvs"), 30, 15);
}

TEST(PitchTest, AccumulatedPartsLeaveOnePitchApart) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":["belt"]},
         {"name":"belt","type":"conveyor","capacity":24,"travel_time":"60s",
          "pitch":"5s","next":["out"]},
         {"name":"out","type":"sink"})"));

  EXPECT_EQ(plant.run_until(64 * kSecond).count_departed("belt"), 1);
  EXPECT_EQ(plant.run_until(65 * kSecond).count_departed("belt"), 2);
  EXPECT_EQ(plant.run_until(560 * kSecond).count_departed("belt"), 101);
}

TEST(PitchTest, AppliesToAPartThatEntersAnEmptyConveyor) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":["belt"]},
         {"name":"belt","type":"conveyor","capacity":1,"travel_time":"1s",
          "pitch":"5s","next":["out"]},
         {"name":"out","type":"sink"})"));

  EXPECT_EQ(plant.run_until(51 * kSecond).count_departed("belt"), 11);
}

}  // namespace
}  // namespace twinwarp::plant
