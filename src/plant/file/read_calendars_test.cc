#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

// One station works from 22:00 to 06:00, Monday to Friday.
std::string format_night_shift_plant(std::string_view breaks) {
  return format_plant_file(
      R"({"name":"in","type":"source","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"1m","next":"out"},
         {"name":"out","type":"sink"})",
      "",
      fmt::format(
          R"("calendar":"night","calendars":[{{"name":"night","time_zone":"UTC",
          "shifts":[{{"days":["mon","tue","wed","thu","fri"],"start":"22:00","end":"06:00"}}],
          "breaks":[{}]}}],)",
          breaks));
}

TEST(ReadCalendarsTest, JobThatEndsWithTheShiftShipsInIt) {
  TestPlant plant(format_night_shift_plant(""));
  EXPECT_EQ(plant.run_until(kDay).get_totals().shipped, 480);
  EXPECT_EQ(plant.get_status("weld"), "off_shift");
}

TEST(ReadCalendarsTest, BreakAfterMidnightIsInEveryNightShift) {
  for (const char* days : {"", R"("days":["mon","tue","wed","thu","fri"],)",
                           R"("days":["tue","wed","thu","fri","sat"],)"}) {
    TestPlant plant(format_night_shift_plant(
        fmt::format(R"({{{}"start":"02:00","end":"02:30"}})", days)));
    for (int day = 1; day <= 5; ++day)
      EXPECT_EQ(plant.measure_until(day * kDay).plant.job_count, 450) << days;
  }
}

TEST(ReadCalendarsTest, StoredCalendarKeepsTheDaysOfItsBreaks) {
  const std::string text = format_night_shift_plant(
      R"({"days":["tue"],"start":"02:00","end":"02:30"})");
  const auto get_break_day = [](const std::string& file) {
    return unwrap_result(parse_revision(file, nullptr))
               ->calendars[0]
               .breaks[0]
               .begin /
           kDay;
  };
  EXPECT_EQ(get_break_day(text), 1);
  EXPECT_EQ(get_break_day(unwrap_result(pin_plant(text))), 2);
}

TEST(ReadCalendarsTest, BreakInNoShiftOrOfAWholeDayIsAnError) {
  for (const auto& [entry, expected] :
       {std::pair(R"({"start":"12:00","end":"12:30"})", "outside all shifts"),
        std::pair(R"({"days":["fri","sun"],"start":"23:00","end":"23:30"})",
                  "outside all shifts"),
        std::pair(R"({"start":"02:00","end":"02:00"})", "24 h")}) {
    const std::string text = format_night_shift_plant(entry);
    EXPECT_THAT(parse_plant(text).status().ToString(),
                testing::HasSubstr(expected));
    EXPECT_TRUE(parse_revision(text, nullptr).ok()) << entry;
  }
}

}  // namespace
}  // namespace twinwarp::plant
