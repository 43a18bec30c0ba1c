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

// Returns the minute in which each open order leaves in a fork of `live`, or -1
// if that is after `end_time`.
std::map<std::string, int> list_departure_minutes(const TestPlant& live,
                                                  Duration end_time = kHour) {
  TestPlant forecast(live, 1);
  const Snapshot end = forecast.run_until(end_time).take_snapshot();
  std::map<std::string, int> minutes;
  for (const DueOrder& order : resolve_due_orders(collect_due_evidence(
           live.get_definition(), end, live.take_snapshot().time))) {
    minutes[order.id.format_text()] =
        order.departure_time == DueOrder::kNotDeparted
            ? -1
            : static_cast<int>(
                  (order.departure_time - kTestStartTime + kSecond) / kMinute);
  }
  return minutes;
}

std::map<std::string, int> forecast_departure_minutes(std::string_view sensors,
                                                      Duration fork_time) {
  TestPlant live(format_due_line(sensors));
  nlohmann::json orders;
  for (int sequence = 1; sequence <= 12; ++sequence)
    orders.push_back(create_due_order(sequence, kTestStartTime));
  live.run_until(kSecond).add_changes(
      nlohmann::json{{"orders", orders}}.dump());
  return list_departure_minutes(live.run_until(fork_time));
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

TEST(DueOrdersTest, FollowsABodyThatIsOvertakenAheadOfTheFirstReader) {
  TestPlant live(format_plant_file(
      R"({"name":"in","type":"source","interval":"4m","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"1m","routing":"variant",
          "routes":{"suv":"side"},"next":["main","side"]},
         {"name":"side","type":"station","cycle_time":"2h","next":"finish"},
         {"name":"main","type":"station","cycle_time":"1m","next":"finish"},
         {"name":"finish","type":"station","cycle_time":"1m","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"reader","object":"finish","kind":"body_id"})",
      R"("variants":{"sedan":1,"suv":0},)"));
  nlohmann::json orders;
  for (int sequence = 1; sequence <= 4; ++sequence) {
    orders.push_back(create_due_order(sequence, kTestStartTime));
    orders.back()["variant"] = sequence == 2 ? "suv" : "sedan";
  }
  live.run_until(5 * kMinute)
      .add_changes(nlohmann::json{{"orders", orders}}.dump());
  live.add_reading(10 * kMinute, "reader", std::string("V1"));
  using testing::Contains;
  using testing::Pair;
  // The run ends before V2 leaves, and after the next body has.
  live.run_until(14 * kMinute);
  EXPECT_THAT(list_departure_minutes(live), Contains(Pair("V2", -1)));
  live.add_reading(18 * kMinute, "reader", std::string("V3"));
  live.run_until(20 * kMinute);
  EXPECT_THAT(list_departure_minutes(live), Contains(Pair("V2", -1)));
  EXPECT_THAT(list_departure_minutes(live, 3 * kHour),
              Contains(Pair("V2", 134)));
}

TEST(DueOrdersTest, OmitsShippedOrdersOfALineWhoseReaderHasNotReported) {
  EXPECT_EQ(forecast_departure_minutes(
                R"({"name":"reader","object":"out","kind":"body_id"})",
                510 * kSecond),
            forecast_departure_minutes("", 510 * kSecond));
}

TEST(DueOrdersTest, MovedOrderKeepsItsDueTimeUnlessTheRequestHasOne) {
  const Time due_time = kTestStartTime + kHour;
  for (const auto& [due, expected] :
       {std::pair<nlohmann::json, Time>(nullptr, due_time),
        {format_time(due_time + kHour), due_time + kHour},
        {"none", 0}}) {
    TestPlant live(format_plant_file(
        R"({"name":"a","type":"source","interval":"1h","next":"out"},
           {"name":"b","type":"source","interval":"1h","next":"out"},
           {"name":"out","type":"sink"})"));
    nlohmann::json order = create_due_order(1, due_time);
    order["source"] = "a";
    live.run_until(kSecond).add_changes(
        nlohmann::json{{"orders", {order}}}.dump());
    order.update({{"source", "b"}, {"due", due}});
    live.run_until(2 * kSecond)
        .add_changes(nlohmann::json{{"orders", {order}}}.dump());
    const std::string bytes = live.run_until(kMinute).get_bytes("b");
    std::vector<Time> times;
    visit_orders_with_due_times(StateView(bytes), [&](const Order&, Time time) {
      times.push_back(time);
    });
    EXPECT_THAT(times, testing::ElementsAre(expected)) << due;
  }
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
