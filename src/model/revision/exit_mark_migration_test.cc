// Edits that change the nesting of repair loops while bodies are in repair.

#include <gtest/gtest.h>

#include "model/revision/edited_plant.h"

namespace twinwarp::plant {
namespace {

TEST(ExitMarkMigrationTest, AreasCountABodyOnceAfterAnEditOfTheOuterLoop) {
  for (const char* const repair_type : {"conveyor", "transfer"}) {
    for (const int edit_count : {1, 2}) {
      EditedPlant line(format_plant_file(fmt::format(
          R"({{"name":"in","type":"source","interval":"100h","next":"store","area":"body"}},
             {{"name":"store","type":"buffer","capacity":40,"initial_parts":40,
               "next":"inner","area":"body"}},
             {{"name":"inner","type":"inspection","cycle_time":"1s","rework_rate":0.5,
               "rework":"repair","next":"outer","area":"paint"}},
             {{"name":"repair","type":"{}","capacity":40,"travel_time":"10m",
               "next":"store","area":"paint"}},
             {{"name":"outer","type":"inspection","cycle_time":"1s","next":"out","area":"finish"}},
             {{"name":"out","type":"sink","area":"finish"}})",
          repair_type)));
      line.run_for(2 * kMinute);
      ASSERT_GT(line.get_totals().present, 5);
      line.get_entry("outer")["rework"] = "store";
      line.apply_file();
      if (edit_count == 2) {
        line.get_entry("outer").erase("rework");
        line.apply_file();
      }
      line.run_for(10 * kHour);
      ASSERT_EQ(line.get_totals().shipped, 40);
      const KpiTotals totals = count_kpis(*line.plant, line.snapshot);
      for (const auto& [area, counters] : totals.areas)
        EXPECT_EQ(counters.job_count, 40) << repair_type << " " << edit_count;
    }
  }
}

}  // namespace
}  // namespace twinwarp::plant
