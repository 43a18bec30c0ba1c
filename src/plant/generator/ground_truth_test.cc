#include "plant/generator/ground_truth.h"

#include <gtest/gtest.h>

#include "plant/generator/generator.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

// Means over the samples of a run.
struct Agreement {
  // The share of the true plant's parts that the twin has in the same object.
  double location_share = 0;
  // The share of the stations with the same status.
  double status_share = 0;
  // The absolute difference in the jobs shipped by each sink.
  double shipment_error = 0;
};

void add_sample(const PlantDefinition& plant, const Snapshot& truth,
                const Snapshot& twin, double weight, Agreement& agreement) {
  absl::flat_hash_map<std::string, ObjectIndex> locations;
  for (const PartLocation& part : list_parts(plant, twin)) {
    locations[part.id] = part.object;
  }
  const std::vector<PartLocation> parts = list_parts(plant, truth);
  for (const PartLocation& part : parts) {
    const auto match = locations.find(part.id);
    if (match == locations.end() || match->second != part.object) continue;
    agreement.location_share += weight / parts.size();
  }
  double station_count = 0;
  double equal_count = 0;
  double sink_count = 0;
  double error = 0;
  for (ObjectIndex object = 0; object < plant.objects.size(); ++object) {
    if (is_station(plant.objects[object].type)) {
      ++station_count;
      equal_count += get_status_name(truth.objects[object].bytes) ==
                     get_status_name(twin.objects[object].bytes);
    } else if (plant.objects[object].type == ObjectType::kSink) {
      ++sink_count;
      error += std::abs(count_object_kpis(plant, truth, object).job_count -
                        count_object_kpis(plant, twin, object).job_count);
    }
  }
  agreement.status_share += weight * equal_count / station_count;
  agreement.shipment_error += weight * error / sink_count;
}

// The twin and the true plant have different seeds. A twin without readings
// samples every failure.
Agreement measure_agreement(const std::string& text, int run_count,
                            bool has_readings) {
  constexpr int kSampleCount = 16;
  Agreement agreement;
  for (int run = 0; run < run_count; ++run) {
    TestPlant twin(text, has_readings ? Mode::kLive : Mode::kForecast, run);
    GroundTruth truth(unwrap_result(parse_plant(text)), 1000 + run,
                      kTestStartTime);
    // A source reports the value of each counter when it connects.
    for (const SensorDefinition& sensor : twin.get_definition().sensors) {
      if (has_readings && sensor.kind == SensorKind::kCounter) {
        twin.add_reading(1, sensor.name, 0);
      }
    }
    for (int sample = 1; sample <= kSampleCount; ++sample) {
      // The offset keeps the samples out of the breaks.
      const Duration time = sample * 30 * kMinute + 7 * kMinute;
      const std::vector<Reading> readings =
          truth.run_until(kTestStartTime + time);
      if (has_readings) twin.add_readings(readings);
      add_sample(twin.get_definition(), truth.take_snapshot(),
                 twin.run_until(time).take_snapshot(),
                 1.0 / (run_count * kSampleCount), agreement);
    }
  }
  fmt::print(
      "readings={} location_share={:.3f} status_share={:.3f} "
      "shipment_error={:.2f}\n",
      has_readings, agreement.location_share, agreement.status_share,
      agreement.shipment_error);
  return agreement;
}

void expect_closer_with_readings(const std::string& text, int run_count) {
  const Agreement without = measure_agreement(text, run_count, false);
  const Agreement with = measure_agreement(text, run_count, true);
  EXPECT_GT(with.location_share, without.location_share);
  EXPECT_LT(with.shipment_error, without.shipment_error);
}

TEST(TrackingTest, ExamplePlantIsCloserToTheTruthWithReadings) {
  expect_closer_with_readings(read_example("body-and-paint"), 20);
}

TEST(TrackingTest, GeneratedPlantIsCloserToTheTruthWithReadings) {
  expect_closer_with_readings(unwrap_result(generate_plant({2000, 10, 1})), 1);
}

// Bodies change between parallel lines where no reader sees them.
TEST(TrackingTest, CoupledPlantGainsFromEachKindOfSensor) {
  const auto measure_error = [](double reader_share, bool has_line_counters) {
    const std::string text =
        unwrap_result(generate_plant({2000, 10, 1, LineCoupling::kConveyor,
                                      reader_share, has_line_counters}));
    return measure_agreement(text, 1, true).shipment_error;
  };
  const double reference_error = measure_error(0, false);
  EXPECT_LT(measure_error(0.02, false), reference_error + 2);
  EXPECT_LT(measure_error(0, true), 1);
  EXPECT_LT(measure_error(0.02, true), 1);
}

TEST(GroundTruthTest, AllReadersReportTheSameIdOfABody) {
  const auto plant = unwrap_result(parse_plant(format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"60s","next":["out"]},
         {"name":"out","type":"sink"})",
      R"({"name":"first","object":"in","kind":"body_id"},
         {"name":"second","object":"weld","kind":"body_id"})")));
  std::array<std::vector<std::string>, 2> ids;
  for (const Reading& reading : GroundTruth(plant, 1, kTestStartTime)
                                    .run_until(kTestStartTime + 90 * kSecond)) {
    ids[reading.sensor].emplace_back(reading.value.get_string());
  }
  const std::vector<std::string> expected = {"P0-0", "P0-1"};
  EXPECT_EQ(ids[0], expected);
  EXPECT_EQ(ids[1], expected);
}

TEST(TrackingTest, FullyInstrumentedLineEqualsTheTruth) {
  const Agreement agreement =
      measure_agreement(format_plant_file(
                            R"({"name":"in","type":"source","next":["weld"]},
             {"name":"weld","type":"station","cycle_time":"uniform 50s 70s",
              "mtbf":"exponential 1h","mttr":"exponential 5m","next":["queue"]},
             {"name":"queue","type":"buffer","capacity":2,"next":["seal"]},
             {"name":"seal","type":"station","cycle_time":"uniform 50s 70s","next":["out"]},
             {"name":"out","type":"sink"})",
                            R"({"name":"fault","object":"weld","kind":"fault"},
             {"name":"cycle","object":"weld","kind":"cycle_complete"},
             {"name":"counter","object":"seal","kind":"counter","max":99})"),
                        10, true);
  EXPECT_NEAR(agreement.location_share, 1, 1e-9);
  EXPECT_NEAR(agreement.status_share, 1, 1e-9);
  EXPECT_EQ(agreement.shipment_error, 0);
}

}  // namespace
}  // namespace twinwarp::plant
