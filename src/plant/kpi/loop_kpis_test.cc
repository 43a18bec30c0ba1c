// KPIs and deadlocks of plants with loops.

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

TEST(LoopKpisTest, UpstreamAreasCountARepairedBodyOnce) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"5m","next":["booth"],"area":"paint"},
      {"name":"booth","type":"station","cycle_time":"1s","next":["check"],"area":"paint"},
      {"name":"check","type":"inspection","cycle_time":"1s","next":["wax"],
       "rework":"polish","rework_rate":0.3,"area":"paint"},
      {"name":"polish","type":"station","cycle_time":"1s","next":["wax"],"area":"paint"},
      {"name":"wax","type":"station","cycle_time":"1s","next":["audit"],"area":"wax"},
      {"name":"audit","type":"inspection","cycle_time":"1s","next":["out"],
       "rework":"repair","rework_rate":0.3,"area":"quality"},
      {"name":"repair","type":"station","cycle_time":"1s","next":["booth"],"area":"quality"},
      {"name":"out","type":"sink","area":"quality"})"));
  for (const Kpis& area : plant.measure_until(1004 * kMinute).areas)
    EXPECT_EQ(area.job_count, 200);
  EXPECT_GT(plant.count_departed("wax"), 250);
}

// ExitMarks have 16 bits. Each booth's area has two exits.
TEST(LoopKpisTest, EachOf24ParallelAreasCountsABodyOnce) {
  constexpr int kBoothCount = 24;
  // With `area_count` areas from `first_area` on; the other booths share one.
  const auto count_jobs = [](int first_area, int area_count) {
    nlohmann::json objects = nlohmann::json::parse(R"([
        {"name":"in","type":"source","interval":"10m","next":"queue"},
        {"name":"queue","type":"buffer","capacity":500,"routing":"percentage"},
        {"name":"check","type":"inspection","cycle_time":"1s","next":"out",
         "rework":"repair","rework_rate":0.9,"scrap_rate":0.02},
        {"name":"repair","type":"buffer","capacity":500,"next":"queue"},
        {"name":"out","type":"sink"}])");
    for (int index = 0; index < kBoothCount; ++index) {
      const std::string name = fmt::format("booth-{}", index);
      const bool has_area =
          index >= first_area && index < first_area + area_count;
      objects[1]["next"].push_back(name);
      objects[1]["shares"][name] = 1;
      nlohmann::json station = {{"name", name},
                                {"type", "station"},
                                {"cycle_time", "1s"},
                                {"area", has_area ? name : "others"},
                                {"routing", "round_robin"},
                                {"next", {"check", name + "-exit"}}};
      objects.push_back(station);
      station.update({{"name", name + "-exit"}, {"next", "check"}});
      station.erase("routing");
      objects.push_back(station);
    }
    TestPlant plant(nlohmann::json{{"format", 1}, {"objects", objects}}.dump());
    const auto areas = plant.measure_until(1999 * kMinute).areas;
    std::vector<std::int64_t> counts;
    for (int index = first_area; index < first_area + area_count; ++index) {
      const std::string name = fmt::format("booth-{}", index);
      counts.push_back(
          areas[plant.get_definition().find_area(name).value()].job_count);
      EXPECT_EQ(
          StateView(plant.get_bytes(name)).count_records<FormerExitRecord>(),
          0);
    }
    return counts;
  };
  std::vector<std::int64_t> expected = count_jobs(0, kBoothCount / 2);
  std::ranges::copy(count_jobs(kBoothCount / 2, kBoothCount / 2),
                    std::back_inserter(expected));
  EXPECT_EQ(count_jobs(0, kBoothCount), expected);
}

TEST(LoopKpisTest, AreaWithoutAnExitMarkRecognizesARenamedBody) {
  nlohmann::json objects = nlohmann::json::parse(R"([
      {"name":"in","type":"source","interval":"100h","next":"queue"},
      {"name":"queue","type":"buffer","capacity":9,"routing":"percentage"},
      {"name":"check","type":"inspection","cycle_time":"10s","next":"out",
       "rework":"repair","rework_rate":0.5},
      {"name":"repair","type":"station","cycle_time":"10s","next":"queue"},
      {"name":"out","type":"sink"}])");
  objects[1]["initial_parts"] = 1;
  for (int index = 0; index < 20; ++index) {
    const std::string name = fmt::format("booth-{}", index);
    objects[1]["next"].push_back(name);
    objects[1]["shares"][name] = index == 19 ? 100000 : 1;
    objects.push_back({{"name", name},
                       {"type", "station"},
                       {"cycle_time", "10s"},
                       {"area", name},
                       {"next", "check"}});
  }
  TestPlant plant(nlohmann::json{{"format", 1},
                                 {"objects", objects},
                                 {"sensors", nlohmann::json::parse(R"([
          {"name":"id","object":"check","kind":"body_id","mode":"event"},
          {"name":"verdict","object":"check","kind":"verdict"}])")}}
                      .dump());
  plant.add_reading(11 * kSecond, "id", "VIN1");
  plant.add_reading(15 * kSecond, "verdict", "rework");
  plant.add_reading(45 * kSecond, "id", "VIN1");
  plant.add_reading(50 * kSecond, "verdict", "pass");
  const auto areas = plant.measure_until(kHour).areas;
  ASSERT_EQ(plant.count_departed("booth-19"), 2);
  EXPECT_EQ(
      areas[plant.get_definition().find_area("booth-19").value()].job_count, 1);
}

TEST(LoopKpisTest, StoppedSplitIsDeadlockedOnlyIfItStaysBlocked) {
  for (const char* routing :
       {R"("round_robin")", R"("percentage","shares":{"polish":1,"out":1})"}) {
    for (int minute = 1; minute < 60; ++minute) {
      TestPlant plant(format_plant_file(fmt::format(R"(
          {{"name":"in","type":"source","next":["queue"]}},
          {{"name":"queue","type":"buffer","capacity":2,"next":["split"]}},
          {{"name":"split","type":"station","cycle_time":"50s",
            "next":["polish","out"],"routing":{}}},
          {{"name":"polish","type":"station","cycle_time":"1s","next":["queue"]}},
          {{"name":"out","type":"sink"}})",
                                                    routing)));
      plant.add_changes(R"({"object":"out","stop_for":"630s"})");
      const auto expected = plant.run_until(minute * kMinute).list_deadlocks();
      ASSERT_TRUE(minute < 59 || !expected.empty());
      plant.add_changes(R"({"object":"split","stop_for":"1h"})");
      ASSERT_EQ(plant.run_until((minute + 30) * kMinute).list_deadlocks(),
                expected)
          << routing << " minute=" << minute;
    }
  }
}

// Each repair returns to a random earlier object, so loops nest and overlap.
TEST(LoopKpisTest, AreasCountABodyOnceInNestedRepairLoops) {
  constexpr int kObjectCount = 7;
  for (int seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    std::string objects =
        R"({"name":"in","type":"source","interval":"1h","next":"s0","area":"a0"})";
    int area = 0;
    for (int index = 0; index < kObjectCount; ++index) {
      area += index > 0 && random() % 3 != 0 ? 1 : 0;
      const std::string repair =
          random() % 2 == 0
              ? fmt::format(R"(,"rework":"s{}","rework_rate":0.2)",
                            random() % std::max(index, 1))
              : "";
      objects += fmt::format(
          R"(,{{"name":"s{}","type":"inspection","cycle_time":"1s","next":"s{}",
               "area":"a{}"{}}})",
          index, index + 1, area, index > 0 ? repair : "");
    }
    objects += fmt::format(R"(,{{"name":"s{}","type":"sink","area":"a{}"}})",
                           kObjectCount, area);
    TestPlant plant(format_plant_file(objects));
    for (const Kpis& kpis :
         plant.measure_until(100 * kHour + 50 * kMinute).areas)
      ASSERT_EQ(kpis.job_count, 100) << objects;
  }
}

TEST(LoopKpisTest, AreasCountABodyOnceInDeeplyNestedLoops) {
  constexpr int kDepth = 64;
  std::string objects =
      R"({"name":"in","type":"source","interval":"1h","next":"s0","area":"a0"})";
  for (int index = 0; index < 2 * kDepth; ++index) {
    const std::string repair =
        fmt::format(R"(,"rework":"s{}","rework_rate":{})",
                    2 * kDepth - 1 - index, index < kDepth + 2 ? 0.2 : 0.01);
    objects += fmt::format(
        R"(,{{"name":"s{0}","type":"inspection","cycle_time":"1s","next":"s{1}",
             "area":"a{0}"{2}}})",
        index, index + 1, index >= kDepth ? repair : "");
  }
  objects += fmt::format(R"(,{{"name":"s{}","type":"sink"}})", 2 * kDepth);
  TestPlant plant(format_plant_file(objects));
  for (const Kpis& kpis : plant.measure_until(50 * kHour + 59 * kMinute).areas)
    ASSERT_EQ(kpis.job_count, 50);
}

TEST(LoopKpisTest, AreasCountABodyOnceInALoopThroughASplit) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"1h","next":"weld"},
      {"name":"weld","type":"station","cycle_time":"1s","next":"check","area":"body"},
      {"name":"check","type":"station","cycle_time":"1s","next":["out","weld"],
       "routing":"percentage","shares":{"out":7,"weld":3}},
      {"name":"out","type":"sink"})"));
  for (const Kpis& area : plant.measure_until(100 * kHour + 30 * kMinute).areas)
    EXPECT_EQ(area.job_count, 100);
}

TEST(LoopKpisTest, AreaCountsBodiesThatShipFromItsRepair) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"1h","next":"check"},
      {"name":"check","type":"inspection","cycle_time":"1s","next":"out",
       "rework":"repair","rework_rate":0.4,"area":"paint"},
      {"name":"repair","type":"station","cycle_time":"1s","next":["check","out"],
       "routing":"percentage","shares":{"check":6,"out":4},"area":"repair"},
      {"name":"out","type":"sink"})"));
  const AreaIndex paint = plant.get_definition().find_area("paint").value();
  EXPECT_EQ(
      plant.measure_until(100 * kHour + 30 * kMinute).areas[paint].job_count,
      100);
}

// Stations in random areas have a link to the next one and to a random one.
TEST(LoopKpisTest, JobCountIsTheNumberOfDistinctBodiesInRandomPlants) {
  constexpr int kStationCount = 10;
  for (int seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    std::string objects = R"(
        {"name":"in","type":"source","interval":"100h","next":"rack"},
        {"name":"rack","type":"buffer","capacity":1,"initial_parts":1,"next":"s0"},
        {"name":"s10","type":"sink"})";
    for (int index = 0; index < kStationCount; ++index) {
      objects += fmt::format(
          R"(,{{"name":"s{0}","type":"station","cycle_time":"1s","area":"a{3}",
               "next":["s{1}","s{2}"],"routing":"percentage","shares":{{"s{1}":2,"s{2}":1}}}})",
          index, index + 1, (index + 2 + random() % 8) % kStationCount,
          (seed + index * index) % (3 + seed % 8));
    }
    TestPlant plant(format_plant_file(objects), Mode::kLive, seed);
    const PlantDefinition& definition = plant.get_definition();
    std::set<AreaIndex> visited = {definition.find_area("plant").value()};
    for (Duration time = kSecond / 2; plant.get_totals().shipped == 0;
         time += kSecond) {
      for (const PartLocation& part :
           list_parts(definition, plant.run_until(time).take_snapshot()))
        visited.insert(definition.objects[part.object].area);
    }
    for (const auto& [area, counters] : plant.get_kpi_totals().areas)
      ASSERT_EQ(counters.job_count, visited.count(area)) << "seed=" << seed;
  }
}

TEST(LoopKpisTest, StopOfAnotherBranchHidesNoDeadlock) {
  for (const char* routing :
       {R"("round_robin")", R"("percentage","shares":{"left":9,"right":1})"}) {
    TestPlant plant(format_plant_file(fmt::format(R"(
        {{"name":"in","type":"source","interval":"1s","next":"split"}},
        {{"name":"split","type":"station","cycle_time":"300ms","next":["left","right"],"routing":{}}},
        {{"name":"left","type":"station","cycle_time":"2s","next":"check"}},
        {{"name":"right","type":"buffer","capacity":20,"next":"check"}},
        {{"name":"check","type":"inspection","cycle_time":"2s","rework_rate":0.6,
          "rework":"repair","next":"out"}},
        {{"name":"repair","type":"station","cycle_time":"2s","next":"split"}},
        {{"name":"out","type":"sink"}})",
                                                  routing)));
    const auto expected = plant.run_until(10 * kMinute).list_deadlocks();
    ASSERT_EQ(expected.size(), 1) << routing;
    plant.add_changes(R"({"object":"right","stop_for":"10m"})");
    EXPECT_EQ(plant.run_until(15 * kMinute).list_deadlocks(), expected)
        << routing;
  }
}

}  // namespace
}  // namespace twinwarp::plant
