#include "loadgen/synthetic_sensors.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "loadgen/gateway_queue.h"
#include "model/revision/edited_plant.h"
#include "plant/file/plant_file.h"
#include "plant/generator/generator.h"

namespace twinwarp {
namespace {

TEST(SyntheticSensorsTest,
     DefaultsHaveTheSkewAndTransitionsOfTheReferenceLoad) {
  const auto definition =
      plant::parse_plant(
          plant::generate_plant({.object_count = 3000, .lp_count = 20}).value())
          .value();
  SyntheticSensors sensors(
      {definition, std::vector(definition->sensors.size(), true)}, {}, 0);
  sensors.stop_at(5 * kSecond);
  std::vector<Reading> readings;
  while (!sensors.is_exhausted()) sensors.generate_readings(kHour, readings);

  std::sort(readings.begin(), readings.end(), ReadingOrder());
  std::vector<int> counts(definition->sensors.size());
  std::vector<bool> was_in_range(counts.size(), true);
  int transition_count = 0;
  for (const Reading& reading : readings) {
    ++counts[reading.sensor];
    const plant::SensorDefinition& sensor = definition->sensors[reading.sensor];
    if (sensor.kind != plant::SensorKind::kAnalog) continue;
    const double value = reading.value.get_number();
    const bool is_in_range = value >= sensor.min.value_or(value) &&
                             value <= sensor.max.value_or(value);
    transition_count += is_in_range != was_in_range[reading.sensor] ? 1 : 0;
    was_in_range[reading.sensor] = is_in_range;
  }
  std::sort(counts.rbegin(), counts.rend());
  EXPECT_NEAR(readings.size(), 150000, 150);
  EXPECT_NEAR(std::accumulate(counts.begin(), counts.begin() + 50, 0), 37500,
              150);
  EXPECT_GE(transition_count, 1500);
  EXPECT_THAT(was_in_range, testing::Each(true));
}

TEST(SyntheticSensorsTest, PlcValuesRepeatAndHaveDistinctScanTimes) {
  const auto definition =
      plant::parse_plant(
          plant::generate_plant({.object_count = 3000, .lp_count = 20}).value())
          .value();
  SyntheticSensors sensors(
      {definition, std::vector(definition->sensors.size(), true)},
      {.transition_share = 0, .has_plc_values = true}, 0);
  std::vector<Reading> readings;
  while (sensors.generate_readings(kSecond, readings) < kSecond) {
  }

  std::erase_if(readings, [&](const Reading& reading) {
    return definition->sensors[reading.sensor].kind !=
           plant::SensorKind::kAnalog;
  });
  std::set<double> values;
  for (const Reading& reading : readings) {
    const double value = reading.value.get_number();
    ASSERT_EQ(reading.time % kMillisecond, 0);
    ASSERT_GE(value, definition->sensors[reading.sensor].min.value_or(value));
    ASSERT_LE(value, definition->sensors[reading.sensor].max.value_or(value));
    values.insert(value);
  }
  EXPECT_GT(readings.size(), 29'000);
  EXPECT_LT(values.size(), 500);
  EXPECT_EQ((std::set<Reading, ReadingOrder>(readings.begin(), readings.end())
                 .size()),
            readings.size());
}

TEST(SyntheticSensorsTest, ASwitchDelaysNoEarlierWatermark) {
  constexpr Time kSwitchTime = 2 * kSecond;
  plant::EditedPlant edited(
      plant::generate_plant({.object_count = 300, .lp_count = 2}).value());
  const auto describe_revision = [&] {
    return SyntheticSensors::Revision{
        edited.plant, std::vector(edited.plant->sensors.size(), true)};
  };
  SyntheticSensors sensors(describe_revision(), {}, 0);
  edited.file["sensors"].erase(edited.file["sensors"].size() - 1);
  edited.apply_file();
  bool is_loading = true;
  sensors.add_switch(
      {kSwitchTime, [&] { return is_loading; }, describe_revision});

  std::vector<Reading> readings;
  Time time = 0;
  for (Time now = 0; now < kSwitchTime + kSecond; now += 10 * kMillisecond) {
    const Time previous_time = time;
    readings.clear();
    time = sensors.generate_readings(now, readings);
    ASSERT_EQ(time, std::min(now, kSwitchTime));
    for (const Reading& reading : readings) {
      ASSERT_GT(reading.time, previous_time);
      ASSERT_LE(reading.time, kSwitchTime);
    }
  }
  is_loading = false;
  while (sensors.generate_readings(2 * kSwitchTime, readings) <= kSwitchTime) {
  }
  EXPECT_EQ(sensors.get_definition().revision, 1);
  EXPECT_FALSE(readings.empty());
}

TEST(DelayDistributionTest, HasTheQuantilesOfTheReferenceLoad) {
  std::mt19937_64 random(1);
  std::vector<Duration> delays(400000);
  for (Duration& delay : delays) delay = DelayDistribution().draw_delay(random);
  std::sort(delays.begin(), delays.end());

  EXPECT_NEAR(delays[200000], 10 * kMillisecond, 100 * kMicrosecond);
  EXPECT_NEAR(delays[399600], 80 * kMillisecond, 15 * kMillisecond);
  EXPECT_NEAR(delays.back(), 950 * kMillisecond, 50 * kMillisecond);
}

}  // namespace
}  // namespace twinwarp
