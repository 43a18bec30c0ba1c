// Values from before an edit that must not outlast it.

#include <gtest/gtest.h>

#include "model/revision/edited_plant.h"
#include "plant/orders/due_orders.h"

namespace twinwarp::plant {
namespace {

TEST(OutdatedValuesTest, FormerCycleTimeOfANeighborPreventsNoEstimate) {
  EditedPlant line(format_plant_file(
      R"({"name":"in","type":"source","next":"cut"},
         {"name":"cut","type":"station","cycle_time":"200s","next":"queue"},
         {"name":"queue","type":"buffer","capacity":10,"next":"weld"},
         {"name":"weld","type":"station","cycle_time":"60s","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"count","object":"weld","kind":"counter"})"));
  line.apply_changes(R"([{"object":"cut","remove":true}])");
  line.apply_changes(R"([{"object":"cut","remove":false}])");
  line.get_entry("cut")["cycle_time"] = "20s";
  line.apply_file();
  for (int count = 0; count < 300; ++count) {
    line.run_for(49 * kSecond);
    line.apply_reading("count", Value::from_number(count));
  }
  EXPECT_EQ(line.get_state("weld")["estimates"]["cycle_time"]["estimated"],
            "50s");
}

TEST(OutdatedValuesTest, FileThatStartedTheClusterRestoresNoOffsets) {
  auto file = nlohmann::json::parse(unwrap_result(pin_plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1m","next":"out"},
         {"name":"out","type":"sink"})",
      "", R"("calendars":[{"name":"days","time_zone":"Europe/Berlin",
              "shifts":[{"start":"06:00","end":"14:00"}]}],)"))));
  file["calendars"][0]["time_zone"] = "Asia/Tokyo";
  EditedPlant line(file.dump());
  EXPECT_EQ(line.apply_file().difference.count, 0);
  EXPECT_EQ(line.plant->calendars[0].utc_offsets.back().offset, 9 * kHour);
}

TEST(OutdatedValuesTest, OwnFileKeepsTheBreaksOfAnEarlierRelease) {
  const std::string stored = format_plant_file(
      R"({"name":"in","type":"source","interval":"1m","next":"out"},
         {"name":"out","type":"sink"})",
      "", R"("calendars":[{"name":"nights","time_zone":"UTC",
              "utc_offsets":[[0,0]],
              "shifts":[{"days":["mon"],"start":"22:00","end":"06:00"}],
              "breaks":[{"days":["mon"],"start":"02:00","end":"03:00"}]}],)");
  EditedPlant line(stored);
  line.source.definition = compress_bytes(stored);
  line.plant = unwrap_result(load_definition(line.source));
  const Time expected = line.plant->calendars[0].breaks.at(0).begin;
  line.file["calendars"][0].erase("utc_offsets");
  line.get_entry("in")["interval"] = "2m";
  line.apply_file();
  EXPECT_EQ(line.plant->calendars[0].breaks.at(0).begin, expected);
  line.file["calendars"][0]["breaks"][0]["end"] = "03:30";
  line.apply_file();
  EXPECT_EQ(line.plant->calendars[0].breaks.at(0).begin, expected + kDay);
}

TEST(OutdatedValuesTest, RobotThatIsAddedDuringAStopCountsNoRepair) {
  const auto estimate_repair_time = [](bool is_added_during_stop) {
    EditedPlant line(format_plant_file(
        R"({"name":"in","type":"source","next":"weld"},
           {"name":"weld","type":"station","cycle_time":"1m","next":"out"},
           {"name":"out","type":"sink"})"));
    line.file["objects"].push_back(
        R"({"name":"arm","type":"robot","station":"weld"})"_json);
    line.file["sensors"].push_back(
        R"({"name":"fault","object":"arm","kind":"fault"})"_json);
    if (!is_added_during_stop) line.apply_file();
    line.apply_changes(R"([{"object":"weld","stop_for":"8h"}])");
    line.apply_file();
    line.apply_reading("fault", Value::from_number(0));
    for (int count = 0; count < 10; ++count) {
      line.run_for(kHour);
      line.apply_reading("fault", Value::from_number(1));
      line.run_for(count == 0 ? 7 * kHour : 5 * kMinute - kSecond);
      line.apply_reading("fault", Value::from_number(0));
    }
    return line.get_state("arm")["estimates"]["mttr"]["estimated"]
        .get<std::string>();
  };
  EXPECT_EQ(estimate_repair_time(false), "5m");
  EXPECT_EQ(estimate_repair_time(true), "5m");
}

TEST(OutdatedValuesTest, RemovedSourceHasNoDueOrders) {
  EditedPlant line(format_plant_file(
      R"({"name":"in","type":"source","interval":"1h","next":"out"},
         {"name":"out","type":"sink"})"));
  line.apply_changes(
      R"([{"orders":[{"id":"V1","sequence":1,"due":"2099-01-01"}]}])");
  const auto count_due_orders = [&] {
    const Snapshot end =
        simulate_plant({line.plant, 1, Mode::kForecast}, line.snapshot,
                       create_fork_readings(*line.plant, line.snapshot, true),
                       line.snapshot.time + kMinute)
            .snapshot;
    return resolve_due_orders(
               collect_due_evidence(*line.plant, end, line.snapshot.time))
        .size();
  };
  EXPECT_EQ(count_due_orders(), 1);
  line.get_entry("in")["name"] = "new-in";
  line.apply_file();
  EXPECT_EQ(count_due_orders(), 0);
}

}  // namespace
}  // namespace twinwarp::plant
