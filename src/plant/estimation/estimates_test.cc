#include <gtest/gtest.h>

#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

Json get_estimates(const TestPlant& plant, std::string_view object) {
  return plant.get_state(object).value("estimates", Json::object());
}

double get_estimated_minutes(const TestPlant& plant, std::string_view object,
                             const char* parameter) {
  const std::string text =
      get_estimates(plant, object).at(parameter)["estimated"];
  return static_cast<double>(unwrap_result(parse_duration(text))) / kMinute;
}

// The line is modeled at 50 s, and takes 60 s.
std::unique_ptr<TestPlant> create_slow_line() {
  auto plant = std::make_unique<TestPlant>(
      format_series({create_station("weld", 50 * kSecond),
                     create_station("mark", 25 * kSecond)},
                    {create_sensor("mark", "counter")}));
  add_counter_samples(*plant, "mark.counter", {kMinute, kMinute}, 2 * kShift);
  return plant;
}

TEST(EstimatesTest, CounterScalesTheCycleTimesOfItsLineOnceThereIsEnoughData) {
  const auto live = create_slow_line();
  EXPECT_TRUE(get_estimates(live->run_until(kHour), "weld").empty());
  const Json estimate =
      get_estimates(live->run_until(kShift), "weld")["cycle_time"];
  EXPECT_EQ(estimate["modeled"], "50s");
  EXPECT_EQ(estimate["estimated"], "1m");
  EXPECT_NEAR(estimate["sample_count"], 440, 10);
  EXPECT_EQ(get_estimated_minutes(*live, "mark", "cycle_time"), 0.5);
}

TEST(EstimatesTest, ForecastUsesEstimatesAndKeepsTheModeledIdealTime) {
  const auto live = create_slow_line();
  TestPlant estimated(live->run_until(kShift), 2);
  const Kpis kpis = estimated.measure_until(2 * kShift).plant;
  EXPECT_NEAR(kpis.job_count, 480, 1);
  EXPECT_NEAR(*kpis.oee, (50 + 25) / 120.0, 0.005);
  EXPECT_EQ(estimated.get_totals().estimated_object_count, 2);

  TestPlant modeled(*live, 2, /*uses_estimates=*/false);
  EXPECT_NEAR(modeled.measure_until(2 * kShift).plant.job_count, 576, 1);
  EXPECT_EQ(modeled.get_totals().estimated_object_count, 0);
}

TEST(EstimatesTest, RelativeChangeOfAWhatIfStartsFromTheEstimate) {
  const auto live = create_slow_line();
  TestPlant fork(live->run_until(kShift), 2);
  fork.add_changes(R"({"object":"weld","set":{"cycle_time":"+4s"}})");
  EXPECT_NEAR(fork.measure_until(2 * kShift).plant.job_count, 450, 1);
}

TEST(EstimatesTest, CorrectedModelIsNotScaledAgain) {
  const auto live = create_slow_line();
  live->run_until(kShift).add_changes(
      R"({"object":"weld","set":{"cycle_time":"60s"}})");
  for (const Duration time : {kMinute, kHour, 2 * kHour})
    EXPECT_TRUE(get_estimates(live->run_until(kShift + time), "weld").empty());
  EXPECT_EQ(
      get_estimated_minutes(live->run_until(2 * kShift), "weld", "cycle_time"),
      1);
}

TEST(EstimatesTest, StarvedAndBlockedLinesKeepTheirModeledCycleTimes) {
  TestPlant live(format_series(
      {create_station("cut", 30 * kSecond), create_buffer("full", 5),
       create_station("weld", 50 * kSecond), create_buffer("empty", 5),
       create_station("mark", 30 * kSecond)},
      {create_sensor("cut", "counter"), create_sensor("weld", "counter"),
       create_sensor("mark", "counter")}));
  for (const char* sensor : {"cut.counter", "weld.counter", "mark.counter"})
    live.add_reading(1, sensor, 0);
  for (int job = 1; job <= 480; ++job) {
    live.add_reading(std::max(30 * job, 60 * (job - 6)) * kSecond,
                     "cut.counter", job);
    live.add_reading((30 + 60 * job) * kSecond, "weld.counter", job);
    live.add_reading((60 + 60 * job) * kSecond, "mark.counter", job);
  }
  EXPECT_EQ(get_estimated_minutes(live.run_until(kShift), "weld", "cycle_time"),
            1);
  EXPECT_TRUE(get_estimates(live, "cut").empty());
  EXPECT_TRUE(get_estimates(live, "mark").empty());
}

Json create_failing_station() {
  Json station = create_station("weld", kMinute);
  station.update({{"mtbf", "exponential 4h"}, {"mttr", "5m"}});
  return station;
}

// In these two, the station stops for the last 10 minutes of each hour.
TEST(EstimatesTest, FaultSensorGivesFailuresAndRepairs) {
  for (const Json& station :
       {create_failing_station(), create_station("weld", kMinute)}) {
    TestPlant live(format_series({station}, {create_sensor("weld", "fault")}));
    for (int hour = 1; hour <= 300; ++hour) {
      live.add_reading(hour * kHour - 10 * kMinute, "weld.fault", 1);
      live.add_reading(hour * kHour, "weld.fault", 0);
    }
    EXPECT_TRUE(get_estimates(live.run_until(4 * kHour), "weld").empty());
    live.run_until(300 * kHour);
    EXPECT_NEAR(get_estimated_minutes(live, "weld", "mtbf"), 50, 5);
    EXPECT_NEAR(get_estimated_minutes(live, "weld", "mttr"), 10, 0.2);
    EXPECT_NEAR(
        TestPlant(live, 2).measure_until(700 * kHour).plant.jobs_per_hour, 50,
        2);
  }
}

TEST(EstimatesTest, CounterAloneGivesFailuresAndRepairs) {
  TestPlant live(format_series({create_failing_station()},
                               {create_sensor("weld", "counter")}));
  for (int job = 0; job <= 15000; ++job)
    live.add_reading(1 + (job + job / 50 * 10) * kMinute, "weld.counter", job);
  live.run_until(300 * kHour);
  EXPECT_EQ(get_estimated_minutes(live, "weld", "cycle_time"), 1);
  EXPECT_NEAR(get_estimated_minutes(live, "weld", "mtbf"), 50, 3);
  EXPECT_NEAR(get_estimated_minutes(live, "weld", "mttr"), 10, 0.2);
}

TEST(EstimatesTest, VerdictsGiveReworkAndScrapRates) {
  Json check = create_station("check", kMinute);
  check.update({{"type", "inspection"},
                {"rework", "repair"},
                {"rework_rate", 0.05},
                {"next", "out"}});
  TestPlant live(format_series({check, create_station("repair", kSecond)},
                               {create_sensor("check", "verdict")}));
  // The model samples the outcomes of the first shift.
  for (int job = 0; job < 960; ++job) {
    live.add_reading(kShift + job * kMinute + 50 * kSecond, "check.verdict",
                     job % 50 == 1  ? "scrap"
                     : job % 5 == 0 ? "rework"
                                    : "pass");
  }
  EXPECT_TRUE(get_estimates(live.run_until(kShift + kHour), "check").empty());
  const Json estimates = get_estimates(live.run_until(3 * kShift), "check");
  EXPECT_NEAR(estimates["rework_rate"]["estimated"], 0.2, 0.003);
  EXPECT_NEAR(estimates["scrap_rate"]["estimated"], 0.02, 0.002);
}

TEST(EstimatesTest, ChangeOfAWhatIfAppliesToTheModeledIdealTime) {
  const auto live = create_slow_line();
  live->run_until(kShift);
  for (const auto& [value, ideal_time, interval] :
       {std::tuple("50s", 50, 50.0), {"60s", 60, 60.0}, {"+30s", 80, 90.0}}) {
    TestPlant fork(*live, 2);
    fork.add_changes(
        Json{{"object", "weld"}, {"set", {{"cycle_time", value}}}}.dump());
    EXPECT_NEAR(*fork.measure_until(2 * kShift).plant.oee,
                (ideal_time + 25) / (2 * interval), 0.005)
        << value;
  }
}

TEST(EstimatesTest, CycleTimeThatIsSetOutOfServiceIsTheIdealOneAfterwards) {
  const auto live = create_slow_line();
  live->run_until(kShift);
  for (const auto& [value, ideal_time, interval] :
       {std::tuple("60s", 60, 60.0), {"+30s", 80, 90.0}}) {
    TestPlant fork(*live, 2);
    fork.add_changes(fmt::format(
        R"({{"object":"weld","after":"1m","remove":true}},
           {{"object":"weld","after":"2m","set":{{"cycle_time":"{}"}}}},
           {{"object":"weld","after":"3m","remove":false}})",
        value));
    EXPECT_NEAR(
        *fork.run_until(kShift + kHour).measure_until(2 * kShift).plant.oee,
        (ideal_time + 25) / (2 * interval), 0.005)
        << value;
  }
}

TEST(EstimatesTest, PaceOfACountedBottleneckIsNoCycleTime) {
  TestPlant live(format_series(
      {create_station("cut", kMinute), create_buffer("queue", 6),
       create_station("weld", 90 * kSecond)},
      {create_sensor("cut", "counter"), create_sensor("weld", "counter")}));
  // The real queue is full from the start, and the twin's never is.
  for (const char* sensor : {"cut.counter", "weld.counter"})
    add_counter_samples(live, sensor, {90 * kSecond, 90 * kSecond}, kShift);
  EXPECT_TRUE(get_estimates(live.run_until(kShift), "cut").empty());
}

TEST(EstimatesTest, StopsBeyondThoseOfUncountedNeighborsAreLearned) {
  Json neighbor = create_failing_station();
  neighbor.update({{"name", "cut"}, {"cycle_time", "40s"}});
  TestPlant live(
      format_series({neighbor, create_buffer("queue", 20),
                     create_failing_station(), create_buffer("exit", 5)},
                    {create_sensor("weld", "counter")}));
  for (int job = 0; job <= 5000; ++job)
    live.add_reading(1 + (job + job / 50 * 10) * kMinute, "weld.counter", job);
  EXPECT_LT(get_estimated_minutes(live.run_until(100 * kHour), "weld", "mtbf"),
            75);
}

TEST(EstimatesTest, PollingPeriodIsNoCycleTime) {
  for (const int seconds : {10, 45, 60, 90, 110}) {
    TestPlant live(format_series({create_station("weld", 50 * kSecond)},
                                 {create_sensor("weld", "counter")}));
    add_counter_samples(live, "weld.counter", {50 * kSecond, seconds * kSecond},
                        kDay);
    TestPlant fork(live.run_until(kDay), 2);
    EXPECT_NEAR(fork.measure_until(2 * kDay).plant.job_count, 1728, 5)
        << seconds;
  }
}

TEST(EstimatesTest, OvertimeAndAlarmsKeepTheCycleTime) {
  Json analog = create_sensor("weld", "analog");
  analog["max"] = 1;
  Json plant =
      Json::parse(format_series({create_station("weld", kMinute)},
                                {create_sensor("weld", "counter"), analog}));
  plant.update(
      R"({"calendar":"day","calendars":[{"name":"day","time_zone":"UTC",
      "shifts":[{"name":"day","start":"06:00","end":"14:00"}]}]})"_json);
  TestPlant live(plant.dump());
  for (int day = 0; day < 3; ++day) {
    for (int job = 1; job <= 540; ++job)
      live.add_reading(day * kDay + job * kMinute, "weld.counter",
                       540 * day + job);
    live.add_reading(day * kDay + kHour, "weld.analog", 2);
    live.add_reading(day * kDay + 3 * kHour, "weld.analog", 0);
  }
  EXPECT_EQ(
      get_estimated_minutes(live.run_until(3 * kDay), "weld", "cycle_time"), 1);
}

TEST(EstimatesTest, FaultSensorWithoutAGoodReadingIsNoEvidence) {
  for (const bool has_bad_quality : {false, true}) {
    TestPlant live(format_series(
        {create_failing_station()},
        {create_sensor("weld", "counter"), create_sensor("weld", "fault")}));
    if (has_bad_quality) {
      live.add_reading(1, "weld.fault", 0);
      live.add_reading(2, "weld.fault", Value::from_bad_quality());
    }
    for (int job = 0; job <= 15000; ++job)
      live.add_reading(1 + (job + job / 50 * 10) * kMinute, "weld.counter",
                       job);
    EXPECT_EQ(live.run_until(58 * kMinute).get_status("weld"),
              has_bad_quality ? "down" : "starved");
    EXPECT_NEAR(
        get_estimated_minutes(live.run_until(300 * kHour), "weld", "mtbf"), 50,
        3);
  }
}

// The station has a fault for the last 10 minutes of each hour.
std::unique_ptr<TestPlant> run_hourly_faults(int hour_count) {
  auto live = std::make_unique<TestPlant>(format_series(
      {create_failing_station()}, {create_sensor("weld", "fault")}));
  for (int hour = 1; hour <= hour_count; ++hour) {
    live->add_reading(hour * kHour - 10 * kMinute, "weld.fault", 1);
    live->add_reading(hour * kHour, "weld.fault", 0);
  }
  live->run_until(hour_count * kHour);
  return live;
}

TEST(EstimatesTest, SensorOutageAndPlannedStopAreNoRepair) {
  for (const auto& [sensor, value] :
       {std::pair("weld.fault", Value::from_bad_quality()),
        {"weld:stop_for", Value::from_string("24h")}}) {
    const auto live = run_hourly_faults(100);
    live->add_reading(101 * kHour, "weld.fault", 1);
    live->add_reading(101 * kHour + kMinute, sensor, value);
    live->add_reading(125 * kHour, "weld.fault", 0);
    EXPECT_NEAR(
        get_estimated_minutes(live->run_until(126 * kHour), "weld", "mttr"), 10,
        0.5)
        << sensor;
  }
}

TEST(EstimatesTest, TimeSinceTheLastFaultCountsWhileTheSensorExists) {
  const auto live = run_hourly_faults(24);
  EXPECT_GT(get_estimated_minutes(live->run_until(30 * kDay), "weld", "mtbf"),
            24 * 60);
  const auto unobserved = run_hourly_faults(100);
  unobserved->add_changes(R"({"sensor":"weld.fault","remove":true})");
  EXPECT_LT(
      get_estimated_minutes(unobserved->run_until(200 * kHour), "weld", "mtbf"),
      70);
}

TEST(EstimatesTest, ChangeDiscardsOnlyTheEstimateOfItsParameter) {
  for (const auto& [changed, other] :
       {std::pair("mttr", "mtbf"), {"mtbf", "mttr"}}) {
    const auto live = run_hourly_faults(100);
    const double expected = get_estimated_minutes(*live, "weld", other);
    live->add_changes(
        Json{{"object", "weld"}, {"set", {{changed, "*2"}}}}.dump());
    live->run_until(100 * kHour + kMinute);
    EXPECT_FALSE(get_estimates(*live, "weld").contains(changed));
    EXPECT_NEAR(get_estimated_minutes(*live, "weld", other), expected, 0.1);
  }
}

TEST(EstimatesTest, VerdictRatesUseTheReportedInspections) {
  Json check = create_station("check", kMinute);
  check.update({{"type", "inspection"}, {"rework", "repair"}, {"next", "out"}});
  for (const int seconds : {50, 80}) {
    TestPlant live(format_series({check, create_station("repair", kSecond)},
                                 {create_sensor("check", "verdict")}));
    for (int job = 1; job <= 1000; ++job) {
      live.add_reading(kSecond * job * seconds, "check.verdict",
                       job % 10 == 0 ? "rework" : "pass");
    }
    live.run_until(kSecond * 1000 * seconds)
        .add_changes(R"({"object":"check","set":{"scrap_rate":0.01}})");
    const Json estimates =
        get_estimates(live.run_until(kSecond * 1001 * seconds), "check");
    EXPECT_NEAR(estimates.at("rework_rate")["estimated"], 0.1, 0.002);
    EXPECT_FALSE(estimates.contains("scrap_rate"));
  }
}

// The plant takes 66 s for a job of 60 s, so the model is 4 hours ahead when
// the sensors return, and inspects nothing until the counter has caught up.
TEST(EstimatesTest, OutageOfASlowPlantKeepsTheScrapRate) {
  Json check = create_station("check", 50 * kSecond);
  check.update({{"type", "inspection"}, {"scrap_rate", 0.1}});
  for (const std::string counted : {"coat", "check"}) {
    for (const bool reports_passes : {true, false}) {
      TestPlant live(format_series({create_station("coat", kMinute), check},
                                   {create_sensor(counted, "counter"),
                                    create_sensor("check", "verdict")}));
      for (int job = 1; job <= 5000; ++job) {
        const Duration time = 66 * kSecond * job;
        if (job == 1000) {
          live.add_reading(time, counted + ".counter",
                           Value::from_bad_quality());
          live.add_reading(time, "check.verdict", Value::from_bad_quality());
        }
        if (job >= 1000 && job < 3600) continue;
        if (job % 10 == 0 || reports_passes)
          live.add_reading(time - kSecond, "check.verdict",
                           job % 10 == 0 ? "scrap" : "pass");
        live.add_reading(time, counted + ".counter", job);
      }
      live.run_until(66 * kSecond * 5000);
      EXPECT_NEAR(get_estimates(live, "check")["scrap_rate"]["estimated"], 0.1,
                  0.002)
          << "counted=" << counted << ", reports_passes=" << reports_passes;
    }
  }
}

TEST(EstimatesTest, PartsThatTheModelMarksAreLeftOutOfTheVerdictRates) {
  Json check = create_station("check", 50 * kSecond);
  check["type"] = "inspection";
  Json analog = create_sensor("coat", "analog");
  analog.update({{"max", 1}, {"effect", "rework"}});
  TestPlant live(format_series({create_station("coat", kMinute), check},
                               {create_sensor("check", "verdict"), analog}));
  live.add_reading(100 * kMinute + kSecond, "coat.analog", 2);
  live.add_reading(200 * kMinute - kSecond, "coat.analog", 0);
  for (int job = 1; job <= 1000; ++job) {
    const bool is_scrap = (job > 100 && job <= 200) || job % 20 == 0;
    live.add_reading(job * kMinute + 45 * kSecond, "check.verdict",
                     is_scrap ? "scrap" : "pass");
  }
  live.run_until(1001 * kMinute);
  EXPECT_NEAR(get_estimates(live, "check")["scrap_rate"]["estimated"], 0.05,
              0.003);
}

}  // namespace
}  // namespace twinwarp::plant
