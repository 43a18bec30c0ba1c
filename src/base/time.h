#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace twinwarp {

// Nanoseconds since the Unix epoch.
using Time = std::int64_t;
// Nanoseconds.
using Duration = std::int64_t;

inline constexpr Time kMinTime = std::numeric_limits<Time>::min();
inline constexpr Time kMaxTime = std::numeric_limits<Time>::max();

inline constexpr Duration kMicrosecond = 1000;
inline constexpr Duration kMillisecond = 1000 * kMicrosecond;
inline constexpr Duration kSecond = 1000 * kMillisecond;
inline constexpr Duration kMinute = 60 * kSecond;
inline constexpr Duration kHour = 60 * kMinute;

// Returns RFC 3339 UTC with nine fractional digits.
std::string format_time(Time time);

// Parses RFC 3339 with an offset, or integer nanoseconds since the Unix epoch.
absl::StatusOr<Time> parse_time(std::string_view text);

// Returns text such as "250ms" or "1h30m" that parse_duration accepts.
std::string format_duration(Duration duration);

// Parses a non-negative duration such as "250ms", "1.5s" or "8h".
absl::StatusOr<Duration> parse_duration(std::string_view text);

}  // namespace twinwarp
