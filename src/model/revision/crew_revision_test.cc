#include <gtest/gtest.h>

#include "model/revision/edited_plant.h"

namespace twinwarp::plant {
namespace {

class CrewRevisionTest : public testing::Test {
 protected:
  // "press" and "weld" have members, and "grind" waits.
  CrewRevisionTest() {
    plant_.apply_changes(
        R"([{"type":"station","set":{"remaining_repair_time":"30m","mtbf":"none"}}])");
    plant_.run_for(10 * kMinute);
  }

  // Applies the file, and returns the minutes until each station runs again.
  std::vector<int> measure_repair_minutes() {
    plant_.apply_file();
    std::vector<int> minutes(3);
    for (int minute = 0; minute < 90; ++minute) {
      for (int index = 0; const char* const name : {"press", "weld", "grind"})
        minutes[index++] += plant_.get_state(name)["status"] == "down";
      plant_.run_for(kMinute);
    }
    return minutes;
  }

  EditedPlant plant_{unwrap_result(
      read_file(TWINWARP_EXAMPLES_DIRECTORY "/repair-crews.json"))};
};

TEST_F(CrewRevisionTest, FurtherMemberBeginsTheWaitingRepair) {
  plant_.get_entry("mechanics")["count"] = 3;
  EXPECT_EQ(measure_repair_minutes(), (std::vector{20, 20, 31}));
}

TEST_F(CrewRevisionTest, RepairMovesToANewCrewWithItsProgress) {
  plant_.file["objects"].push_back(
      {{"name", "others"}, {"type", "crew"}, {"count", 1}});
  plant_.get_entry("press")["repair_crew"] = "others";
  EXPECT_EQ(measure_repair_minutes(), (std::vector{20, 20, 31}));
  EXPECT_EQ(plant_.get_state("others")["in_use_count"], 0);
}

TEST_F(CrewRevisionTest, RepairsContinueWithoutARemovedCrew) {
  plant_.erase_entry("mechanics");
  for (const char* const name : {"press", "weld", "grind"})
    plant_.get_entry(name).erase("repair_crew");
  EXPECT_EQ(measure_repair_minutes(), (std::vector{20, 20, 30}));
}

}  // namespace
}  // namespace twinwarp::plant
