#include <gtest/gtest.h>

#include <map>

#include "kernel/queued_sequence.h"
#include "plant/kpi/disagreement.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

TestPlant create_weld_line(std::string_view kind, const Json& fields = {},
                           Duration cycle_time = kMinute) {
  Json sensor = create_sensor("weld", kind);
  if (!fields.is_null()) sensor.update(fields);
  return TestPlant(
      format_series({create_station("weld", cycle_time)}, {sensor}));
}

Json get_gate(const TestPlant& plant, std::string_view object = "weld") {
  return plant.get_state(object)["gates"].at(0);
}

struct CounterCase {
  CounterSamples samples;
  int job_count;
  double oee;
};

class CounterTest : public testing::TestWithParam<CounterCase> {};

TEST_P(CounterTest, JobsAndOeeFollowTheCounter) {
  TestPlant plant = create_weld_line("counter");
  add_counter_samples(plant, "weld.counter", GetParam().samples, kShift);
  const Kpis kpis = plant.measure_until(kShift + kSecond).plant;
  EXPECT_EQ(kpis.job_count, GetParam().job_count);
  EXPECT_NEAR(*kpis.oee, GetParam().oee, 0.003);
  EXPECT_EQ(get_gate(plant)["debt"], 0);
  EXPECT_EQ(plant.get_totals().discrepancy_count, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Samplings, CounterTest,
    testing::Values(CounterCase{{kMinute, 10 * kSecond, 4 * kHour}, 240, 0.5},
                    CounterCase{{2 * kMinute, 2 * kMinute}, 240, 0.5},
                    CounterCase{{75 * kSecond, 5 * kMinute}, 384, 0.8},
                    CounterCase{{80 * kSecond, 80 * kSecond}, 360, 0.75},
                    CounterCase{{40 * kSecond, kHour}, 720, 1.5}));

TEST(GateTest, CounterPolledEveryFiveCyclesLosesNoJob) {
  TestPlant plant = create_weld_line("counter", {}, 2 * kSecond);
  for (int poll = 0; poll <= 30; ++poll) {
    plant.add_reading(kSecond + poll * 10 * kSecond, "weld.counter",
                      5000 + 5 * poll);
  }
  EXPECT_EQ(plant.run_until(301 * kSecond).get_totals().shipped, 150);
  EXPECT_EQ(plant.get_totals().discrepancy_count, 0);
}

// The moves exceed what the kernel allows in one instant.
TEST(GateTest, OneSampleCanReportAHundredThousandJobs) {
  TestPlant plant(format_series(
      {create_station("cut", 10 * kMillisecond), create_buffer("queue", 2),
       create_station("weld", 10 * kMillisecond)},
      {create_sensor("weld", "counter")}));
  plant.add_reading(1, "weld.counter", 0);
  plant.add_reading(kHour, "weld.counter", 100000);
  EXPECT_EQ(plant.run_until(kHour + 20 * kSecond).get_totals().shipped, 100000);
  EXPECT_EQ(plant.get_totals().failed_object_count, 0);
}

// Each pair is a value of the counter and the jobs so far.
void expect_job_counts(const Json& fields,
                       std::initializer_list<std::pair<double, int>> steps) {
  TestPlant plant = create_weld_line("counter", fields);
  Duration time = 0;
  for (const auto& [value, expected] : steps) {
    plant.add_reading(time += 10 * kSecond, "weld.counter", value);
    EXPECT_EQ(plant.run_until(time).count_departed("weld"), expected) << value;
  }
}

TEST(GateTest, CounterSurvivesWrapsResetsAndCorruptValues) {
  expect_job_counts(
      {{"max", 255}},
      {{254, 0}, {255, 1}, {255, 1}, {0, 2}, {2, 4}, {0, 4}, {1, 5}});
  expect_job_counts({}, {{32766, 0}, {32767, 1}, {-32768, 2}, {-32766, 4}});
  expect_job_counts({}, {{65535, 0}, {1, 2}});
  expect_job_counts({}, {{254, 0}, {255, 1}, {0, 2}, {1, 3}});
  expect_job_counts({}, {{65535, 0}, {0, 1}});
  expect_job_counts({}, {{5000, 0}, {0, 0}, {9001, 0}, {9002, 1}, {9001, 1}});
}

TEST(GateTest, ReturnToTheValueBeforeAFallOrAJumpIsNoProduction) {
  expect_job_counts({}, {{80, 0}, {0, 0}, {0, 0}, {80, 0}, {81, 1}});
  expect_job_counts({}, {{5000, 0}, {0, 0}, {5001, 1}, {5000, 1}, {5001, 1}});
  expect_job_counts({}, {{2, 0}, {9999, 0}, {2, 0}, {0, 0}, {2, 0}});
  // This counter is reset after each job.
  expect_job_counts({}, {{1, 0}, {0, 0}, {1, 1}, {0, 1}, {1, 2}});
}

TEST(GateTest, PlcRestartAfterALongPauseAddsNoJob) {
  TestPlant plant = create_weld_line("counter");
  for (int count = 0; count <= 480; ++count) {
    plant.add_reading(1 + count * kMinute, "weld.counter", 12000 + count);
  }
  plant.add_reading(40 * kHour, "weld.counter", 0);
  plant.add_reading(40 * kHour + 2 * kSecond, "weld.counter", 12480);
  EXPECT_EQ(plant.run_until(41 * kHour).get_totals().shipped, 480);
}

TEST(GateTest, RestoredCountSettlesTheJobsDuringBadQuality) {
  TestPlant plant = create_weld_line("counter");
  plant.add_reading(1, "weld.counter", 500);
  plant.add_reading(kSecond, "weld.counter", Value::from_bad_quality());
  plant.add_reading(630 * kSecond, "weld.counter", 0);
  plant.add_reading(632 * kSecond, "weld.counter", 510);
  EXPECT_EQ(plant.run_until(kHour).get_totals().shipped, 10);
  EXPECT_EQ(get_gate(plant)["written_off_count"], 0);
}

TEST(GateTest, ResentBadQualityCountsOnlyIfItIsNewerThanTheLastCount) {
  for (const Time original_time : {kSecond, 3 * kSecond}) {
    TestPlant plant = create_weld_line("counter");
    plant.add_reading(2 * kSecond, "weld.counter", 500);
    plant.add_reading(4 * kSecond, "weld.counter",
                      Value::from_bad_quality().with_original_time(
                          kTestStartTime + original_time));
    EXPECT_EQ(plant.run_until(kHour).get_totals().shipped > 0,
              original_time > 2 * kSecond);
  }
}

TEST(GateTest, QueuedCompletionsAreNoRepeatedSamples) {
  for (const auto& [sequence, expected_count] :
       {std::pair{0U, 1}, {kQueuedEventSequence, 3}}) {
    TestPlant plant = create_weld_line("cycle_complete");
    const std::string sensor = "weld.cycle_complete";
    plant.add_reading(kSecond, sensor, 1);
    for (int index = 0; index < 3; ++index) {
      plant.add_readings({{kTestStartTime + 4 * kMinute + index,
                           find_sensor(plant.get_definition(), sensor).value(),
                           sequence, Value::from_number(1)}});
    }
    plant.run_until(4 * kMinute + kSecond);
    EXPECT_EQ(get_gate(plant)["sensor_count"], expected_count);
  }
}

TEST(GateTest, QueuedCompletionCountsAsTheFirstReading) {
  TestPlant plant = create_weld_line("cycle_complete");
  const SensorIndex sensor =
      find_sensor(plant.get_definition(), "weld.cycle_complete").value();
  for (int index = 0; index < 3; ++index) {
    plant.add_readings({{kTestStartTime + kSecond + index, sensor,
                         kQueuedEventSequence, Value::from_number(1)}});
  }
  EXPECT_EQ(get_gate(plant.run_until(2 * kSecond))["sensor_count"], 3);
}

void resend_bit(TestPlant& plant, Duration time, Duration original_time,
                double value, std::uint32_t index = 0) {
  plant.add_readings(
      {{kTestStartTime + time,
        find_sensor(plant.get_definition(), "weld.cycle_complete").value(),
        kFirstResendSequence + index,
        Value::from_number(value).with_original_time(kTestStartTime +
                                                     original_time)}});
}

TEST(GateTest, ResentBitIsNoJobAfterANewerValue) {
  TestPlant plant = create_weld_line("cycle_complete");
  const std::string sensor = "weld.cycle_complete";
  plant.add_reading(kSecond, sensor, 0);
  plant.add_reading(kMinute, sensor, 1);
  plant.add_reading(kMinute, sensor, Value::from_bad_quality());
  plant.add_reading(2 * kMinute - kSecond, sensor, 0);
  resend_bit(plant, 2 * kMinute, kMinute, 1);
  plant.add_reading(3 * kMinute, sensor, 1);
  EXPECT_EQ(get_gate(plant.run_until(2 * kMinute + kSecond))["sensor_count"],
            1);
  EXPECT_EQ(get_gate(plant.run_until(3 * kMinute))["sensor_count"], 2);
}

TEST(GateTest, ResendsSetTheLevelOfABitWithoutAJob) {
  for (const bool ends_high : {false, true}) {
    TestPlant plant = create_weld_line("cycle_complete");
    plant.add_reading(kSecond, "weld.cycle_complete", 0);
    plant.add_reading(kMinute, "weld.cycle_complete", 1);
    resend_bit(plant, kMinute, kMinute, 0);
    if (ends_high) resend_bit(plant, kMinute + kSecond, kMinute, 1, 1);
    plant.add_reading(2 * kMinute, "weld.cycle_complete", 1);
    EXPECT_EQ(get_gate(plant.run_until(kHour))["sensor_count"],
              ends_high ? 1 : 2);
  }
}

TEST(GateTest, FallAddsOnlyTheJobsThatTheWorkingTimeSupports) {
  struct Fall {
    std::string_view max_field;
    // The previous value, 200, is from the end of the shift at 8 h.
    Duration time;
    double value;
    int job_count;
    std::string discrepancy;
  };
  for (const Fall& fall : std::initializer_list<Fall>{
           {"", 24 * kHour, 199, 0, "counter_jump"},
           {"", 30 * kHour, 199, 0, "counter_jump"},
           {"", 24 * kHour, 90, 0, "counter_jump"},
           {"", 26 * kHour, 90, 90, "none"},
           {"", 24 * kHour + kMinute, 1, 1, "none"},
           {R"(,"max":255)", 24 * kHour, 0, 0, "none"},
           {R"(,"max":255)", 25 * kHour, 4, 60, "none"}}) {
    SCOPED_TRACE(fmt::format("time={} value={}", format_duration(fall.time),
                             fall.value));
    TestPlant plant(format_plant_file(
        R"({"name":"in","type":"source","next":"weld"},
           {"name":"weld","type":"station","cycle_time":"1m","next":"out"},
           {"name":"out","type":"sink"})",
        fmt::format(R"({{"name":"count","object":"weld","kind":"counter"{}}})",
                    fall.max_field),
        R"("calendar":"day","calendars":[{"name":"day","time_zone":"UTC",
           "shifts":[{"start":"06:00","end":"14:00"}]}],)"));
    plant.add_reading(kShift, "count", 200);
    plant.add_reading(fall.time, "count", fall.value);
    EXPECT_EQ(get_gate(plant.run_until(fall.time))["sensor_count"],
              fall.job_count);
    EXPECT_EQ(plant.get_last_discrepancy("weld"), fall.discrepancy);
  }
}

TEST(GateTest, PolledCounterWithRareUpdatesLosesNoJobAtAWrap) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"1m","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"count","object":"weld","kind":"counter","max":99})"));
  for (int minute = 1; minute <= 1200; ++minute)
    plant.add_reading(minute * kMinute, "count", minute / 12 * 12 % 100);
  // It then reports each job, but is frozen from 90 until 20.
  for (int minute = 1201; minute <= 1530; ++minute) {
    plant.add_reading(minute * kMinute, "count",
                      minute > 1490 && minute < 1520 ? 90 : minute % 100);
  }
  EXPECT_EQ(get_gate(plant.run_until(1200 * kMinute))["sensor_count"], 1200);
  EXPECT_EQ(get_gate(plant.run_until(1530 * kMinute))["sensor_count"], 1530);
}

TEST(GateTest, CounterBeyondEightBitsDoesNotWrapAtThem) {
  expect_job_counts({}, {{5000, 0}, {4746, 0}, {4747, 1}});
}

TEST(GateTest, FallToZeroIsAWrapOnlyWithADeclaredMax) {
  for (const auto& [fields, expected] : {std::pair{Json(), 0},
                                         {Json{{"max", 65535}}, 0},
                                         {Json{{"max", 255}}, 16}}) {
    TestPlant plant = create_weld_line("counter", fields);
    plant.add_reading(1, "weld.counter", 240);
    plant.add_reading(20 * kMinute, "weld.counter", 0);
    EXPECT_EQ(plant.run_until(kHour).get_totals().shipped, expected) << fields;
  }
}

TEST(GateTest, IncreaseIsBoundedByTheTimeSinceThePreviousSample) {
  TestPlant plant = create_weld_line("counter");
  add_counter_samples(plant, "weld.counter", {kMinute, 10 * kSecond, kHour},
                      kShift);
  plant.add_reading(kShift + 10 * kSecond, "weld.counter", 1000);
  EXPECT_EQ(plant.run_until(kShift + kHour).get_totals().shipped, 60);
  EXPECT_EQ(plant.get_last_discrepancy("weld"), "counter_jump");
}

// The line has one job a minute, and stands still while all tags are bad.
// The reader at "seal" fails for the body `failed_read_index`.
void check_plc_outage(const std::vector<Json>& sensors, Duration outage,
                      int failed_read_index = -1) {
  constexpr Duration kStopTime = 2 * kHour;
  const Json oven = {{"name", "oven"},
                     {"type", "conveyor"},
                     {"capacity", 40},
                     {"travel_time", "30m"}};
  TestPlant plant(format_series({create_station("load", 50 * kSecond), oven,
                                 create_station("seal", 50 * kSecond)},
                                sensors));
  const std::map<std::string, int> offsets = {{"in.body_id", 7},
                                              {"load.counter", 57},
                                              {"seal.body_id", 1857},
                                              {"seal.counter", 1907}};
  for (const Json& sensor : sensors) {
    const std::string name = sensor["name"];
    const bool is_counter = sensor["kind"] == "counter";
    if (is_counter) plant.add_reading(1, name, 0);
    for (int index = 0; index < 600; ++index) {
      const Duration time = offsets.at(name) * kSecond + index * kMinute;
      const std::string id =
          name == "seal.body_id" && index == failed_read_index
              ? "NOREAD"
              : fmt::format("VIN{}", index);
      const Value value =
          is_counter ? Value::from_number(index + 1) : Value::from_string(id);
      plant.add_reading(time < kStopTime ? time : time + outage, name, value);
      if (time >= kStopTime || time + kMinute < kStopTime) continue;
      plant.add_reading(kStopTime, name, Value::from_bad_quality());
      plant.add_reading(kStopTime + outage, name, value);
    }
  }
  const PartTotals totals = plant.run_until(10 * kHour + outage).get_totals();
  EXPECT_EQ(totals.scrapped, 0);
  EXPECT_EQ(totals.present, 31);
  EXPECT_GT(totals.withdrawn, 20);
  EXPECT_EQ(plant.get_part_id("seal"), "VIN569");
  EXPECT_EQ(totals.shipped, 569);
}

TEST(GateTest,
     PartsSuppliedDuringAPlcOutageAreWithdrawnIfItsTagsReturnUnchanged) {
  const Json reader = create_sensor("in", "body_id");
  const Json counter = create_sensor("seal", "counter");
  for (const Duration outage : {20 * kMinute, 3 * kHour}) {
    SCOPED_TRACE(format_duration(outage));
    check_plc_outage({reader, counter}, outage);
    check_plc_outage({reader, counter, create_sensor("load", "counter"),
                      create_sensor("seal", "body_id")},
                     outage);
  }
}

TEST(GateTest, FailedReadAfterAPlcOutageKeepsTheEarlierPassages) {
  check_plc_outage(
      {create_sensor("in", "body_id"), create_sensor("seal", "body_id")},
      20 * kMinute, 92);
}

TEST(GateTest, PaddedAndUnusableIdsAdmitTheirBodies) {
  using std::string_literals::operator""s;
  for (const char* reader : {"in", "weld"}) {
    for (const std::string& suffix : {"\0\0\0"s, "\x03"s, "-RED-1"s, ";OK"s}) {
      SCOPED_TRACE(
          fmt::format("reader={} suffix={}", reader, Json(suffix).dump()));
      TestPlant plant(format_series({create_station("weld", kMinute)},
                                    {create_sensor(reader, "body_id")}));
      // Each ID is polled twice.
      for (int poll = 0; poll < 16; ++poll) {
        plant.add_reading(kSecond + poll * kMinute, reader + ".body_id"s,
                          fmt::format("WVW{:014}", poll / 2 + 1) + suffix);
      }
      plant.run_until(17 * kMinute);
      EXPECT_EQ(get_gate(plant, reader)["sensor_count"], 8);
      EXPECT_GE(plant.get_totals().shipped, 8);
      EXPECT_LE(plant.get_totals().shipped, 9);
    }
  }
}

// The bodies 20 and 50 fail, and the reader may be out between them.
TEST(GateTest, ErrorCodesCountLikeAFailedRead) {
  for (const bool has_outage : {false, true}) {
    TestPlant plant(format_series(
        {create_station("weld", kMinute), create_station("seal", 50 * kSecond)},
        {create_sensor("seal", "body_id")}));
    for (int second = 1; second < 6000; second += 2) {
      const int body = second / 60;
      std::string text = fmt::format("VIN{}", body);
      if (body == 20 || body == 50)
        text = has_outage ? "ERR 05" : fmt::format("NO READ {}", second);
      const bool is_out = has_outage && second > 1230 && second < 3030;
      plant.add_reading(
          second * kSecond, "seal.body_id",
          is_out ? Value::from_bad_quality() : Value::from_string(text));
    }
    EXPECT_NEAR(plant.measure_until(100 * kMinute).plant.job_count, 100, 1)
        << has_outage;
  }
}

TEST(GateTest, PolledCompletionBitCountsItsRisingEdges) {
  for (const bool starts_low : {true, false}) {
    TestPlant plant = create_weld_line("cycle_complete");
    for (int second = starts_low ? 30 : 57; second < 300; ++second) {
      plant.add_reading(second * kSecond, "weld.cycle_complete",
                        second % 60 >= 57);
    }
    EXPECT_EQ(plant.run_until(5 * kMinute).get_totals().shipped, 5);
    EXPECT_EQ(plant.get_totals().discrepancy_count, 0);
  }
}

TEST(GateTest, CompletionEventsReplacePredictions) {
  TestPlant plant = create_weld_line("cycle_complete");
  // The model has ended the first job by itself.
  for (const int second : {65, 110, 400}) {
    plant.add_reading(second * kSecond, "weld.cycle_complete", 1);
  }
  EXPECT_EQ(plant.run_until(109 * kSecond).count_departed("weld"), 1);
  EXPECT_EQ(plant.run_until(200 * kSecond).count_departed("weld"), 2);
  EXPECT_EQ(plant.get_state("weld")["parts"][0]["overdue"], true);
  EXPECT_EQ(plant.get_status("weld"), "working");
  EXPECT_EQ(plant.run_until(399 * kSecond).get_status("weld"), "down");
  EXPECT_EQ(plant.run_until(400 * kSecond).count_departed("weld"), 3);
}

TEST(GateTest, ModeOverridesWhatTheSensorSends) {
  for (const auto& [mode, expected] : {std::pair{"event", 3}, {"level", 1}}) {
    TestPlant plant = create_weld_line("cycle_complete", {{"mode", mode}});
    plant.add_reading(kSecond, "weld.cycle_complete", 0);
    for (const int second : {50, 51, 52}) {
      plant.add_reading(second * kSecond, "weld.cycle_complete", 1);
    }
    EXPECT_EQ(plant.run_until(kHour).count_departed("weld"), expected) << mode;
  }
}

TEST(GateTest, ModelTakesOverAfterTheTimeout) {
  TestPlant plant = create_weld_line("cycle_complete", {{"timeout", "20s"}});
  plant.add_reading(50 * kSecond, "weld.cycle_complete", 1);
  EXPECT_EQ(plant.run_until(129 * kSecond).count_departed("weld"), 1);
  EXPECT_EQ(plant.run_until(190 * kSecond).count_departed("weld"), 3);
  EXPECT_EQ(get_gate(plant)["status"], "timed_out");
  EXPECT_EQ(plant.get_last_discrepancy("weld"), "missing_completion");
}

TEST(GateTest, JobsDuringBadQualityAreADebtAgainstTheCounter) {
  TestPlant plant = create_weld_line("counter");
  plant.add_reading(1, "weld.counter", 0);
  plant.add_reading(kSecond, "weld.counter", Value::from_bad_quality());
  plant.add_reading(630 * kSecond, "weld.counter", 8);
  plant.add_reading(kHour, "weld.counter", 11);
  EXPECT_EQ(plant.run_until(629 * kSecond).count_departed("weld"), 10);
  EXPECT_EQ(plant.run_until(kHour - 1).count_departed("weld"), 10);
  EXPECT_EQ(get_gate(plant)["debt"], 2);
  EXPECT_EQ(plant.run_until(kHour).count_departed("weld"), 11);
}

TEST(GateTest, EvidenceOverridesAStaleFaultBitAndIsReported) {
  TestPlant plant(format_series(
      {create_station("weld", kMinute)},
      {create_sensor("weld", "counter"), create_sensor("weld", "fault")}));
  plant.add_reading(kSecond, "weld.fault", 1);
  add_counter_samples(plant, "weld.counter", {kMinute, kMinute}, kHour);
  EXPECT_EQ(plant.run_until(kHour + kSecond).get_totals().shipped, 60);
  EXPECT_EQ(find_disagreement(plant.get_bytes("weld"))->code,
            static_cast<std::uint32_t>(Discrepancy::kUnexpectedWork));
}

TestPlant create_two_gate_line() {
  return TestPlant(format_series(
      {create_station("weld", kMinute), create_buffer("queue", 3),
       create_station("seal", kMinute)},
      {create_sensor("weld", "counter"), create_sensor("seal", "counter")}));
}

TEST(GateTest, RarelySampledGateRunsIntoDebtAndLosesNoPart) {
  for (const auto& [frequent, rare] :
       {std::pair{"weld", "seal"}, {"seal", "weld"}}) {
    TestPlant plant = create_two_gate_line();
    for (const std::string name : {frequent, rare}) {
      add_counter_samples(plant, name + ".counter",
                          {.cycle_time = kMinute,
                           .period = name == rare ? kHour : kMinute,
                           .delay = name == "seal" ? kMinute : 0},
                          kShift);
    }
    EXPECT_GT(get_gate(plant.run_until(kShift - kMinute), rare)["debt"], 50);
    EXPECT_FALSE(find_disagreement(plant.get_bytes(rare)));
    const PartTotals totals = plant.run_until(kShift + kSecond).get_totals();
    EXPECT_EQ(get_gate(plant, rare)["debt"], 0);
    EXPECT_EQ(totals.shipped, 479);
    EXPECT_EQ(totals.scrapped, 0);
  }
}

TEST(GateTest, UnsensedScrapLeavesAsUnaccounted) {
  TestPlant plant = create_two_gate_line();
  add_counter_samples(plant, "weld.counter", {kMinute, kMinute}, kShift);
  add_counter_samples(plant, "seal.counter", {80 * kSecond, 10 * kSecond},
                      kShift);
  const PartTotals totals = plant.run_until(kShift + kSecond).get_totals();
  EXPECT_NEAR(totals.shipped, 360, 2);
  EXPECT_NEAR(totals.withdrawn, 120 - 5, 2);
  EXPECT_EQ(totals.scrapped, 0);
  EXPECT_EQ(plant.get_state("seal")["unaccounted_count"], totals.withdrawn);
  EXPECT_TRUE(find_disagreement(plant.get_bytes("seal")));
}

TEST(GateTest, LastingDebtReleasesAFrozenCounterUntilItIncreases) {
  TestPlant plant = create_two_gate_line();
  add_counter_samples(plant, "weld.counter", {kMinute, kMinute, 10 * kMinute},
                      kHour);
  add_counter_samples(
      plant, "seal.counter",
      {.cycle_time = kMinute, .period = kMinute, .delay = kMinute}, 2 * kHour);
  plant.add_reading(kHour + kSecond, "weld.counter", 80);
  EXPECT_EQ(plant.run_until(kHour).get_totals().shipped, 58);
  EXPECT_EQ(get_gate(plant)["status"], "contradicted");
  EXPECT_EQ(find_disagreement(plant.get_bytes("weld"))->code,
            static_cast<std::uint32_t>(Discrepancy::kLastingDebt));
  EXPECT_EQ(get_gate(plant.run_until(kHour + kSecond))["status"], "closed");
}

TEST(GateTest, LostPulseIsWrittenOffOnceTheDebtRecurs) {
  TestPlant plant(format_series(
      {create_station("weld", kMinute), create_station("seal", 30 * kSecond)},
      {create_sensor("weld", "cycle_complete"),
       create_sensor("seal", "counter")}));
  add_counter_samples(
      plant, "seal.counter",
      {.cycle_time = kMinute, .period = 10 * kSecond, .delay = 30 * kSecond},
      kHour);
  for (int job = 1; job <= 60; ++job) {
    if (job != 5) plant.add_reading(job * kMinute, "weld.cycle_complete", 1);
  }
  EXPECT_EQ(plant.run_until(kHour).count_departed("weld"), 60);
  EXPECT_EQ(get_gate(plant)["debt"], 0);
  EXPECT_EQ(get_gate(plant)["written_off_count"], 1);
}

TEST(GateTest, SlowLineKeepsItsQueueInTheBufferBeforeIt) {
  std::vector<Json> objects = {create_buffer("store", 10)};
  for (const std::string name : {"a", "b", "c", "d"}) {
    objects.push_back(create_station(name, 50 * kSecond));
    objects.push_back(create_buffer(name + "-exit", 3));
  }
  objects.push_back(create_station("end", 50 * kSecond));
  TestPlant plant(format_series(objects, {create_sensor("end", "counter")}));
  add_counter_samples(
      plant, "end.counter",
      {.cycle_time = 55 * kSecond, .period = 5 * kSecond, .delay = 4 * kMinute},
      kShift);
  // Without pacing, the 12 slots between the stations are full.
  EXPECT_LT(plant.measure_until(kShift).plant.work_in_progress, 10 + 5 + 6);
}

TEST(GateTest, ForkReleasesGatesAndStartsAnOverdueStationDown) {
  TestPlant live = create_weld_line("counter");
  add_counter_samples(live, "weld.counter", {kMinute, kMinute}, kHour);
  TestPlant on_time(live.run_until(kHour + 90 * kSecond), 2);
  EXPECT_EQ(on_time.measure_until(2 * kHour + 90 * kSecond).plant.job_count,
            60);
  TestPlant overdue(live.run_until(2 * kHour), 2);
  EXPECT_EQ(overdue.run_until(2 * kHour + 1).get_status("weld"), "down");
  EXPECT_GT(overdue.measure_until(3 * kHour).plant.job_count, 30);
}

TEST(GateTest, RemovedSensorIsNoGate) {
  TestPlant plant = create_weld_line("counter");
  plant.add_reading(1, "weld.counter", 0);
  plant.run_until(kHour).add_changes(
      R"({"sensor":"weld.counter","remove":true})");
  EXPECT_EQ(plant.measure_until(2 * kHour).plant.job_count, 60);
}

}  // namespace
}  // namespace twinwarp::plant
