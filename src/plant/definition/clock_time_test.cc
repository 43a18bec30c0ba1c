#include "plant/definition/clock_time.h"

#include <gtest/gtest.h>

#include "plant/file/plant_file.h"

namespace twinwarp::plant {
namespace {

class ClockTimeTest : public testing::Test {
 protected:
  std::string resolve_time(const char* text, const char* min_time) const {
    return format_clock_time(
        calendar_,
        parse_clock_time(calendar_, text, *parse_time(min_time)).value());
  }

  std::string resolve_shift(const char* name, const char* time) const {
    const auto shift = find_shift(calendar_, name, *parse_time(time));
    if (!shift.ok()) return "none";
    return format_clock_time(calendar_, shift->begin) + " " +
           format_duration(shift->end - shift->begin);
  }

  // Clocks go forward on 2027-03-28, and back on 2027-10-31.
  const Calendar calendar_ = get_main_calendar(*parse_plant(R"({"format": 1,
      "calendars": [{"name": "c", "time_zone": "Europe/Berlin",
        "holidays": ["2027-01-12"],
        "shifts": [{"name": "early", "start": "06:00", "end": "14:00"},
                   {"name": "night", "start": "22:00", "end": "06:00"}]}],
      "objects": [{"name": "in", "type": "source", "interval": "1m",
                   "next": ["out"]}, {"name": "out", "type": "sink"}]})")
                                                    .value());
};

TEST_F(ClockTimeTest, TimeOfDayIsItsNextOccurrence) {
  EXPECT_EQ(resolve_time("06:00", "2027-01-11T05:00:00Z"),
            "2027-01-11T06:00:00+01:00");
  EXPECT_EQ(resolve_time("6:00", "2027-01-11T05:00:01Z"),
            "2027-01-12T06:00:00+01:00");
  EXPECT_EQ(resolve_time("24:00", "2027-01-11T05:00:00Z"),
            "2027-01-12T00:00:00+01:00");
}

TEST_F(ClockTimeTest, SkippedOrRepeatedTimeIsTheFirstInstantThatReachesIt) {
  EXPECT_EQ(resolve_time("02:30", "2027-03-27T20:00:00Z"),
            "2027-03-28T03:00:00+02:00");
  EXPECT_EQ(resolve_time("02:30", "2027-10-30T20:00:00Z"),
            "2027-10-31T02:30:00+02:00");
}

TEST_F(ClockTimeTest, ShiftsFollowHolidaysAndOffsetChanges) {
  EXPECT_EQ(resolve_shift("early", "2027-01-11T12:00:00Z"),
            "2027-01-11T06:00:00+01:00 8h");
  EXPECT_EQ(resolve_shift("early", "2027-01-11T13:00:00Z"),
            "2027-01-13T06:00:00+01:00 8h");
  EXPECT_EQ(resolve_shift("current", "2027-01-11T13:00:00Z"), "none");
  EXPECT_EQ(resolve_shift("next", "2027-03-27T08:00:00Z"),
            "2027-03-27T22:00:00+01:00 7h");
  EXPECT_EQ(resolve_shift("current", "2027-10-31T04:30:00Z"),
            "2027-10-30T22:00:00+02:00 9h");
}

}  // namespace
}  // namespace twinwarp::plant
