#include "api/orders/started_order.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "api/scenario/scenario_result_json.h"
#include "base/compression.h"
#include "kernel/sequential_engine.h"
#include "model/resumption_event.h"
#include "model/version3/migration.h"
#include "plant/file/plant_file.h"

namespace twinwarp {
namespace {

TEST(StartedOrderTest, LaterPartAppliesOnlyWhileReadersAreAtEarlierOrders) {
  constexpr ObjectIndex kSource = 3;
  std::vector<SourceOrder> orders;
  for (const std::uint64_t serial_number : {10, 11, 12})
    orders.push_back(
        {kSource, {.serial_number = serial_number, .has_serial_number = true}});
  std::vector ids = {plant::PartId::generate_id(kSource, 14),
                     plant::PartId::generate_id(kSource, 13),
                     plant::PartId::generate_id(kSource, 9),
                     plant::PartId::generate_id(kSource + 1, 11)};
  const auto find_id = [&] {
    return find_provisional_id(
        find_provisional_id_range(orders, orders[1]).value(), ids);
  };
  EXPECT_EQ(find_id(), std::nullopt);
  orders[0].order.is_sighted = true;
  EXPECT_EQ(find_id(), ids[1]);
  orders[2].order.is_sighted = true;
  EXPECT_EQ(find_id(), std::nullopt);
  ids.push_back(plant::PartId::generate_id(kSource, 11));
  EXPECT_EQ(find_id(), ids.back());
}

TEST(StartedOrderTest, OrderOfModelVersion3IsUnknownWithAReason) {
  const auto definition = plant::parse_plant(R"({"format":1,"objects":[
         {"name":"in","type":"source","interval":"1m","next":"belt"},
         {"name":"belt","type":"conveyor","capacity":5,"travel_time":"1h","next":"out"},
         {"name":"out","type":"sink"}],
       "sensors":[{"name":"reader","object":"out","kind":"body_id"}]})")
                              .value();
  const plant::PlantModel model(definition, 1, plant::Mode::kLive);
  SequentialEngine engine(model, create_initial_snapshot(model, 0));
  engine.run_until(kMinute);
  Snapshot snapshot = engine.take_snapshot();
  edit_states(definition, snapshot, [](plant::Step& step) {
    if (!step.has_type(plant::ObjectType::kSource)) return;
    step.set_tracking_flag(plant::kHasOrders, true);
    step.upsert_record<plant::OrderBlockRecord>().orders[0] = {
        .id = plant::PartId::parse_text("V0").value(),
        .end_time = step.get_time(),
        .status = plant::OrderStatus::kStarted};
  });
  version3::migrate_snapshot(definition, snapshot);

  const auto orders = list_body_orders(PlantVersion(definition), snapshot);
  ASSERT_EQ(orders.size(), 1);
  EXPECT_FALSE(find_provisional_id_range(orders, orders[0]).has_value());

  pb::ScenarioRecord record;
  pb::ScenarioRequest& request = *record.mutable_request();
  request.set_horizon(kMinute);
  request.set_sample_interval(kMinute);
  request.set_changes(R"([{"watch": "V0"}])");
  (*request.mutable_watched_parts())["V0"].set_is_untraceable(true);
  pb::ScenarioResult result;
  result.add_scenario_runs();
  record.set_result(compress_bytes(result.SerializeAsString()));
  auto departure =
      describe_result(*definition, record, std::nullopt)["departures"][0];
  EXPECT_EQ(departure["status"], "unknown");
  EXPECT_TRUE(departure["probability"].is_null());
  EXPECT_THAT(departure.value("reason", ""),
              testing::HasSubstr("order has started"));
}

}  // namespace
}  // namespace twinwarp
