#include "model/version4/exit_marks.h"

#include <gtest/gtest.h>

#include "model/resumption_event.h"
#include "model/revision/edited_plant.h"
#include "model/revision/exit_mark_migration.h"
#include "model/version4/reader.h"

namespace twinwarp::version4 {
namespace {

TEST(Version4ExitMarksTest, BodyInRepairAtTheUpgradeCountsOnce) {
  for (const char* const repair_type : {"conveyor", "transfer"}) {
    plant::EditedPlant line(plant::format_plant_file(fmt::format(
        R"({{"name":"in","type":"source","interval":"100h","next":"store","area":"body"}},
           {{"name":"store","type":"buffer","capacity":40,"initial_parts":40,
             "next":"check","area":"body"}},
           {{"name":"check","type":"inspection","cycle_time":"1s","rework_rate":0.5,
             "rework":"repair","next":"out","area":"paint"}},
           {{"name":"repair","type":"{}","capacity":40,"travel_time":"10m",
             "next":"store","area":"repair"}},
           {{"name":"out","type":"sink","area":"paint"}})",
        repair_type)));
    // No body has returned, so the states differ only in their marks. Each body
    // has the loop depth 1.
    line.run_for(2 * kMinute);
    ASSERT_GT(line.get_totals().present, 5);
    const auto get_loop_depth_bits = [](ObjectIndex, const plant::Slot&) {
      return plant::Slot{.high_exit_marks = 1}.get_exit_marks();
    };
    edit_states(line.plant, line.snapshot, [&](plant::Step& step) {
      plant::replace_exit_marks(step, get_loop_depth_bits);
    });
    plant::replace_exit_marks(line.snapshot.pending_events,
                              get_loop_depth_bits);
    plant::KpiTotals before =
        create_reader(line.plant)->count_kpis(line.snapshot);
    EXPECT_EQ(before.areas[1].job_count, line.get_totals().shipped);

    migrate_exit_marks(line.plant, line.snapshot);
    plant::KpiTotals from = count_kpis(*line.plant, line.snapshot);
    line.run_for(10 * kHour);
    plant::KpiTotals to = count_kpis(*line.plant, line.snapshot);
    for (const plant::AreaIndex area : {0, 1}) {
      EXPECT_EQ(before.areas[area].job_count + to.areas[area].job_count -
                    from.areas[area].job_count,
                40)
          << repair_type << " area=" << area;
    }
  }
}

TEST(Version4ExitMarksTest, BodyInRepairInALaterAreaCountsOnce) {
  plant::EditedPlant line(plant::format_plant_file(
      R"({"name":"in","type":"source","interval":"100h","next":"store","area":"paint"},
         {"name":"store","type":"buffer","capacity":40,"initial_parts":40,
          "next":"check","area":"paint"},
         {"name":"check","type":"inspection","cycle_time":"1s","rework_rate":0.5,
          "rework":"repair","next":"trim","area":"paint"},
         {"name":"repair","type":"conveyor","capacity":40,"travel_time":"10m",
          "next":"store","area":"final"},
         {"name":"trim","type":"station","cycle_time":"1s","next":"out","area":"final"},
         {"name":"out","type":"sink","area":"final"})"));
  line.run_for(2 * kMinute);
  ASSERT_GT(line.get_totals().present, 5);
  edit_states(line.plant, line.snapshot, [](plant::Step& step) {
    plant::replace_exit_marks(step, [](ObjectIndex, const plant::Slot&) {
      return plant::ExitMarks{};
    });
  });
  const std::int64_t former_count =
      create_reader(line.plant)->count_kpis(line.snapshot).areas[0].job_count;
  ASSERT_EQ(former_count, line.get_totals().shipped);

  migrate_exit_marks(line.plant, line.snapshot);
  const std::int64_t first_count =
      count_kpis(*line.plant, line.snapshot).areas[0].job_count;
  line.run_for(10 * kHour);
  EXPECT_EQ(former_count - first_count +
                count_kpis(*line.plant, line.snapshot).areas[0].job_count,
            40);
}

}  // namespace
}  // namespace twinwarp::version4
