#include <gtest/gtest.h>

#include <functional>
#include <optional>

#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

Json create_belt(std::string_view name, int capacity, Duration travel_time) {
  return {{"name", name},
          {"type", "conveyor"},
          {"area", "body"},
          {"capacity", capacity},
          {"travel_time", format_duration(travel_time)}};
}

// A line with two 30-minute conveyors, into which a body enters every minute.
class PaintLine {
 public:
  static constexpr Duration kEndTime = 8 * kHour;
  // Returns what `reader` reports for the body `index`; "" for nothing.
  using ReadFunction =
      std::function<std::string(std::string_view reader, int index)>;

  static std::string read_exactly(std::string_view, int index) {
    return fmt::format("VIN{}", index);
  }
  // `reader` reports `value`, formatted with the index, for 2% of the bodies.
  static ReadFunction inject_errors(std::string_view reader,
                                    const char* value) {
    return [=](std::string_view name, int index) {
      return name == reader && index % 50 == 25
                 ? fmt::format(fmt::runtime(value), index)
                 : read_exactly(name, index);
    };
  }

  // The first body enters at `first_time`. The plant file has 30 minutes for
  // `travel_time`.
  explicit PaintLine(Duration first_time, Duration travel_time = 30 * kMinute)
      : first_time_(first_time + 7 * kSecond), travel_time_(travel_time) {}

  std::unique_ptr<TestPlant> create_twin(
      const std::vector<Json>& sensors,
      const ReadFunction& read_id = read_exactly,
      int initial_part_count = 0) const {
    std::vector<Json> objects;
    for (std::size_t index = 0; index < kNames.size(); ++index) {
      objects.push_back(index % 2 == 0
                            ? create_station(kNames[index], kCycleTime)
                            : create_belt(kNames[index], 40, 30 * kMinute));
      objects.back()["initial_parts"] = index % 2 * initial_part_count;
    }
    auto twin = std::make_unique<TestPlant>(format_series(objects, sensors));
    for (const Json& sensor : sensors) add_readings(*twin, sensor, read_id);
    return twin;
  }

  // The line keeps running while all sensors have bad quality.
  void set_outage(Duration begin_time, Duration end_time) {
    outage_begin_time_ = begin_time;
    outage_end_time_ = end_time;
  }

  // The bodies that have arrived at the object `index` by `time`.
  int count_arrivals(int index, Duration time) const {
    return static_cast<int>(
        std::max<Duration>(time - get_arrival_time(0, index) + kMinute, 0) /
        kMinute);
  }

  // Checks the time from two lead times after the start.
  void expect_convergence(TestPlant& twin, double min_share = 0.95) const {
    constexpr Duration kBeginTime = 125 * kMinute;
    twin.run_until(kBeginTime);
    const Kpis kpis = twin.measure_until(kEndTime).plant;
    const int first_body = count_arrivals(5, kEndTime);
    const int body_count = count_arrivals(0, kEndTime) - first_body;
    EXPECT_NEAR(kpis.job_count, first_body - count_arrivals(5, kBeginTime), 1);
    EXPECT_NEAR(twin.get_totals().present, body_count, 0.05 * body_count);
    EXPECT_EQ(twin.get_totals().scrapped, 0);
    int right_count = 0;
    for (const PartLocation& part :
         list_parts(twin.get_definition(), twin.take_snapshot())) {
      const int body =
          part.id.starts_with("VIN") ? std::stoi(part.id.substr(3)) : -1;
      const auto next = static_cast<int>(part.object);
      right_count += body >= count_arrivals(next, kEndTime) &&
                     body < count_arrivals(next - 1, kEndTime);
    }
    EXPECT_GE(right_count, min_share * body_count);
  }

 private:
  static constexpr Duration kCycleTime = 50 * kSecond;
  static constexpr std::array<std::string_view, 5> kNames = {
      "load", "oven", "seal", "dryer", "check"};

  Duration get_arrival_time(int body, int index) const {
    return first_time_ + body * kMinute + (index + 1) / 2 * kCycleTime +
           index / 2 * travel_time_;
  }

  void add_readings(TestPlant& twin, const Json& sensor,
                    const ReadFunction& read_id) const {
    const std::string name = sensor["name"];
    const std::string object = sensor["object"];
    const int index = object == "in"
                          ? 0
                          : static_cast<int>(std::ranges::find(kNames, object) -
                                             kNames.begin());
    const bool is_reader = sensor["kind"] == "body_id";
    const bool is_counter = sensor["kind"] == "counter";
    if (is_counter) twin.add_reading(1, name, count_arrivals(index + 1, 0));
    for (int body = 0; body < 700; ++body) {
      const Duration time = get_arrival_time(body, index + is_counter);
      if (time <= 0 || time > kEndTime) continue;
      if (time >= outage_begin_time_ && time < outage_end_time_) {
        twin.add_reading(time, name, Value::from_bad_quality());
      } else if (is_reader) {
        twin.add_reading(time, name, read_id(object, body));
      } else {
        twin.add_reading(
            time + !is_counter * kSecond, name,
            body + 1 - (is_counter ? 0 : count_arrivals(index + 1, time)));
      }
    }
  }

  Duration first_time_;
  Duration travel_time_;
  Duration outage_begin_time_ = 0;
  Duration outage_end_time_ = 0;
};

std::vector<Json> create_gates(std::initializer_list<const char*> readers,
                               std::initializer_list<const char*> counters) {
  std::vector<Json> sensors;
  for (const char* name : readers)
    sensors.push_back(create_sensor(name, "body_id"));
  for (const char* name : counters)
    sensors.push_back(create_sensor(name, "counter"));
  return sensors;
}

std::vector<std::vector<Json>> list_gate_sets() {
  return {create_gates({"in", "check"}, {}),
          create_gates({"in", "seal", "check"}, {}),
          create_gates({"in", "check"}, {"seal"}),
          create_gates({"in", "check"}, {"seal", "check"}),
          create_gates({"in", "seal", "check"}, {"load", "seal", "check"})};
}

TEST(ContentsTest, StartOnAFullPlantConvergesFromAnyInitialParts) {
  const PaintLine truth(-2 * kHour);
  for (const std::vector<Json>& sensors : list_gate_sets()) {
    for (const int initial_part_count : {0, 15, 30, 40}) {
      SCOPED_TRACE(fmt::format("initial_parts={} {}", initial_part_count,
                               Json(sensors).dump()));
      const auto twin = truth.create_twin(sensors, PaintLine::read_exactly,
                                          initial_part_count);
      // A counter alone does not tell on which side of it a surplus was.
      truth.expect_convergence(*twin, initial_part_count > 30 ? 0.8 : 0.95);
    }
  }
}

// An empty line would ship nothing in its first hour.
TEST(ContentsTest, ForecastAfterAStartOnAFullPlantShipsItsContent) {
  for (const auto& sensors :
       {create_gates({}, {"load", "seal", "check"}), list_gate_sets().back()}) {
    const auto twin = PaintLine(-2 * kHour).create_twin(sensors);
    TestPlant fork(twin->run_until(PaintLine::kEndTime), 2);
    EXPECT_NEAR(fork.measure_until(PaintLine::kEndTime + kHour).plant.job_count,
                60, 2);
  }
}

// The store starts with 5 moving and 10 queued parts. The queue drains during a
// stop of "weld" in the fourth hour, and a stop of "seal" restores it.
TEST(ContentsTest, CounterAdoptsAnInitialQueueThatDrainsLate) {
  TestPlant twin(format_series({create_station("weld", 50 * kSecond),
                                create_belt("store", 20, 5 * kMinute),
                                create_station("seal", 50 * kSecond)},
                               create_gates({}, {"weld", "seal"})));
  for (const auto& [sensor, stop_minute] :
       {std::pair("weld.counter", 180), std::pair("seal.counter", 240)}) {
    for (int minute = 0; minute < 300; ++minute) {
      twin.add_reading(minute * kMinute + 1, sensor,
                       minute - std::clamp(minute - stop_minute, 0, 10));
    }
  }
  EXPECT_NEAR(twin.run_until(299 * kMinute).count_held("store"), 15, 1);
  EXPECT_EQ(twin.get_state("weld")["gates"][0]["written_off_count"], 0);
}

// The line never stops, but "weld" reports nothing in `frozen_hour`.
void check_frozen_counter(int frozen_hour) {
  TestPlant twin(format_series({create_station("weld", 50 * kSecond),
                                create_belt("store", 100, 5 * kMinute),
                                create_station("seal", 50 * kSecond)},
                               create_gates({}, {"weld", "seal"})));
  for (int minute = 0; minute < 800; ++minute) {
    if (minute / 60 != frozen_hour)
      twin.add_reading(minute * kMinute + 1, "weld.counter", minute);
    twin.add_reading(minute * kMinute + 1, "seal.counter", minute);
  }
  EXPECT_NEAR(twin.run_until(799 * kMinute + 30 * kSecond).count_held("store"),
              5, 1);
  const PlantDefinition& plant = twin.get_definition();
  for (const char* station : {"weld", "seal"}) {
    const ObjectIndex index = plant.find_object(station).value();
    EXPECT_EQ(count_object_kpis(plant, twin.take_snapshot(), index).job_count,
              799);
  }
}

TEST(ContentsTest, FrozenCounterLeavesNoSurplusAfterAnEmptyStart) {
  check_frozen_counter(10);
}

TEST(ContentsTest, CounterThatFreezesSoonAfterTheStartLeavesNoSurplus) {
  check_frozen_counter(1);
}

// Returns the parts in the store behind the parallel stations "a" and "b",
// which never stop. "a" reports nothing in `frozen_hour`.
int count_parts_behind_parallel_counters(std::optional<int> frozen_hour) {
  Json split = create_buffer("split", 2);
  split["next"] = {"a", "b"};
  Json first_station = create_station("a", 100 * kSecond);
  first_station["next"] = "store";
  TestPlant twin(
      format_series({split, first_station, create_station("b", 100 * kSecond),
                     create_belt("store", 100, 5 * kMinute),
                     create_station("seal", 50 * kSecond)},
                    create_gates({}, {"a", "b", "seal"})));
  for (int minute = 0; minute < 800; ++minute) {
    const int job_count = minute / 2;
    if (minute % 2 == 1 || minute / 60 != frozen_hour) {
      twin.add_reading(minute * kMinute + 1,
                       minute % 2 == 0 ? "a.counter" : "b.counter", job_count);
    }
    twin.add_reading(minute * kMinute + 1, "seal.counter", minute);
  }
  return twin.run_until(799 * kMinute + 30 * kSecond).count_held("store");
}

TEST(ContentsTest, FrozenCounterOfAParallelStationLeavesNoSurplus) {
  const int expected_count = count_parts_behind_parallel_counters(std::nullopt);
  EXPECT_NEAR(expected_count, 5, 1);
  EXPECT_LE(count_parts_behind_parallel_counters(10), expected_count + 1);
}

TEST(ContentsTest, PlantThatIsFasterThanItsModelGetsNoExtraParts) {
  const PaintLine truth(0, 24 * kMinute);
  for (const std::vector<Json>& sensors : list_gate_sets()) {
    SCOPED_TRACE(Json(sensors).dump());
    const auto twin = truth.create_twin(sensors);
    truth.expect_convergence(*twin, sensors.size() > 2 ? 0.95 : 0.85);
    EXPECT_EQ(twin->get_totals().adopted, 0);
  }
}

TEST(ContentsTest, IdsSetTheContentOfAFullPlantThatDiffersFromItsModel) {
  for (const int minutes : {24, 36}) {
    const PaintLine truth(-2 * kHour, minutes * kMinute);
    for (const std::vector<Json>& sensors : list_gate_sets()) {
      SCOPED_TRACE(fmt::format("minutes={} {}", minutes, Json(sensors).dump()));
      const auto twin = truth.create_twin(sensors);
      // A counter alone does not tell on which side of it six bodies are.
      truth.expect_convergence(*twin, 0.85);
    }
  }
}

TEST(ContentsTest, SkippedMisreadAndFailedReadsKeepOutputAndLocations) {
  const PaintLine truth(0);
  for (const std::vector<Json>& sensors : list_gate_sets()) {
    for (const char* reader : {"in", "seal", "check"}) {
      for (const char* value : {"", "X{}", "NOREAD"}) {
        SCOPED_TRACE(fmt::format("reader={} value={} {}", reader, value,
                                 Json(sensors).dump()));
        const auto twin =
            truth.create_twin(sensors, PaintLine::inject_errors(reader, value));
        truth.expect_convergence(*twin);
      }
    }
  }
}

// The released model ends a job every 50 s, and the line one every 60 s.
TEST(ContentsTest, CountersCorrectTheOutputAfterAnOutageOfARunningLine) {
  PaintLine truth(0);
  truth.set_outage(3 * kHour, 5 * kHour);
  for (const auto& sensors :
       {create_gates({"in", "seal", "check"}, {"load", "seal", "check"}),
        create_gates({"in", "check"}, {"load", "seal", "check"}),
        create_gates({"in", "seal", "check"}, {"seal"}),
        create_gates({"in", "check"}, {"load"}),
        create_gates({"in", "check"}, {"check"}),
        create_gates({"in", "check"}, {"seal"}),
        create_gates({"in", "seal", "check"}, {"load"}),
        create_gates({"in", "seal", "check"}, {})}) {
    SCOPED_TRACE(Json(sensors).dump());
    truth.expect_convergence(*truth.create_twin(sensors));
  }
}

TEST(ContentsTest, ForecastAfterAnOutageOwesNoJobs) {
  PaintLine truth(0);
  truth.set_outage(3 * kHour, 5 * kHour);
  const auto twin = truth.create_twin(list_gate_sets().back());
  constexpr Duration kForkTime = 5 * kHour + 3 * kMinute;
  TestPlant fork(twin->run_until(kForkTime), 2);
  EXPECT_EQ(twin->measure_until(kForkTime + 5 * kMinute).plant.job_count, 0);
  EXPECT_GE(fork.measure_until(kForkTime + 5 * kMinute).plant.job_count, 5);
}

// The source supplies a part without a real ID 20 bodies after each error. That
// part must not get the unknown ID that the error causes.
TEST(ContentsTest, UnknownIdDoesNotNameTheLaterPartOfAFailedRead) {
  const PaintLine truth(0);
  for (const char* value : {"", "X{}"}) {
    SCOPED_TRACE(fmt::format("value={}", value));
    const auto twin = truth.create_twin(
        create_gates({"in", "seal", "check"}, {}),
        [&](std::string_view reader, int index) -> std::string {
          if (reader == "in" && index % 50 == 45) return "NOREAD";
          return PaintLine::inject_errors("in", value)(reader, index);
        });
    truth.expect_convergence(*twin);
    EXPECT_EQ(twin->get_totals().withdrawn, 0);
    EXPECT_EQ(twin->get_state("seal")["gates"][0]["written_off_count"], 0);
  }
}

// The failed read admits the next body, which is sighted one cycle later.
TEST(ContentsTest, BodyThatPassedOnTheFailedReadOfASkippedBodyReturns) {
  const PaintLine truth(0);
  truth.expect_convergence(
      *truth.create_twin(create_gates({"in", "seal", "check"}, {}),
                         [](std::string_view reader, int index) -> std::string {
                           if (index % 50 != 25 || reader == "check")
                             return PaintLine::read_exactly(reader, index);
                           return reader == "in" ? "" : "NOREAD";
                         }));
}

TEST(ContentsTest, LevelSetsTheContentBetweenCounters) {
  std::vector<Json> sensors = create_gates({}, {"load", "seal"});
  sensors.push_back(create_sensor("oven", "count"));
  for (const int initial_part_count : {0, 40}) {
    const auto twin =
        PaintLine(-2 * kHour, 35 * kMinute)
            .create_twin(sensors, PaintLine::read_exactly, initial_part_count);
    EXPECT_NEAR(twin->run_until(5 * kMinute).count_held("oven"), 35, 1);
    EXPECT_NEAR(twin->run_until(PaintLine::kEndTime).count_held("oven"), 35, 1);
    EXPECT_NEAR(twin->get_totals().withdrawn,
                std::max(initial_part_count - 35, 0), 1);
    EXPECT_EQ(twin->get_totals().scrapped, 0);
  }
}

TEST(ContentsTest, RepaintedBodyReturnsAndCountsAsOneJob) {
  Json check = create_station("check", 20 * kSecond);
  check.update({{"type", "inspection"}, {"rework", "repair"}, {"next", "out"}});
  Json repair = create_belt("repair", 4, 20 * kMinute);
  repair["next"] = "bank";
  TestPlant twin(
      format_series({create_belt("bank", 4, 10 * kSecond),
                     create_station("booth", 20 * kSecond), check, repair},
                    create_gates({"in", "booth"}, {})));
  for (int index = 1; index <= 40; ++index) {
    const std::string id = PaintLine::read_exactly("in", index);
    twin.add_reading(index * kMinute, "in.body_id", id);
    twin.add_reading(index * kMinute + 10 * kSecond, "booth.body_id", id);
  }
  constexpr Duration kReturnTime = 30 * kMinute + 40 * kSecond;
  twin.add_reading(kReturnTime, "booth.body_id", "VIN10");
  EXPECT_EQ(twin.run_until(kReturnTime).get_part_id("booth"), "VIN10");
  const PartTotals totals = twin.run_until(kHour).get_totals();
  EXPECT_EQ(totals.shipped, 40);
  EXPECT_EQ(totals.withdrawn, 1);
  EXPECT_EQ(totals.present, 0);
}

// No sensor tells which bodies fail, so the model samples other ones.
TEST(ContentsTest, WronglySampledReworkLosesNoJob) {
  Json check = create_station("check", 20 * kSecond);
  check.update({{"type", "inspection"},
                {"rework", "repair"},
                {"rework_rate", 0.1},
                {"next", "out"}});
  Json repair = create_belt("repair", 40, 10 * kMinute);
  repair["next"] = "bank";
  TestPlant twin(
      format_series({create_belt("bank", 20, 10 * kSecond), check, repair},
                    create_gates({"in", "check"}, {})));
  for (int index = 1; index <= 1000; ++index) {
    const std::string id = PaintLine::read_exactly("in", index);
    const Duration time = index * kMinute + 10 * kSecond;
    twin.add_reading(index * kMinute, "in.body_id", id);
    twin.add_reading(time, "check.body_id", id);
    if (index % 10 == 5)
      twin.add_reading(time + 630 * kSecond, "check.body_id", id);
  }
  EXPECT_NEAR(twin.run_until(18 * kHour).get_totals().shipped, 1000, 10);
}

// The last station takes 50 s instead of 66 s, so the store is empty.
TEST(ContentsTest, LevelBehindTheLastGatePushesItsSurplusOn) {
  TestPlant twin(format_series(
      {create_station("weld", kMinute), create_buffer("store", 40),
       create_station("mark", 66 * kSecond)},
      {create_sensor("weld", "counter"), create_sensor("store", "count")}));
  add_counter_samples(twin, "weld.counter", {kMinute, kMinute}, kShift);
  twin.add_reading(1, "store.count", 0);
  EXPECT_LE(twin.run_until(kShift).count_held("store"), 5);
  EXPECT_NEAR(twin.get_totals().shipped, 480, 7);
}

}  // namespace
}  // namespace twinwarp::plant
