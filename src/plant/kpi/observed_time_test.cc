#include "plant/kpi/observed_time.h"

#include <gtest/gtest.h>

#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

// Runs through `time`, and returns the observed share of this run.
std::optional<double> measure_observed_share(TestPlant& plant, Duration time) {
  const auto count_times = [&] {
    return count_observed_times(plant.get_definition(), plant.take_snapshot(),
                                std::nullopt);
  };
  const ObservedTimes from = count_times();
  plant.run_until(time);
  return derive_observed_share(from, count_times(), std::nullopt);
}

void add_outage_reading(TestPlant& plant, Duration time,
                        std::string_view sensor) {
  plant.add_readings({{kTestStartTime + time,
                       find_sensor(plant.get_definition(), sensor).value(),
                       kLostHoldSequence, Value::from_bad_quality()}});
}

std::string format_observed_line(const std::vector<Json>& sensors) {
  Json check = create_station("check", kMinute);
  check["type"] = "inspection";
  return format_series({check, create_station("pack", kSecond)}, sensors);
}

TEST(ObservedTimeTest, PlantWithoutKpiSensorsHasNoShare) {
  TestPlant plant(format_observed_line({create_sensor("check", "analog")}));
  plant.add_reading(kSecond, "check.analog", 1);
  EXPECT_EQ(measure_observed_share(plant, kHour), std::nullopt);
}

TEST(ObservedTimeTest, LastsFromAGoodReadingToBadQualityOrAnOutage) {
  for (const std::string kind : {"fault", "running", "counter",
                                 "cycle_complete", "body_id", "verdict"}) {
    SCOPED_TRACE(kind);
    TestPlant plant(format_observed_line({create_sensor("check", kind)}));
    const std::string sensor = "check." + kind;
    const Value value = kind == "body_id" || kind == "verdict"
                            ? Value::from_string("pass")
                            : Value::from_number(0);
    plant.add_reading(15 * kMinute, sensor, value);
    EXPECT_EQ(measure_observed_share(plant, kHour), 0.75);
    add_outage_reading(plant, 90 * kMinute, sensor);
    EXPECT_EQ(measure_observed_share(plant, 2 * kHour), 0.5);
    EXPECT_EQ(measure_observed_share(plant, 3 * kHour), 0);
    plant.add_reading(195 * kMinute, sensor, value);
    plant.add_reading(210 * kMinute, sensor, Value::from_bad_quality());
    EXPECT_EQ(measure_observed_share(plant, 4 * kHour), 0.25);
  }
}

TEST(ObservedTimeTest, IsExactly1BetweenFractionalMilliseconds) {
  TestPlant plant(format_observed_line({create_sensor("check", "fault")}));
  plant.add_reading(700 * kMicrosecond, "check.fault", 0);
  plant.run_until(1900 * kMicrosecond);
  EXPECT_EQ(measure_observed_share(plant, 9100 * kMicrosecond), 1);
}

TEST(ObservedTimeTest, GateThatHasNotReportedOrHasTimedOutObservesNothing) {
  Json counter = create_sensor("check", "counter");
  counter["timeout"] = "5m";
  TestPlant plant(
      format_observed_line({counter, create_sensor("check", "fault")}));
  plant.add_reading(kSecond, "check.fault", 0);
  EXPECT_EQ(measure_observed_share(plant, kHour), 0);
  plant.add_reading(61 * kMinute, "check.counter", 0);
  EXPECT_NEAR(measure_observed_share(plant, 2 * kHour).value_or(0), 0.1, 0.02);
}

TEST(ObservedTimeTest, ReturnOfAGateEndsTheOutageButNoBadQualityOfAFault) {
  for (const bool has_bad_quality : {false, true}) {
    TestPlant plant(format_observed_line(
        {create_sensor("check", "counter"), create_sensor("check", "fault")}));
    plant.add_reading(30 * kMinute, "check.counter", 0);
    plant.add_reading(45 * kMinute, "check.fault", 0);
    add_outage_reading(plant, kHour, "check.counter");
    add_outage_reading(plant, kHour, "check.fault");
    EXPECT_EQ(measure_observed_share(plant, kHour), 0.5);
    if (has_bad_quality)
      plant.add_reading(70 * kMinute, "check.fault", Value::from_bad_quality());
    plant.add_reading(75 * kMinute, "check.counter", 10);
    EXPECT_EQ(measure_observed_share(plant, 2 * kHour),
              has_bad_quality ? 0 : 0.75);
  }
}

TEST(ObservedTimeTest, GateOfAnotherSourceDoesNotEndTheOutageOfAFault) {
  TestPlant plant(format_observed_line(
      {create_sensor("check", "counter"), create_sensor("check", "fault")}));
  add_counter_samples(plant, "check.counter", {kMinute, kMinute}, kHour);
  plant.add_reading(kSecond, "check.fault", 0);
  add_outage_reading(plant, 15 * kMinute, "check.fault");
  EXPECT_EQ(measure_observed_share(plant, kHour), 0.25);
}

// Each hour has 55 inspections, of which 5 are scrap, and then a fault of 5 m.
TEST(ObservedTimeTest, EstimatesOmitAnOutage) {
  TestPlant plant(format_observed_line({create_sensor("check", "counter"),
                                        create_sensor("check", "fault"),
                                        create_sensor("check", "verdict")}));
  int job_count = 0;
  const auto run_hours = [&](int first_hour, int end_hour) {
    for (int hour = first_hour; hour < end_hour; ++hour) {
      plant.add_reading(hour * kHour + 1, "check.fault", 0);
      for (int job = 1; job <= 55; ++job) {
        const Duration time = hour * kHour + job * kMinute;
        plant.add_reading(time, "check.counter", ++job_count);
        plant.add_reading(time, "check.verdict",
                          job % 11 == 5 ? "scrap" : "pass");
      }
      plant.add_reading(hour * kHour + 55 * kMinute + 1, "check.fault", 1);
      plant.add_reading((hour + 1) * kHour, "check.fault", 0);
    }
    Json estimates =
        plant.run_until(end_hour * kHour).get_state("check")["estimates"];
    for (const auto& [parameter, minutes] :
         {std::pair("mtbf", 55.0), {"mttr", 5}, {"cycle_time", 1}}) {
      const Duration estimate = unwrap_result(parse_duration(
          estimates.at(parameter).at("estimated").get<std::string>()));
      EXPECT_NEAR(static_cast<double>(estimate) / kMinute / minutes, 1, 0.03)
          << parameter << " end_hour=" << end_hour;
    }
    EXPECT_NEAR(estimates.at("scrap_rate").at("estimated"), 1.0 / 11, 0.005);
  };
  run_hours(0, 24);
  for (const char* sensor : {"check.counter", "check.fault", "check.verdict"})
    add_outage_reading(plant, kDay + 1, sensor);
  // The plant runs as modeled during the outage, without faults or scrap.
  job_count += 48 * 60;
  run_hours(72, 96);
}

}  // namespace
}  // namespace twinwarp::plant
