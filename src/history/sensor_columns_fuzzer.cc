#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <set>

#include "absl/strings/str_split.h"
#include "base/check.h"
#include "base/compression.h"
#include "history/sensor_columns.h"
#include "kernel/snapshot.h"

namespace twinwarp {
namespace {

struct FuzzedReading {
  Time time;
  std::uint64_t value_bits;
  SensorIndex sensor;
  std::uint8_t time_shift;
  std::uint8_t sensor_shift;
  std::uint8_t value_kind;
  std::uint8_t sequence_byte;
};

Value create_fuzzed_value(std::uint64_t bits, unsigned kind) {
  switch (kind % 7) {
    case 0:
      return Value::from_number(std::bit_cast<double>(bits));
    case 1:
      return Value::from_number(
          std::bit_cast<float>(static_cast<std::uint32_t>(bits)));
    case 2:
      return Value::from_number(
          static_cast<double>(static_cast<std::int64_t>(bits)));
    case 3:
      return Value::from_number(static_cast<std::int32_t>(bits) / 1000.0);
    case 4:
      return Value::from_boolean(bits % 2 == 0);
    case 5:
      return Value::from_string(std::to_string(bits));
    default:
      return Value::from_bad_quality();
  }
}

// Any readings are restored bit for bit, all at once or by sensor.
void check_round_trip(std::string_view input) {
  std::set<Reading, ReadingOrder> unique_readings;
  for (FuzzedReading fields{}; input.size() >= sizeof(fields);
       input.remove_prefix(sizeof(fields))) {
    std::memcpy(&fields, input.data(), sizeof(fields));
    // No interval (from, to] contains kMinTime.
    unique_readings.insert(
        {std::max(fields.time >> fields.time_shift % 64, kMinTime + 1),
         fields.sensor >> fields.sensor_shift % 32, fields.sequence_byte / 200U,
         create_fuzzed_value(fields.value_bits, fields.value_kind)});
  }
  std::vector readings(unique_readings.begin(), unique_readings.end());
  const pb::SensorColumns columns = pack_sensor_columns(readings);
  TWINWARP_CHECK(unpack_sensor_columns(columns, {}).value() == readings);
  if (readings.empty()) return;
  const Time time = readings[readings.size() / 2].time;
  std::uint64_t digest = 0;
  for (const Reading& reading : readings)
    digest += reading.time <= time ? hash_reading(reading) : 0;
  TWINWARP_CHECK(hash_sensor_columns(columns, time).value() == digest);
  const SensorIndex sensor = readings.back().sensor;
  std::erase_if(readings, [&](const auto& x) { return x.sensor != sensor; });
  TWINWARP_CHECK(unpack_sensor_columns(columns, {sensor}).value() == readings);
}

// Streams with valid checksums give an error, or one reading at most per token.
void check_arbitrary_streams(std::string_view input) {
  std::vector<std::string> parts = absl::StrSplit(std::string(input), '|');
  pb::SensorColumns columns;
  const std::array streams = {
      columns.mutable_time_deltas(), columns.mutable_headers(),
      columns.mutable_time_indexes(), columns.mutable_values()};
  parts.resize(2 * streams.size());
  columns.set_time_unit(1);
  for (std::size_t index = 0; index < streams.size(); ++index) {
    streams[index]->set_tokens(compress_bytes(parts[2 * index]));
    streams[index]->set_bits(parts[2 * index + 1]);
  }
  const auto readings = unpack_sensor_columns(columns, {});
  TWINWARP_CHECK(!readings.ok() || readings->size() <= parts[6].size());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  check_round_trip({data, size});
  check_arbitrary_streams({data, size});
  return 0;
}

}  // namespace twinwarp
