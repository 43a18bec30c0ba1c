#include "api/orders/started_order.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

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

// Known issue: A watch misses an order that started before an upgrade.
TEST(StartedOrderTest, OrderOfModelVersion3HasAProvisionalId) {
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
  const bool has_range =
      find_provisional_id_range(orders, orders[0]).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_range), "has_range");
}

}  // namespace
}  // namespace twinwarp
