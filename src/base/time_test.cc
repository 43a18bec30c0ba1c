#include "base/time.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "absl/time/time.h"

namespace twinwarp {
namespace {

using testing::HasSubstr;

TEST(TimeTest, ParsesOffsetsAndIntegers) {
  EXPECT_EQ(*parse_time("1970-01-01T01:00:01.5+01:00"), 1500 * kMillisecond);
  EXPECT_EQ(*parse_time("-7"), -7);
  EXPECT_EQ(format_time(kSecond + 1), "1970-01-01T00:00:01.000000001Z");
}

TEST(TimeTest, ConvertsTimesThatShareTheirSecond) {
  for (const Time start_time : {-2 * kSecond, 1'800'000'000 * kSecond}) {
    for (Duration offset = 0; offset < 5 * kSecond; offset += offset / 3 + 1) {
      const Time time = start_time + offset;
      const std::string expected =
          absl::FormatTime("%Y-%m-%dT%H:%M:%E9SZ", absl::FromUnixNanos(time),
                           absl::UTCTimeZone());
      ASSERT_EQ(parse_time(expected).value(), time);
      ASSERT_EQ(format_time(time), expected);
      ASSERT_FALSE(parse_time(std::string(expected).replace(25, 1, "x")).ok());
    }
  }
}

TEST(TimeTest, FormatsTimesThatShareTheirHour) {
  for (Duration offset = 0; offset < 3 * kHour; offset += 1'234'567'891) {
    const Time time = 1'800'000'000 * kSecond + offset;
    ASSERT_EQ(format_time(time),
              absl::FormatTime("%Y-%m-%dT%H:%M:%E9SZ",
                               absl::FromUnixNanos(time), absl::UTCTimeZone()));
  }
}

TEST(TimeTest, RefusesTimesWithoutOffsetOrOutOfRange) {
  for (const char* text : {"2027-01-07T10:00:00", "2500-01-01T00:00:00Z", "",
                           "99999999999999999999", "infinite-future"}) {
    EXPECT_THAT(parse_time(text).status().ToString(), HasSubstr("RFC 3339"))
        << text;
  }
}

TEST(TimeTest, RefusesInvalidDurations) {
  EXPECT_THAT(parse_duration("-1s").status().ToString(), HasSubstr("negative"));
  EXPECT_THAT(parse_duration("15").status().ToString(), HasSubstr("\"15\""));
  EXPECT_THAT(parse_duration("inf").status().ToString(), HasSubstr("exceeds"));
}

TEST(TimeTest, ParsesDays) {
  EXPECT_EQ(*parse_duration("7d"), 168 * kHour);
  EXPECT_EQ(*parse_duration("0.5d"), 12 * kHour);
  EXPECT_EQ(*parse_duration("1d2h30m"), 26 * kHour + 30 * kMinute);
  for (const char* text : {"d", "1dd", "1d2", "1h1d", "1days", "-1d", "36501d"})
    EXPECT_FALSE(parse_duration(text).ok()) << text;
}

TEST(TimeTest, ParsesWhatItFormats) {
  std::mt19937_64 random(1);
  for (int index = 0; index < 1000; ++index) {
    const auto time = static_cast<Time>(random() >> (4 + index % 60));
    EXPECT_EQ(*parse_time(format_time(time)), time);
    EXPECT_EQ(*parse_duration(format_duration(time)), time);
  }
}

}  // namespace
}  // namespace twinwarp
