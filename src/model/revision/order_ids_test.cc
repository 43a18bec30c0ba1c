// An order builds no body whose ID exists, also in a plant without readers.

#include <gtest/gtest.h>

#include "model/revision/edited_plant.h"
#include "plant/model/invariants.h"
#include "plant/model/orders.h"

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

}  // namespace
}  // namespace twinwarp::plant
