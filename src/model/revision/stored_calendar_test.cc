#include <gtest/gtest.h>

#include "model/revision/edited_plant.h"

namespace twinwarp::plant {
namespace {

TEST(StoredCalendarTest, EditKeepsTheMeaningOfAnUnchangedCalendar) {
  const std::string text = format_plant_file(
      R"({"name":"in","type":"source","interval":"1m","next":"out"},
         {"name":"out","type":"sink"})",
      "",
      R"("calendars":[{"name":"night","time_zone":"Europe/Berlin",
         "utc_offsets":[[0,3600]],
         "shifts":[{"days":["mon"],"start":"22:00","end":"06:00"}],
         "breaks":[{"days":["mon"],"start":"02:00","end":"03:00"}]}],)");
  EditedPlant edited(text);
  edited.source.definition = compress_bytes(text);
  edited.plant = unwrap_result(load_definition(edited.source));
  EXPECT_EQ(edited.apply_file().difference.count, 0);
  edited.get_entry("in")["interval"] = "2m";
  EXPECT_EQ(edited.apply_file().difference.count, 1);
  EXPECT_EQ(edited.plant->calendars[0].utc_offsets.size(), 1);
  EXPECT_EQ(edited.plant->calendars[0].breaks[0].begin, 2 * kHour);
}

}  // namespace
}  // namespace twinwarp::plant
