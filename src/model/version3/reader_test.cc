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

TEST(Version3ReaderTest, ANegativeOeeStaysAsItWasCommitted) {
  const auto definition =
      unwrap_result(plant::parse_plant(plant::format_plant_file(
          R"({"name":"in","type":"source","interval":"1m","next":"out"},
                                  {"name":"out","type":"sink"})")));
  plant::KpiTotals from = {.time = 0, .plant = {.ideal_milliseconds = 500}};
  plant::KpiTotals to = {.time = kSecond,
                         .plant = {.activity_milliseconds = {1000}}};
  from.areas[0] = from.plant;
  to.areas[0] = to.plant;
  const PlantVersion current(definition);
  const Reader earlier(definition);
  for (const auto& [version, expected] :
       {std::pair<const PlantVersion*, double>(&current, 0),
        {&earlier, -0.5}}) {
    const nlohmann::json report = version->describe_kpis(from, to);
    EXPECT_EQ(report["plant"]["oee"], expected);
    EXPECT_EQ(report["areas"]["plant"]["oee"], expected);
    EXPECT_EQ(
        version->describe_object_kpis(from.plant, to.plant, kSecond)["oee"],
        expected);
  }
}

}  // namespace
}  // namespace twinwarp::version3
