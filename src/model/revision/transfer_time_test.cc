// Tests of changes of a transfer's travel_time.

#include <gtest/gtest.h>

#include "model/revision/edited_plant.h"
#include "model/version3/reader.h"
#include "plant/testing/invariants.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

// A slot of the transfer takes twice its travel time to be used again, so the
// line ships 60 parts per hour.
EditedPlant start_slot_limited_line() {
  return EditedPlant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1s","next":["store"]},
         {"name":"store","type":"buffer","capacity":2,"next":["bridge"]},
         {"name":"bridge","type":"transfer","capacity":4,"travel_time":"2m","next":["belt"]},
         {"name":"belt","type":"conveyor","capacity":9,"travel_time":"1s","next":["out"]},
         {"name":"out","type":"sink"})"));
}

void expect_travel_minutes(EditedPlant& line, int minutes) {
  line.run_for(kHour);
  check_parts(*line.plant, line.snapshot);
  check_credits(*line.plant, line.snapshot);
  EXPECT_EQ(line.run_for(2 * kHour), 240 / minutes);
  EXPECT_EQ(line.get_state("bridge")["parameters"]["travel_time"],
            format_duration(minutes * kMinute));
}

TEST(TransferTimeTest, ChangeOfAnObjectOrAnAreaSetsTheTravelTime) {
  EditedPlant line = start_slot_limited_line();
  expect_travel_minutes(line, 2);
  line.apply_changes(R"([{"area":"plant","set":{"travel_time":"*2"}}])");
  expect_travel_minutes(line, 4);
  line.apply_changes(R"([{"object":"bridge","set":{"travel_time":"-3m"}}])");
  expect_travel_minutes(line, 1);
  line.apply_changes(R"([{"area":"plant","set":{"travel_time":
                          {"distribution":"exponential","mean":"3m"}}}])");
  EXPECT_EQ(line.get_state("bridge")["parameters"]["travel_time"], "3m");
}

TEST(TransferTimeTest, ChangeStaysUnlessAnEditChangesTheTravelTime) {
  EditedPlant line = start_slot_limited_line();
  line.apply_changes(R"([{"object":"bridge","set":{"travel_time":"4m"}}])");
  line.get_entry("belt")["capacity"] = 8;
  line.apply_file();
  expect_travel_minutes(line, 4);

  line.get_entry("store")["next"] = {"lift"};
  line.file["objects"].push_back(
      R"({"name":"lift","type":"buffer","capacity":2,"next":["bridge"]})"_json);
  line.apply_file();
  expect_travel_minutes(line, 4);

  line.get_entry("bridge")["travel_time"] = "1m";
  line.apply_file();
  expect_travel_minutes(line, 1);
}

TEST(TransferTimeTest, StateOfModelVersion3HasNoTravelTime) {
  const EditedPlant line = start_slot_limited_line();
  const ObjectIndex bridge = line.plant->find_object("bridge").value();
  EXPECT_FALSE(version3::create_reader(line.plant)
                   ->describe_state(bridge, line.snapshot.objects[bridge].bytes)
                   .contains("/parameters/travel_time"_json_pointer));
}

TEST(TransferTimeTest, SlowerTransferIsNotEstimatedAsACycleTime) {
  const Json bridge = {{"name", "bridge"},
                       {"type", "transfer"},
                       {"area", "body"},
                       {"capacity", 1},
                       {"travel_time", "10s"}};
  TestPlant live(format_series({create_station("weld", 50 * kSecond), bridge,
                                create_station("mark", 25 * kSecond)},
                               {create_sensor("mark", "counter")}));
  live.add_changes(R"({"object":"bridge","set":{"travel_time":"30s"}})");
  add_counter_samples(live, "mark.counter", {kMinute, kMinute}, kShift);

  TestPlant forecast(live.run_until(kShift), 2);
  forecast.add_changes(R"({"object":"bridge","set":{"travel_time":"10s"}})");

  EXPECT_NEAR(forecast.measure_until(2 * kShift).plant.job_count, 576, 3);
}

}  // namespace
}  // namespace twinwarp::plant
