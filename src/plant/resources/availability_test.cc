#include <gtest/gtest.h>

#include "plant/definition/distribution.h"
#include "plant/definition/random.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

// "weld" ships a part every minute.
std::string format_station(std::string_view fields, std::string_view sensors,
                           std::string_view top_level_fields = "") {
  return format_plant_file(fmt::format(R"(
      {{"name":"in","type":"source","next":["weld"]}},
      {{"name":"weld","type":"station","cycle_time":"60s","next":["out"]{}}},
      {{"name":"arm","type":"robot","station":"weld"}},
      {{"name":"out","type":"sink"}})",
                                       fields),
                           sensors, top_level_fields);
}

constexpr std::string_view kFaultSensor =
    R"({"name":"fault","object":"weld","kind":"fault"})";
constexpr std::string_view kFrequentFailures = R"(,"mtbf":"5m","mttr":"5m")";

void expect_first_shipment(TestPlant& plant, Duration time) {
  EXPECT_EQ(plant.run_until(time - 1).get_totals().shipped, 0);
  EXPECT_EQ(plant.run_until(time).get_totals().shipped, 1);
}

TEST(FaultTest, StopsTheObjectUntilZeroAndResumesTheJob) {
  TestPlant plant(format_station("", kFaultSensor));
  plant.add_reading(20 * kSecond, "fault", 1);
  plant.add_reading(30 * kSecond, "fault", 1);
  plant.add_reading(kHour, "fault", Value::from_boolean(false));
  EXPECT_EQ(plant.run_until(20 * kSecond).get_status("weld"), "down");
  expect_first_shipment(plant, kHour + 40 * kSecond);
}

TEST(FaultTest, RobotStopsItsStation) {
  TestPlant plant(
      format_station("", R"({"name":"on","object":"arm","kind":"running"})"));
  plant.add_reading(20 * kSecond, "on", 0);
  plant.add_reading(50 * kSecond, "on", 1);
  EXPECT_EQ(plant.run_until(30 * kSecond).get_status("weld"), "down");
  expect_first_shipment(plant, 90 * kSecond);
}

TEST(FaultTest, BadQualityKeepsTheLastGoodValue) {
  TestPlant plant(format_station("", kFaultSensor));
  plant.add_reading(kSecond, "fault", 1);
  plant.add_reading(2 * kSecond, "fault", Value::from_bad_quality());
  EXPECT_EQ(plant.run_until(kHour).get_status("weld"), "down");
}

TEST(FaultTest, InstrumentedEquipmentFailsOnlyInForecasts) {
  TestPlant live(format_station(kFrequentFailures, kFaultSensor));
  EXPECT_EQ(live.run_until(kHour).get_totals().shipped, 60);
  TestPlant forecast(live, 2);
  EXPECT_EQ(forecast.run_until(2 * kHour).get_totals().shipped, 90);
  TestPlant uninstrumented(format_station(kFrequentFailures, ""));
  EXPECT_EQ(uninstrumented.run_until(kHour).get_totals().shipped, 30);
}

TEST(FaultTest, ForecastRepairsAnInheritedFault) {
  TestPlant live(format_station(R"(,"mtbf":"99h","mttr":"5m")", kFaultSensor));
  live.add_reading(20 * kSecond, "fault", 1);
  TestPlant forecast(live.run_until(kHour), 2);
  expect_first_shipment(forecast, kHour + 1 + 340 * kSecond);
}

TEST(FailureTest, MtbfCountsWorkingTime) {
  TestPlant plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"10m","next":["weld"]},
      {"name":"weld","type":"station","cycle_time":"1m","mtbf":"270s","mttr":"1m","next":["out"]},
      {"name":"out","type":"sink"})"));
  EXPECT_EQ(plant.run_until(3025 * kSecond).get_state("weld")["failure_count"],
            0);
  EXPECT_EQ(plant.run_until(3031 * kSecond).get_status("weld"), "down");
}

std::string format_analog_station(std::string_view fields) {
  return format_station(
      "", fmt::format(R"({{"name":"current","object":"weld","kind":"analog",
                           "min":6,"max":12{}}})",
                      fields));
}

TEST(AnalogTest, ValuesInRangeModifyNoState) {
  TestPlant plant(format_analog_station(""));
  const std::string before = plant.run_until(kSecond).get_bytes("weld");
  for (const double value : {6.0, 9.123, 12.0}) {
    plant.add_reading(2 * kSecond, "current", value);
  }
  EXPECT_EQ(plant.run_until(3 * kSecond).get_bytes("weld"), before);
}

TEST(AnalogTest, EachEffectLastsUntilAValueInRange) {
  for (const auto& [fields, seconds] : {std::pair{"", 70},
                                        {R"(,"effect":"stop")", 80},
                                        {R"(,"effect":"rework")", 60}}) {
    TestPlant plant(format_analog_station(fields));
    plant.add_reading(10 * kSecond, "current", 12.5);
    plant.add_reading(20 * kSecond, "current", 5);
    plant.add_reading(30 * kSecond, "current", 9);
    plant.run_until(40 * kSecond);
    EXPECT_EQ(plant.get_state("weld")["parts"][0]["needs_rework"],
              seconds == 60);
    expect_first_shipment(plant, seconds * kSecond);
  }
}

std::string format_calendar_station(std::string_view calendar) {
  return format_station("", "",
                        fmt::format(R"("calendar":"c","calendars":[{{"name":"c",
                     "time_zone":"Europe/Berlin",{}}}],)",
                                    calendar));
}

Duration get_offset(std::string_view time) {
  return unwrap_result(parse_time(time)) - kTestStartTime;
}

TEST(CalendarTest, ShiftsBreaksHolidaysAndOvertimeAreInLocalTime) {
  TestPlant plant(format_calendar_station(R"(
      "shifts":[{"days":["mon","tue","wed"],"start":"08:00","end":"16:00"}],
      "breaks":[{"start":"12:00","end":"12:30"}],"holidays":["2027-01-05"])"));
  EXPECT_EQ(plant.run_until(kHour - 1).get_status("weld"), "off_shift");
  EXPECT_EQ(plant.run_until(kHour).get_status("weld"), "working");
  EXPECT_EQ(plant.run_until(5 * kHour).get_status("weld"), "off_shift");
  EXPECT_NEAR(plant.measure_until(kWeek).plant.job_count, 210 + 450, 1);
  plant.add_changes(R"({"area":"plant","set":{"overtime":"1h"}})");
  EXPECT_EQ(plant.measure_until(2 * kWeek).plant.job_count, 3 * 510);
}

TEST(CalendarTest, DaylightSavingChangesTheLengthOfANightShift) {
  TestPlant plant(format_calendar_station(
      R"("shifts":[{"days":["sat"],"start":"22:00","end":"06:00"}])"));
  const auto count_jobs = [&](std::string_view saturday) {
    const Duration begin = get_offset(saturday);
    return plant.run_until(begin).measure_until(begin + kDay).plant.job_count;
  };
  EXPECT_EQ(count_jobs("2027-03-20T12:00:00Z"), 8 * 60);
  EXPECT_EQ(count_jobs("2027-03-27T12:00:00Z"), 7 * 60);
  EXPECT_EQ(count_jobs("2027-10-30T12:00:00Z"), 9 * 60);
}

TEST(DistributionTest, SamplesHaveTheDeclaredMeanAndDeviation) {
  constexpr int kSampleCount = 100000;
  for (const auto& [text, deviation] : {std::pair{"constant 60s", 0.0},
                                        {"uniform 30s 90s", 17.32},
                                        {"triangular 30s 50s 100s", 14.72},
                                        {"exponential 60s", 60},
                                        {"normal 60s 10s", 10},
                                        {"lognormal 60s 30s", 30},
                                        {"erlang 60s 4", 30},
                                        {"weibull 60s 2", 31.36}}) {
    const Distribution distribution = unwrap_result(parse_distribution(text));
    double sum = 0;
    double square_sum = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      const double seconds = 1e-9 * distribution.draw_sample(draw_random_bits(
                                        1, 0, Purpose::kProcessTime, index));
      sum += seconds;
      square_sum += (seconds - 60) * (seconds - 60);
    }
    EXPECT_NEAR(sum / kSampleCount, 60, 0.6) << text;
    EXPECT_NEAR(std::sqrt(square_sum / kSampleCount), deviation, 0.6) << text;
  }
}

}  // namespace
}  // namespace twinwarp::plant
