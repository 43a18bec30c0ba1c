// An order builds no body whose ID exists, also in a plant without readers.

#include <gtest/gtest.h>

#include "model/revision/edited_plant.h"
#include "model/version3/migration.h"
#include "plant/orders/orders.h"
#include "plant/testing/invariants.h"

namespace twinwarp::plant {
namespace {

EditedPlant start_belt_line(std::string_view sensors = "") {
  return EditedPlant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1s","next":["belt"]},
         {"name":"belt","type":"conveyor","capacity":20000,"travel_time":"3h",
          "next":["out"]},
         {"name":"out","type":"sink"})",
      sensors));
}

// The IDs are V`first` to V`last`.
void submit_order_range(EditedPlant& line, int first, int last) {
  nlohmann::json changes;
  for (int number = first; number <= last; ++number) {
    changes[0]["orders"].push_back(
        {{"id", fmt::format("V{}", number)}, {"sequence", number}});
  }
  line.apply_changes(changes.dump().c_str());
  line.run_for((last - first + 5) * kSecond);
}

TEST(OrderIdsTest, BodyOfARemovedReaderIsNotBuiltAgain) {
  EditedPlant line =
      start_belt_line(R"({"name":"in.id","object":"in","kind":"body_id"})");
  line.apply_reading("in.id", Value::from_string("V1"));
  line.erase_entry("in.id", "sensors");
  line.apply_file();
  submit_order_range(line, 1, 2);
  check_parts(*line.plant, line.snapshot);
  EXPECT_TRUE(find_part(*line.plant, line.snapshot, "V2"));
}

TEST(OrderIdsTest, BodyOfAnEvictedOrderIsNotBuiltAgain) {
  constexpr int kOrderCount = kMaxEndedOrderCount + 100;
  EditedPlant line = start_belt_line();
  submit_order_range(line, 1, kOrderCount);
  submit_order_range(line, kOrderCount + 1, kOrderCount + 1);
  submit_order_range(line, 1, 200);
  check_parts(*line.plant, line.snapshot);
}

TEST(OrderIdsTest, BodiesOfARemovedSourceSkipNoOrders) {
  EditedPlant line = start_belt_line();
  submit_order_range(line, 11, 20);
  line.get_entry("in")["name"] = "supply";
  line.apply_file();
  submit_order_range(line, 1, 20);
  check_parts(*line.plant, line.snapshot);
  EXPECT_TRUE(find_part(*line.plant, line.snapshot, "V10"));
}

TEST(OrderIdsTest, BodyInATransferAtAnUpgradeIsNotBuiltAgain) {
  EditedPlant line(format_plant_file(
      R"({"name":"in","type":"source","interval":"1s","next":["link"]},
         {"name":"link","type":"transfer","capacity":20000,"travel_time":"3h",
          "next":["out"]},
         {"name":"out","type":"sink"})"));
  // Like model version 3, this mode reports neither IDs nor parts in transit.
  line.snapshot =
      simulate_plant(
          PlantModel(line.plant, 1, Mode::kForecast), line.snapshot,
          unwrap_result(convert_changes(
              *line.plant, R"([{"orders":[{"id":"V1","sequence":1}]}])"_json,
              line.snapshot.time)),
          line.snapshot.time + kMinute)
          .snapshot;
  ASSERT_TRUE(find_part(*line.plant, line.snapshot, "V1"));
  version3::migrate_snapshot(line.plant, line.snapshot);
  EXPECT_EQ(line.get_state("link")["status"], "working");
  EXPECT_EQ(line.get_state("link")["part_count"], 60);
  EXPECT_EQ(line.get_state("link")["parts"].at(59)["unit_count"], 1);
  submit_order_range(line, 2, kMaxEndedOrderCount + 100);
  submit_order_range(line, 6000, 6000);
  submit_order_range(line, 1, 1);
  check_parts(*line.plant, line.snapshot);
  EXPECT_GT(line.run_for(2 * kHour), 0);
}

}  // namespace
}  // namespace twinwarp::plant
