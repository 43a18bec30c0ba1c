#include "plant/orders/due_orders.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "plant/orders/order_table.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

std::string format_due_line(std::string_view sensors) {
  return format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"60s","next":["belt"]},
         {"name":"belt","type":"conveyor","capacity":99,"travel_time":"5m",
          "next":["out"]},
         {"name":"out","type":"sink"})",
      sensors);
}

nlohmann::json create_due_order(int sequence, Time due_time) {
  return {{"id", fmt::format("V{}", sequence)},
          {"sequence", sequence},
          {"due", format_time(due_time)}};
}

// Returns the minute in which each open order of a fork at `fork_time` leaves.
std::map<std::string, int> forecast_departure_minutes(std::string_view sensors,
                                                      Duration fork_time) {
  TestPlant live(format_due_line(sensors));
  nlohmann::json orders;
  for (int sequence = 1; sequence <= 12; ++sequence)
    orders.push_back(create_due_order(sequence, kTestStartTime));
  live.run_until(kSecond).add_changes(
      nlohmann::json{{"orders", orders}}.dump());
  TestPlant forecast(live.run_until(fork_time), 1);
  Snapshot end = forecast.run_until(kHour).take_snapshot();
  std::map<std::string, int> minutes;
  for (const DueOrder& order : resolve_due_orders(
           collect_due_evidence(end, kTestStartTime + fork_time))) {
    minutes[order.id.format_text()] = static_cast<int>(
        (order.departure_time - kTestStartTime + kSecond) / kMinute);
  }
  return minutes;
}

TEST(DueOrdersTest, ReportsStartedAndPlannedOrdersButNotShippedOnes) {
  // The first body has no order, so V1 has left after 7 minutes.
  std::map<std::string, int> expected;
  for (int sequence = 3; sequence <= 12; ++sequence)
    expected[fmt::format("V{}", sequence)] = sequence + 6;
  EXPECT_EQ(forecast_departure_minutes("", 510 * kSecond), expected);
}

TEST(DueOrdersTest, FollowsBodiesThatNoReaderHasIdentified) {
  const auto minutes = forecast_departure_minutes(
      R"({"name":"reader","object":"out","kind":"body_id"})", 210 * kSecond);
  EXPECT_EQ(minutes, forecast_departure_minutes("", 210 * kSecond));
  EXPECT_EQ(minutes.size(), 12);
}

TEST(DueOrdersTest, DueTimesSurviveGrowthAndCancellations) {
  TestPlant live(format_due_line(""));
  std::mt19937 random(1);
  std::map<std::string, Time> expected;
  for (int round = 1; round <= 12; ++round) {
    nlohmann::json orders;
    for (int sequence = 0; sequence < 300 * round; ++sequence) {
      const std::string id = fmt::format("V{}", sequence);
      const Time due_time = kTestStartTime + random() % 999 * kSecond;
      if (random() % 3 == 0) {
        orders.push_back({{"id", id}, {"cancel", true}});
        expected.erase(id);
      } else if (round > 1 && random() % 3 == 0) {
        orders.push_back(create_due_order(sequence, due_time));
        expected[id] = due_time;
      } else {
        orders.push_back({{"id", id}, {"sequence", sequence}});
        expected.emplace(id, 0);
      }
    }
    live.run_until(round * kSecond)
        .add_changes(nlohmann::json{{"orders", orders}}.dump());
  }
  std::map<std::string, Time> actual;
  const std::string bytes = live.run_until(20 * kSecond).get_bytes("in");
  visit_orders_with_due_times(StateView(bytes),
                              [&](const Order& order, Time due_time) {
                                actual[order.id.format_text()] = due_time;
                              });
  EXPECT_EQ(actual, expected);
}

}  // namespace
}  // namespace twinwarp::plant
