#include "api/query/trend.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/reading_json.h"

namespace twinwarp {
namespace {

constexpr std::int64_t kMaxTrendPointCount = 10'000;
// With the spare capacity of the string.
constexpr std::size_t kTextBytesPerPoint = 320;

std::int64_t count_points(Interval interval, Duration step) {
  const Duration length = interval.to - interval.from;
  return length == 0 ? 0 : (length - 1) / step + 1;
}

}  // namespace

absl::StatusOr<std::size_t> Trend::estimate_bytes(Interval interval,
                                                  Duration step) {
  const std::int64_t point_count = count_points(interval, step);
  if (point_count > kMaxTrendPointCount) {
    return absl::InvalidArgumentError(fmt::format(
        "step={} divides the interval into {} steps; at most {} are allowed",
        format_duration(step), point_count, kMaxTrendPointCount));
  }
  return point_count * (sizeof(Point) + kTextBytesPerPoint);
}

Trend::Trend(Interval interval, Duration step)
    : interval_(interval), step_(step), points_(count_points(interval, step)) {}

void Trend::set_last_readings(Time time, std::span<const Reading> readings) {
  for (const Reading& reading : readings) {
    if (reading.value.get_type() != Value::Type::kBadQuality) {
      last_good_time_ = reading.get_original_time();
      continue;
    }
    if (reading.is_outdated_by(last_good_time_)) continue;
    add_reading({.time = time, .value = Value::from_bad_quality()});
  }
}

void Trend::add_reading(const Reading& reading) {
  if (reading.value.get_type() == Value::Type::kBadQuality) {
    if (is_unobserved_ || reading.is_outdated_by(last_good_time_)) return;
    if (unobserved_.empty() || reading.time - unobserved_.back().to >= step_)
      unobserved_.push_back({.from = reading.time});
    unobserved_.back().to = interval_.to;
    is_unobserved_ = true;
    return;
  }
  if (std::exchange(is_unobserved_, false))
    unobserved_.back().to = reading.time;
  last_good_time_ = reading.get_original_time();
  Point& point = points_.at((reading.time - 1 - interval_.from) / step_);
  ++point.count;
  point.last = reading.value;
  if (reading.value.get_type() == Value::Type::kString) return;
  const double number = reading.value.get_number();
  ++point.number_count;
  point.min = std::min(point.min, number);
  point.max = std::max(point.max, number);
  point.sum += number;
}

std::string Trend::format_json() const {
  std::string body = R"({"consistency":"committed","points":[)";
  Time time = interval_.from;
  for (const Point& point : points_) {
    time += step_;
    body += fmt::format(R"({}{{"time":"{}","count":{})",
                        &point == points_.data() ? "" : ",", format_time(time),
                        point.count);
    const auto mean = static_cast<double>(
        point.sum / std::max<std::uint64_t>(point.number_count, 1));
    for (const auto& [name, number] :
         {std::pair("min", point.min), {"max", point.max}, {"mean", mean}}) {
      body += fmt::format(R"(,"{}":)", name);
      append_value_json(body, point.number_count > 0
                                  ? Value::from_number(number)
                                  : Value::from_bad_quality());
    }
    body += R"(,"last":)";
    append_value_json(body, point.last);
    body += '}';
  }
  body += R"(],"unobserved":[)";
  for (const Interval& gap : unobserved_) {
    body += fmt::format(R"({}{{"from":"{}","to":"{}"}})",
                        &gap == unobserved_.data() ? "" : ",",
                        format_time(gap.from), format_time(gap.to));
  }
  return body + "]}\n";
}

}  // namespace twinwarp
