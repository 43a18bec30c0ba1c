#include "history/sensor_columns.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <random>
#include <set>

namespace twinwarp {
namespace {

Value draw_column_value(std::mt19937_64& random, std::uint64_t kind) {
  using Limits = std::numeric_limits<double>;
  constexpr std::array kEdgeValues = {0.0,
                                      -0.0,
                                      1e14,
                                      -1e14 + 1,
                                      0.1 + 0.2,
                                      1e39,
                                      1e-46,
                                      Limits::max(),
                                      Limits::denorm_min(),
                                      Limits::infinity()};
  const auto integer = static_cast<double>(random() % 2000) - 1000;
  switch (kind) {
    case 0:
      return Value::from_number(integer);
    case 1:
      return Value::from_number(integer / 100);
    case 2:
      return Value::from_number(static_cast<float>(integer / 7));
    case 3:
      return Value::from_number(std::bit_cast<double>(random()));
    case 4:
      return Value::from_number(kEdgeValues[random() % kEdgeValues.size()]);
    case 5:
      return Value::from_boolean(random() % 2 == 0);
    case 6:
      return Value::from_string(std::to_string(random()));
    case 7:
      return Value::from_bad_quality();
    default:
      return Value::from_number(integer).with_original_time(5);
  }
}

std::vector<Reading> draw_column_readings(std::mt19937_64& random) {
  constexpr std::array<SensorIndex, 9> kSensors = {
      0, 1, 2, 3, 4, 5, 6, 0x7fff'fffe, 0xffff'fff0};
  const int time_shift = static_cast<int>(random() % 64);
  const Duration unit = time_shift > 20 && random() % 2 == 0 ? 1000 : 1;
  std::set<Reading, ReadingOrder> readings;
  for (auto count = random() % 300; count > 0; --count) {
    const std::size_t index = random() % kSensors.size();
    readings.insert(
        {(static_cast<Time>(random()) >> time_shift) * unit, kSensors[index],
         random() % 20 == 0 ? 7U : 0U,
         draw_column_value(random, random() % 50 == 0 ? random() % 9 : index)});
  }
  return {readings.begin(), readings.end()};
}

TEST(SensorColumnsTest, KeepsEveryBitOfAllReadingsAndOfOneSensor) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 1000; ++iteration) {
    std::vector<Reading> readings = draw_column_readings(random);
    const pb::SensorColumns columns = pack_sensor_columns(readings);
    ASSERT_EQ(unpack_sensor_columns(columns, {}).value(), readings);

    const SensorIndex sensor = iteration % 8;
    std::erase_if(readings, [&](const auto& x) { return x.sensor != sensor; });
    ASSERT_EQ(unpack_sensor_columns(columns, {sensor}).value(), readings);
  }
}

TEST(SensorColumnsTest, ScansOfSlowDecimalValuesTakeUnderOneByteEach) {
  std::mt19937_64 random(1);
  std::vector<Reading> readings;
  for (Time scan = 0; scan < 30; ++scan) {
    const Time time =
        scan * kSecond + static_cast<Time>(random() % kMillisecond);
    for (SensorIndex sensor = 0; sensor < 60; ++sensor) {
      const auto tenths = static_cast<double>(1500 + sensor + random() % 3);
      readings.push_back({time, sensor, 0, Value::from_number(tenths / 10)});
    }
  }
  EXPECT_LT(pack_sensor_columns(readings).ByteSizeLong(), readings.size());
}

TEST(SensorColumnsTest, StreamsOfOtherReadingsGiveAnErrorOrBoundedOutput) {
  std::mt19937_64 random(1);
  int error_count = 0;
  for (int iteration = 0; iteration < 1000; ++iteration) {
    pb::SensorColumns columns =
        pack_sensor_columns(draw_column_readings(random));
    const pb::SensorColumns other =
        pack_sensor_columns(draw_column_readings(random));
    const std::array streams = {
        columns.mutable_time_deltas(), columns.mutable_headers(),
        columns.mutable_time_indexes(), columns.mutable_values()};
    const std::array replacements = {other.time_deltas(), other.headers(),
                                     other.time_indexes(), other.values()};
    *streams[random() % 4] = replacements[random() % 4];
    streams[random() % 4]->mutable_bits()->resize(random() % 40);

    const auto readings = unpack_sensor_columns(columns, {});

    error_count += absl::IsDataLoss(readings.status()) ? 1 : 0;
    EXPECT_LT(readings.value_or(std::vector<Reading>()).size(), 600);
  }
  EXPECT_GT(error_count, 500);
}

TEST(SensorColumnsTest, AFewFineTimesDoNotEnlargeTheOthers) {
  std::vector<Reading> readings;
  for (Time index = 0; index < 1000; ++index) {
    readings.push_back({index * index * kMillisecond + (index == 500 ? 1 : 0),
                        0, 0, Value::from_number(1)});
  }

  const pb::SensorColumns columns = pack_sensor_columns(readings);

  EXPECT_EQ(columns.time_unit(), kMillisecond);
  EXPECT_EQ(unpack_sensor_columns(columns, {}).value(), readings);
}

}  // namespace
}  // namespace twinwarp
