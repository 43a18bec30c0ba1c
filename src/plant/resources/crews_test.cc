#include "plant/resources/crews.h"

#include <gtest/gtest.h>

#include "kernel/random_schedule.h"
#include "plant/model/simulation.h"
#include "plant/testing/random_plant.h"

namespace twinwarp::plant {
namespace {

// Three independent stations a, b and c share the crew "team".
std::string format_crew_plant(int member_count, std::string_view fields = "",
                              std::string_view sensors = "") {
  std::string objects;
  for (const char* const name : {"a", "b", "c"}) {
    objects += fmt::format(
        R"({{"name":"in-{0}","type":"source","next":["{0}"]}},
           {{"name":"{0}","type":"station","cycle_time":"1h",{1}
             "repair_crew":"team","next":["out"]}},)",
        name, fields);
  }
  return format_plant_file(
      objects + fmt::format(R"({{"name":"out","type":"sink"}},
                               {{"name":"team","type":"crew","count":{}}})",
                            member_count),
      sensors);
}

// Returns the names of the stations that are down at each of `minutes`.
std::string list_down_stations(TestPlant& plant,
                               std::initializer_list<int> minutes) {
  std::string names;
  for (const int minute : minutes) {
    plant.run_until(minute * kMinute + kSecond);
    for (const char* const name : {"a", "b", "c"})
      names += plant.get_status(name) == "down" ? name : "";
    names += ';';
  }
  return names;
}

constexpr std::string_view kThreeRepairs =
    R"({"type":"station","set":{"remaining_repair_time":"10m"}})";

TEST(CrewsTest, AvailabilityIsThatOfTheMachineRepairModel) {
  for (const auto& [member_count, availability] :
       {std::pair(1, 10.0 / 19), {2, 36.0 / 55}, {3, 2.0 / 3}}) {
    TestPlant plant(format_crew_plant(member_count, R"("mtbf":"exponential 60m",
                                           "mttr":"exponential 30m",)"),
                    Mode::kForecast);
    const Kpis kpis = plant.measure_until(100'000 * kHour).plant;
    EXPECT_NEAR(kpis.activity_shares[0], availability, 0.004) << member_count;
  }
}

TEST(CrewsTest, RepairsWaitInTheOrderOfTheirFailures) {
  TestPlant plant(format_crew_plant(2));
  plant.add_changes(kThreeRepairs);
  EXPECT_EQ(list_down_stations(plant, {9}), "abc;");
  EXPECT_EQ(plant.get_state("c")["awaits_crew"], true);
  EXPECT_EQ(plant.get_state("team")["in_use_count"], 2);
  EXPECT_EQ(list_down_stations(plant, {10, 19, 20}), "c;c;;");
  EXPECT_EQ(plant.get_state("team")["in_use_count"], 0);
}

TEST(CrewsTest, HigherPriorityPausesARepair) {
  TestPlant plant(format_crew_plant(1));
  plant.add_changes(kThreeRepairs);
  plant.add_changes(
      R"({"object":"c","set":{"repair_priority":1},"after":"4m"})");
  EXPECT_EQ(list_down_stations(plant, {13, 14, 19, 20, 29, 30}),
            "abc;ab;ab;b;b;;");
}

TEST(CrewsTest, StoppedCrewPausesItsRepairs) {
  TestPlant plant(format_crew_plant(3));
  plant.add_changes(kThreeRepairs);
  plant.add_changes(R"({"object":"team","stop_for":"30m","after":"5m"})");
  EXPECT_EQ(list_down_stations(plant, {39, 40}), "abc;;");
}

TEST(CrewsTest, RepairFreesItsMemberDuringAPlannedStop) {
  TestPlant plant(format_crew_plant(1));
  plant.add_changes(
      fmt::format(R"({},{{"object":"a","stop_for":"2h"}})", kThreeRepairs));
  EXPECT_EQ(list_down_stations(plant, {19, 20, 30, 120}), "abc;ac;a;;");
}

TEST(CrewsTest, ReportedFaultOccupiesAMemberUntilItsSensorClears) {
  TestPlant live(
      format_crew_plant(1, R"("mtbf":"9999h","mttr":"20m",)",
                        R"({"name":"f","object":"c","kind":"fault"})"));
  live.add_reading(kSecond, "f", 1);
  live.run_until(5 * kMinute)
      .add_changes(R"({"object":"a","set":{"remaining_repair_time":"10m"}})");
  TestPlant forecast(live.run_until(6 * kMinute), 1);
  EXPECT_EQ(list_down_stations(forecast, {19, 20, 29, 30}), "ac;a;a;;");

  live.add_changes(R"({"object":"c","set":{"remaining_repair_time":"3h"}})");
  TestPlant informed(live.run_until(7 * kMinute), 1);
  EXPECT_EQ(list_down_stations(informed, {185, 186, 196}), "ac;a;;");
  live.add_reading(40 * kMinute, "f", 0);
  EXPECT_EQ(list_down_stations(live, {39, 40, 49, 50}), "ac;a;a;;");
}

TEST(CrewsTest, ForecastContinuesOnlyTheWorkOnAReportedFault) {
  TestPlant live(format_crew_plant(1,
                                   R"("mtbf":"9999h","mttr":"constant 20m",)",
                                   R"({"name":"fa","object":"a","kind":"fault"},
                           {"name":"fb","object":"b","kind":"fault"})"));
  live.add_reading(1, "fa", 1);
  live.add_reading(kSecond, "fb", 1);
  live.add_reading(15 * kMinute, "fa", 0);
  live.run_until(10 * kMinute)
      .add_changes(R"({"object":"team","stop_for":"2m"})");
  TestPlant paused(live.run_until(11 * kMinute), 1);
  EXPECT_EQ(list_down_stations(paused, {21, 22, 41, 42}), "ab;b;b;;");
  TestPlant delayed(live.run_until(16 * kMinute), 1);
  EXPECT_EQ(list_down_stations(delayed, {34, 35}), "b;;");
}

// The crew's jobs are exactly the requests, and as many as possible are served.
void check_repairs(const Snapshot& snapshot) {
  const StateView crew(snapshot.objects.back().bytes);
  std::size_t member_count = 0;
  for (const ObjectState& state : snapshot.objects) {
    const auto* const request =
        StateView(state.bytes).find_record<RepairRequestRecord>();
    const auto* const job = crew.find_record<RepairJobRecord>(state.object);
    ASSERT_EQ(request != nullptr, job != nullptr);
    if (job == nullptr) continue;
    ASSERT_EQ(request->has_member, job->has_member);
    member_count += job->has_member;
  }
  ASSERT_EQ(member_count, crew.copy_record<LoanRecord>().count);
}

TEST(CrewsTest, RandomPlantsAgreeWithTheirCrewAndSurviveRollbacks) {
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomPlant random(seed);
    auto file = nlohmann::json::parse(random.draw_valid_file());
    for (nlohmann::json& object : file["objects"]) {
      if (object.contains("mtbf")) object["repair_crew"] = "team";
    }
    file["objects"].push_back(
        {{"name", "team"}, {"type", "crew"}, {"count", 1}});
    const PlantModel model(unwrap_result(parse_plant(file.dump())), seed,
                           seed % 2 == 0 ? Mode::kLive : Mode::kForecast);
    const ScheduleWorkload workload{
        .model = model,
        .initial = create_initial_snapshot(model, kTestStartTime),
        .readings =
            random.draw_readings(model.get_definition(), 200, 5 * kMinute),
        .end_time = kTestStartTime + 5 * kMinute,
        .max_window = 15 * kSecond};
    RandomSchedule(workload, seed, {.verifies_rollback = true})
        .run_and_verify();
    SequentialEngine engine(model, workload.initial);
    for (const Reading& reading : workload.readings)
      engine.add_reading(reading);
    for (Time time = kTestStartTime; time < workload.end_time;
         time += kSecond) {
      engine.run_until(time);
      check_repairs(engine.take_snapshot());
    }
  }
}

TEST(CrewsTest, RepairCrewMustNameACrew) {
  std::string file = format_crew_plant(1);
  file.replace(file.find("team"), 4, "out");
  EXPECT_NE(parse_plant(file).status().message().find("of type crew"),
            std::string::npos);
}

}  // namespace
}  // namespace twinwarp::plant
