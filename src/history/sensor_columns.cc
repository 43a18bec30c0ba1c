#include "history/sensor_columns.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

#include "history/codec.h"
#include "history/residual_stream.h"

namespace twinwarp {
namespace {

// How the values of one sensor map to integers. A form below kFloat32Form is a
// number of decimal digits.
enum ValueForm : std::uint8_t {
  kFloat32Form = 5,
  kFloat64Form,
  kBooleanForm,
  kValueFormCount
};
constexpr std::array<double, kFloat32Form> kDecimalScales = {1, 10, 100, 1000,
                                                             10'000};

// The result is lossy unless convert_to_value returns the number.
std::uint64_t convert_to_integer(double number, unsigned form) {
  if (form < kFloat32Form) {
    return std::abs(number) < 1e14 ? std::llrint(number * kDecimalScales[form])
                                   : 0;
  }
  if (form == kFloat32Form) {
    return std::abs(number) <= std::numeric_limits<float>::max()
               ? std::bit_cast<std::uint32_t>(static_cast<float>(number))
               : 0;
  }
  if (form == kBooleanForm) return number != 0 ? 1 : 0;
  return std::bit_cast<std::uint64_t>(number);
}

Value convert_to_value(std::uint64_t integer, unsigned form) {
  if (form < kFloat32Form) {
    return Value::from_number(
        static_cast<double>(static_cast<std::int64_t>(integer)) /
        kDecimalScales[form]);
  }
  if (form == kBooleanForm) return Value::from_boolean(integer != 0);
  return Value::from_number(
      form == kFloat32Form
          ? std::bit_cast<float>(static_cast<std::uint32_t>(integer))
          : std::bit_cast<double>(integer));
}

// A reading that is no resend, with sequence 0 and a number or boolean.
struct Sample {
  SensorIndex sensor = 0;
  bool is_boolean = false;
  // Among the distinct times.
  std::uint32_t time_index = 0;
  double number = 0;
};

std::uint64_t get_series_key(const Sample& sample) {
  return std::uint64_t{sample.sensor} << 1 | (sample.is_boolean ? 1 : 0);
}

// A stable radix sort. The sensors of an LP differ in few digits.
void sort_by_series(std::vector<Sample>& samples) {
  constexpr int kDigitWidth = 8;
  constexpr std::size_t kDigitCount = 1 << kDigitWidth;
  std::uint64_t varying_bits = 0;
  for (const Sample& sample : samples)
    varying_bits |= get_series_key(sample) ^ get_series_key(samples.front());
  std::vector<Sample> sorted(samples.size());
  for (int shift = 0; varying_bits >> shift != 0; shift += kDigitWidth) {
    const auto get_digit = [shift](const Sample& sample) {
      return (get_series_key(sample) >> shift) % kDigitCount;
    };
    std::array<std::uint32_t, kDigitCount + 1> offsets{};
    for (const Sample& sample : samples) ++offsets[get_digit(sample) + 1];
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    for (const Sample& sample : samples)
      sorted[offsets[get_digit(sample)]++] = sample;
    samples.swap(sorted);
  }
}

unsigned select_value_form(std::span<const Sample> series) {
  if (series.front().is_boolean) return kBooleanForm;
  unsigned form = 0;
  const auto is_exact = [&form](const Sample& sample) {
    const Value value =
        convert_to_value(convert_to_integer(sample.number, form), form);
    return std::bit_cast<std::uint64_t>(value.get_number()) ==
           std::bit_cast<std::uint64_t>(sample.number);
  };
  while (form < kFloat64Form && !std::ranges::all_of(series, is_exact)) ++form;
  return form;
}

// The streams of pb::SensorColumns other than the times.
struct SeriesWriter {
  // Requires: `series` has one sensor and type, in time order.
  void append_series(std::span<const Sample> series) {
    const unsigned form = select_value_form(series);
    const SensorIndex sensor = series.front().sensor;
    headers.append_residual(sensor - std::exchange(previous_sensor, sensor));
    headers.append_residual(form);
    headers.append_residual(series.size() -
                            std::exchange(previous_count, series.size()));
    // The mean step predicts each time.
    const std::uint64_t step =
        (series.back().time_index - series.front().time_index) /
        std::max<std::size_t>(series.size() - 1, 1);
    headers.append_residual(step - std::exchange(previous_step, step));
    std::uint64_t predicted_index = 0;
    std::uint64_t previous_integer = 0;
    for (const Sample& sample : series) {
      time_indexes.append_residual(sample.time_index - predicted_index);
      predicted_index = sample.time_index + step;
      const std::uint64_t integer = convert_to_integer(sample.number, form);
      values.append_residual(integer -
                             std::exchange(previous_integer, integer));
    }
  }

  ResidualWriter headers;
  ResidualWriter time_indexes;
  ResidualWriter values;
  std::uint64_t previous_sensor = 0;
  std::uint64_t previous_count = 0;
  std::uint64_t previous_step = 0;
};

void pack_times(std::span<const Time> times, pb::SensorColumns& columns) {
  const auto get_delta = [&](std::size_t index) {
    return static_cast<std::uint64_t>(times[index]) - times[index - 1];
  };
  std::uint64_t unit = 0;
  for (std::size_t index = 1; index < times.size() && unit != 1; ++index)
    unit = std::gcd(unit, get_delta(index));
  ResidualWriter deltas;
  for (std::size_t index = 1; index < times.size(); ++index)
    deltas.append_residual(get_delta(index) / unit);
  columns.set_first_time(times.empty() ? 0 : times.front());
  columns.set_time_unit(unit);
  *columns.mutable_time_deltas() = deltas.finish_stream();
}

absl::StatusOr<std::vector<Time>> unpack_times(
    const pb::SensorColumns& columns) {
  ResidualReader deltas;
  TWINWARP_RETURN_IF_ERROR(deltas.open_stream(columns.time_deltas()));
  std::vector<Time> times(deltas.get_remaining_count() + 1,
                          columns.first_time());
  for (std::size_t index = 1; index < times.size(); ++index) {
    times[index] = static_cast<Time>(
        times[index - 1] + deltas.read_residual() * columns.time_unit());
  }
  return times;
}

struct PackedSample {
  Reading convert_to_reading(std::span<const Time> times) const {
    return {times[time_index], sensor, 0, convert_to_value(integer, form)};
  }

  SensorIndex sensor = 0;
  std::uint32_t time_index = 0;
  std::uint64_t integer = 0;
  unsigned form = 0;
};

// Visits them in the order of their sensors.
absl::Status visit_samples(const pb::SensorColumns& columns,
                           std::span<const Time> times,
                           const ColumnSelection& selection,
                           auto visit_sample) {
  const std::optional<SensorIndex> selected_sensor = selection.sensor;
  constexpr std::size_t kHeaderSize = 4;
  ResidualReader headers;
  ResidualReader time_indexes;
  ResidualReader values;
  TWINWARP_RETURN_IF_ERROR(headers.open_stream(columns.headers()));
  TWINWARP_RETURN_IF_ERROR(time_indexes.open_stream(columns.time_indexes()));
  TWINWARP_RETURN_IF_ERROR(values.open_stream(columns.values()));
  SensorIndex sensor = 0;
  std::uint64_t count = 0;
  std::uint64_t step = 0;
  while (headers.get_remaining_count() >= kHeaderSize) {
    sensor += headers.read_residual();
    if (sensor > selected_sensor.value_or(sensor)) break;
    const std::uint64_t form = headers.read_residual();
    count += headers.read_residual();
    step += headers.read_residual();
    if (form >= kValueFormCount || count > values.get_remaining_count() ||
        count > time_indexes.get_remaining_count()) {
      return absl::DataLossError("sensor columns have an invalid header");
    }
    const bool is_selected = sensor == selected_sensor.value_or(sensor);
    std::uint64_t time_index = 0;
    std::uint64_t integer = 0;
    std::uint64_t remaining_count = count;
    for (; is_selected && remaining_count > 0; time_index += step) {
      --remaining_count;
      time_index += time_indexes.read_residual();
      integer += values.read_residual();
      if (time_index >= times.size())
        return absl::DataLossError("sensor columns have an invalid time index");
      if (times[time_index] > selection.to) break;
      if (times[time_index] > selection.from) {
        visit_sample(PackedSample{sensor,
                                  static_cast<std::uint32_t>(time_index),
                                  integer, static_cast<unsigned>(form)});
      }
    }
    time_indexes.skip_residuals(remaining_count);
    values.skip_residuals(remaining_count);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Reading>> unpack_other_readings(
    const pb::SensorColumns& columns, const ColumnSelection& selection) {
  if (columns.other_readings().empty()) return std::vector<Reading>();
  TWINWARP_ASSIGN_OR_RETURN(const std::string bytes,
                            decompress_bytes(columns.other_readings()));
  pb::Readings others;
  if (!others.ParseFromString(bytes))
    return absl::DataLossError("sensor columns have invalid other readings");
  std::vector<Reading> readings = unpack_readings(others);
  std::erase_if(readings, [&](const Reading& reading) {
    return !selection.contains_reading(reading);
  });
  return readings;
}

}  // namespace

pb::SensorColumns pack_sensor_columns(std::span<const Reading> readings) {
  std::vector<Time> times;
  std::vector<Sample> samples;
  times.reserve(readings.size());
  samples.reserve(readings.size());
  pb::Readings others;
  // A few times with nanoseconds would lower the unit of all others.
  const auto has_fine_time = [](const Reading& reading) {
    return reading.time % kMillisecond != 0;
  };
  const bool omits_fine_times =
      16 * std::ranges::count_if(readings, has_fine_time) <
      std::ssize(readings);
  for (const Reading& reading : readings) {
    const Value::Type type = reading.value.get_type();
    if (reading.sequence != 0 || reading.value.is_resent() ||
        (omits_fine_times && has_fine_time(reading)) ||
        (type != Value::Type::kNumber && type != Value::Type::kBoolean)) {
      append_reading(reading, others);
      continue;
    }
    if (times.empty() || times.back() != reading.time)
      times.push_back(reading.time);
    samples.push_back({reading.sensor, type == Value::Type::kBoolean,
                       static_cast<std::uint32_t>(times.size() - 1),
                       reading.value.get_number()});
  }
  sort_by_series(samples);
  SeriesWriter writer;
  for (auto begin = samples.begin(); begin != samples.end();) {
    const auto end =
        std::find_if(begin, samples.end(),
                     [key = get_series_key(*begin)](const Sample& sample) {
                       return get_series_key(sample) != key;
                     });
    writer.append_series({std::exchange(begin, end), end});
  }
  pb::SensorColumns columns;
  pack_times(times, columns);
  *columns.mutable_headers() = writer.headers.finish_stream();
  *columns.mutable_time_indexes() = writer.time_indexes.finish_stream();
  *columns.mutable_values() = writer.values.finish_stream();
  if (others.headers_size() > 0)
    columns.set_other_readings(compress_bytes(others.SerializeAsString()));
  return columns;
}

absl::StatusOr<std::vector<Reading>> unpack_sensor_columns(
    const pb::SensorColumns& columns, const ColumnSelection& selection) {
  TWINWARP_ASSIGN_OR_RETURN(const std::vector<Time> times,
                            unpack_times(columns));
  std::vector<PackedSample> samples;
  samples.reserve(times.size());
  // A counting sort by time, which keeps the order of the sensors.
  std::vector<std::uint32_t> offsets(times.size() + 1);
  TWINWARP_RETURN_IF_ERROR(
      visit_samples(columns, times, selection, [&](const PackedSample& sample) {
        samples.push_back(sample);
        ++offsets[sample.time_index + 1];
      }));
  TWINWARP_ASSIGN_OR_RETURN(const std::vector<Reading> others,
                            unpack_other_readings(columns, selection));
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<Reading> readings(samples.size() + others.size());
  for (const PackedSample& sample : samples) {
    // An assignment would wait for the partial stores to a temporary.
    new (&readings[offsets[sample.time_index]++])
        Reading(sample.convert_to_reading(times));
  }
  const auto middle = readings.begin() + std::ssize(samples);
  std::ranges::copy(others, middle);
  std::inplace_merge(readings.begin(), middle, readings.end(), ReadingOrder());
  return readings;
}

absl::StatusOr<std::uint64_t> hash_sensor_columns(
    const pb::SensorColumns& columns, Time time) {
  TWINWARP_ASSIGN_OR_RETURN(const std::vector<Time> times,
                            unpack_times(columns));
  TWINWARP_ASSIGN_OR_RETURN(const std::vector<Reading> others,
                            unpack_other_readings(columns, {.to = time}));
  std::uint64_t digest = 0;
  for (const Reading& reading : others) digest += hash_reading(reading);
  TWINWARP_RETURN_IF_ERROR(visit_samples(
      columns, times, {.to = time}, [&](const PackedSample& sample) {
        digest += hash_reading(sample.convert_to_reading(times));
      }));
  return digest;
}

}  // namespace twinwarp
