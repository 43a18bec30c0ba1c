#include "model/version3/reader.h"

#include <gtest/gtest.h>

#include "model/revision/edited_plant.h"

namespace twinwarp::version3 {
namespace {

TEST(Version3ReaderTest, ARemovedDeviceHasNoCalendar) {
  plant::EditedPlant edited(R"({"format": 1, "calendar": "day",
    "calendars": [{"name": "day", "time_zone": "UTC",
                   "shifts": [{"start": "06:00", "end": "22:00"}]}],
    "objects": [
      {"name": "in", "type": "source", "next": ["weld"]},
      {"name": "weld", "type": "station", "cycle_time": "1m", "next": ["out"]},
      {"name": "gun", "type": "robot", "station": "weld"},
      {"name": "out", "type": "sink"}]})");
  const auto read_calendar = [&] {
    const ObjectIndex gun = edited.plant->find_object("gun").value();
    return create_reader(edited.plant)
        ->describe_state(gun, edited.snapshot.objects[gun].bytes)
        .at("/parameters/calendar"_json_pointer);
  };
  EXPECT_EQ(read_calendar(), "day");
  edited.apply_changes(R"([{"object": "gun", "remove": true}])");
  EXPECT_EQ(read_calendar(), "none");
}

}  // namespace
}  // namespace twinwarp::version3
