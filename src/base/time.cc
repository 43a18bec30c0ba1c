#include "base/time.h"

#include <fmt/format.h>

#include <charconv>

#include "absl/time/time.h"

namespace twinwarp {

std::string format_time(Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E9SZ", absl::FromUnixNanos(time),
                          absl::UTCTimeZone());
}

absl::StatusOr<Time> parse_time(std::string_view text) {
  Time nanoseconds = 0;
  const char* const end = text.data() + text.size();
  const auto integer = std::from_chars(text.data(), end, nanoseconds);
  if (integer.ec == std::errc() && integer.ptr == end) return nanoseconds;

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
  return absl::ToUnixNanos(parsed);
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::Nanoseconds(duration));
}

absl::StatusOr<Duration> parse_duration(std::string_view text) {
  constexpr absl::Duration kLimit = absl::Hours(24 * 365 * 100);
  absl::Duration parsed;
  if (!absl::ParseDuration(std::string(text), &parsed)) {
    return absl::InvalidArgumentError(fmt::format(
        "\"{}\" is not a duration such as 250ms, 1.5s, 30m or 8h", text));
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
