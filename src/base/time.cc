#include "base/time.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <optional>

#include "absl/time/time.h"
#include "base/time_text.h"

namespace twinwarp {

namespace {

// The date and whole second of "2027-01-08T13:00:00.123456789Z".
constexpr std::size_t kSecondPrefixSize = 20;

// Consecutive times of an export or a request mostly share their second, whose
// conversion takes ten times as long as that of the fraction.
struct FormattedSecond {
  Time time = 0;
  std::string text = "1970-01-01T00:00:00.000000000Z";
};
thread_local FormattedSecond last_second;

std::string format_whole_time(Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E9SZ", absl::FromUnixNanos(time),
                          absl::UTCTimeZone());
}

// Writes `count` digits, with leading zeros.
void write_digits(std::uint32_t number, int count, char* output) {
  for (; count > 0; number /= 10)
    output[--count] = static_cast<char>('0' + number % 10);
}

// Returns false for a time near or beyond the ends of the positive range.
bool cache_second(Time time) {
  if (time < 0 || time > kMaxTime - kSecond) return false;
  const Time second = time - time % kSecond;
  if (second == last_second.time) return true;
  if (second / kHour == last_second.time / kHour) {
    constexpr std::size_t kMinuteOffset = 14;
    char* const minute = &last_second.text[kMinuteOffset];
    write_digits(second % kHour / kMinute, 2, minute);
    write_digits(second % kMinute / kSecond, 2, minute + 3);
  } else {
    last_second.text = format_whole_time(second);
  }
  last_second.time = second;
  return true;
}

std::optional<Time> parse_in_cached_second(std::string_view text) {
  if (text.size() != kFormattedTimeSize || text.back() != 'Z' ||
      !last_second.text.starts_with(text.substr(0, kSecondPrefixSize))) {
    return std::nullopt;
  }
  std::uint32_t fraction = 0;
  if (std::from_chars(&text[kSecondPrefixSize], &text.back(), fraction).ptr !=
      &text.back()) {
    return std::nullopt;
  }
  return last_second.time + fraction;
}

// Abseil lacks the unit "d", which may only come first, as in "1d12h".
bool parse_duration_with_days(std::string_view text, absl::Duration& parsed) {
  const std::size_t unit = text.find_first_not_of("+-.0123456789");
  if (unit == std::string_view::npos || text[unit] != 'd')
    return absl::ParseDuration(std::string(text), &parsed);
  std::string with_hours(text);
  with_hours[unit] = 'h';
  absl::Duration hours;
  if (!absl::ParseDuration(with_hours.substr(0, unit + 1), &hours) ||
      !absl::ParseDuration(with_hours, &parsed)) {
    return false;
  }
  // `parsed` already has one hour of each day.
  parsed += 23 * hours;
  return true;
}

}  // namespace

std::string format_time(Time time) {
  std::string text(kFormattedTimeSize, '0');
  write_time(time, text.data());
  return text;
}

char* write_time(Time time, char* output) {
  if (cache_second(time)) {
    std::copy_n(last_second.text.data(), kFormattedTimeSize, output);
    // Three short dependency chains are faster than one.
    char* const fraction = output + kSecondPrefixSize;
    write_digits(time % kSecond / kMillisecond, 3, fraction);
    write_digits(time % kMillisecond / kMicrosecond, 3, fraction + 3);
    write_digits(time % kMicrosecond, 3, fraction + 6);
  } else {
    format_whole_time(time).copy(output, kFormattedTimeSize);
  }
  return output + kFormattedTimeSize;
}

absl::StatusOr<Time> parse_time(std::string_view text) {
  Time nanoseconds = 0;
  const char* const end = text.data() + text.size();
  const auto integer = std::from_chars(text.data(), end, nanoseconds);
  if (integer.ec == std::errc() && integer.ptr == end) return nanoseconds;
  if (const std::optional<Time> time = parse_in_cached_second(text))
    return *time;

  // RFC 3339 allows a space in place of the "T".
  constexpr std::size_t kDateSize = 10;
  std::string normalized(text);
  if (text.find(' ') == kDateSize) normalized[kDateSize] = 'T';
  absl::Time parsed;
  if (!absl::ParseTime(absl::RFC3339_full, normalized, &parsed, nullptr) ||
      parsed <= absl::FromUnixNanos(kMinTime) ||
      parsed >= absl::FromUnixNanos(kMaxTime)) {
    return absl::InvalidArgumentError(fmt::format(
        "\"{}\" is not an RFC 3339 time with an offset, or integer "
        "nanoseconds since the Unix epoch, in the years 1678 to 2261",
        text));
  }
  const Time time = absl::ToUnixNanos(parsed);
  if (text.size() == kFormattedTimeSize) cache_second(time);
  return time;
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::Nanoseconds(duration));
}

absl::StatusOr<Duration> parse_duration(std::string_view text) {
  constexpr absl::Duration kLimit = absl::Hours(24 * 365 * 100);
  absl::Duration parsed;
  if (!parse_duration_with_days(text, parsed)) {
    return absl::InvalidArgumentError(fmt::format(
        "\"{}\" is not a duration such as 250ms, 1.5s, 30m, 8h or 7d", text));
  }
  if (parsed < absl::ZeroDuration()) {
    return absl::InvalidArgumentError(
        fmt::format("duration \"{}\" is negative", text));
  }
  if (parsed > kLimit) {
    return absl::InvalidArgumentError(
        fmt::format("duration \"{}\" exceeds 100 years", text));
  }
  return absl::ToInt64Nanoseconds(parsed);
}

}  // namespace twinwarp
