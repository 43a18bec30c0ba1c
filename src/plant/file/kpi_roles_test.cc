#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

// Returns the first area's job count after 200 bodies. "queue" leads back to
// it.
double count_jobs_before_repair(std::string_view repair_fields,
                                std::string_view audit_fields) {
  TestPlant plant(format_plant_file(fmt::format(R"(
      {{"name":"in","type":"source","interval":"1m","next":["check"]}},
      {{"name":"check","type":"inspection","cycle_time":"1s","next":["audit"],
        "rework":"repair","rework_rate":0.3}},
      {{"name":"repair","type":"station","cycle_time":"1s","area":"repair",{}}},
      {{"name":"audit","type":"inspection","cycle_time":"1s","next":["out"],
        {}"area":"shipping"}},
      {{"name":"queue","type":"buffer","capacity":9,"next":["check"],
        "area":"repair"}},
      {{"name":"out","type":"sink","area":"shipping"}})",
                                                repair_fields, audit_fields)));
  return plant.measure_until(200 * kMinute + 50 * kSecond).areas[0].job_count;
}

TEST(KpiRolesTest, LaterReworkLinkDoesNotMakeARepairATrip) {
  EXPECT_EQ(
      count_jobs_before_repair(R"("next":["audit"])", R"("rework":"queue",)"),
      200);
}

TEST(KpiRolesTest, BodyCountsOnceWhicheverShareReturnsFromRepair) {
  for (const char* shares :
       {R"("audit":99,"queue":1)", R"("audit":1,"queue":99)"}) {
    const std::string fields = fmt::format(
        R"("next":["audit","queue"],"routing":"percentage","shares":{{{}}})",
        shares);
    EXPECT_EQ(count_jobs_before_repair(fields, ""), 200) << shares;
  }
}

}  // namespace
}  // namespace twinwarp::plant
