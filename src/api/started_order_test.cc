#include "api/started_order.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace twinwarp
