#include "plant/orders/evicted_orders.h"

#include <gtest/gtest.h>

#include "plant/orders/orders.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

class EvictedOrdersTest : public testing::Test {
 protected:
  // Submits the orders V`first` to V`end - 1`, whose sequence numbers begin at
  // `first + offset`, and builds them. Returns how many were planned.
  int build_orders(int first, int end, int offset = 0) {
    int planned_count = 0;
    while (first < end) {
      nlohmann::json change;
      for (const int batch_end = std::min(first + batch_size_, end);
           first < batch_end; ++first) {
        change["orders"].push_back(
            {{"id", has_vins_ ? fmt::format("WVW{:07}", first)
                              : fmt::format("V{}", first % modulus_)},
             {"sequence", (first + offset) % modulus_}});
      }
      plant_.add_changes(change.dump());
      plant_.run_until(time_ += kMillisecond);
      const int former_count = planned_count;
      visit_orders(StateView(plant_.get_bytes("in")), [&](const Order& order) {
        planned_count += order.status == OrderStatus::kPlanned;
      });
      plant_.run_until(time_ += (planned_count - former_count) * kSecond);
    }
    return planned_count;
  }

  Order get_order(std::string_view id) const {
    Order match;
    visit_orders(StateView(plant_.get_bytes("in")), [&](const Order& order) {
      if (order.id.format_text() == id) match = order;
    });
    return match;
  }

  TestPlant plant_{format_plant_file(
      R"({"name":"in","type":"source","interval":"1s","next":"out"},
         {"name":"out","type":"sink"})")};
  Duration time_ = 0;
  int batch_size_ = 1000;
  bool has_vins_ = false;
  // At which the sequence number wraps, and the ID unless has_vins_.
  int modulus_ = std::numeric_limits<int>::max();
};

TEST_F(EvictedOrdersTest, RepeatedPlanBuildsOnlyItsNewOrders) {
  ASSERT_EQ(build_orders(0, 10500), 10500);
  EXPECT_EQ(build_orders(0, 10510), 10);
  EXPECT_GT(StateView(plant_.get_bytes("in"))
                .copy_record<OrderHistoryRecord>()
                .suppressed_count,
            4000);
}

TEST_F(EvictedOrdersTest, ReusedIdsAndSequenceNumbersAreNewOrders) {
  ASSERT_EQ(build_orders(0, 7000), 7000);
  EXPECT_EQ(build_orders(0, 100, 7000), 100);
  EXPECT_EQ(build_orders(8000, 8100, -8000), 100);
}

TEST_F(EvictedOrdersTest, OrderRenumberedAfterItsStartIsNotBuiltAgain) {
  ASSERT_EQ(build_orders(0, 10), 10);
  ASSERT_EQ(build_orders(0, 10, 10), 0);
  ASSERT_EQ(build_orders(20, 7020), 7000);
  EXPECT_EQ(build_orders(0, 10, 10), 0);
}

TEST_F(EvictedOrdersTest, LatestFingerprintsStayInBoundedState) {
  constexpr int kOrderCount = kEvictedOrderCount + 3 * kMaxEndedOrderCount;
  ASSERT_EQ(build_orders(0, kOrderCount), kOrderCount);
  EXPECT_EQ(build_orders(2 * kMaxEndedOrderCount, kOrderCount), 0);
  EXPECT_LT(plant_.get_bytes("in").size(), 1500000);
}

TEST_F(EvictedOrdersTest, WrappedJobNumbersAreNewOrdersInEachCycle) {
  modulus_ = 10000;
  EXPECT_EQ(build_orders(0, 32000), 32000);
  EXPECT_EQ(build_orders(29000, 32010), 10);
}

TEST_F(EvictedOrdersTest, RequestAcrossTheWrapIsBuiltInItsOrder) {
  modulus_ = 32768;
  EXPECT_EQ(build_orders(0, 34000), 34000);
  EXPECT_EQ(get_order("V0").end_time, get_order("V32767").end_time + kSecond);
}

TEST_F(EvictedOrdersTest, LargeRequestAcrossTheWrapLosesNoOrder) {
  modulus_ = 10000;
  batch_size_ = 4500;
  EXPECT_EQ(build_orders(0, 22500), 22500);
  EXPECT_EQ(build_orders(18000, 22500), 0);
}

TEST_F(EvictedOrdersTest, RequestThatBeginsAtTheLimitWraps) {
  modulus_ = 10000;
  ASSERT_EQ(build_orders(9990, 9999), 9);
  ASSERT_EQ(build_orders(9999, 10005), 6);
  EXPECT_EQ(get_order("V0").end_time, get_order("V9999").end_time + kSecond);
}

TEST_F(EvictedOrdersTest, IsolatedLimitPutsItsOrderLast) {
  plant_.add_changes(R"({"orders":[{"id":"A","sequence":0},
      {"id":"B","sequence":1},{"id":"Z","sequence":9999}]})");
  plant_.run_until(kMillisecond);
  plant_.add_changes(R"({"orders":[{"id":"C","sequence":2}]})");
  plant_.run_until(kMinute);
  EXPECT_LT(get_order("B").end_time, get_order("C").end_time);
  EXPECT_LT(get_order("C").end_time, get_order("Z").end_time);
}

TEST_F(EvictedOrdersTest, PlanIsNotBuiltAgainAfterAnIsolatedLimit) {
  ASSERT_EQ(build_orders(0, 8000), 8000);
  ASSERT_EQ(build_orders(99999, 100000), 1);
  EXPECT_EQ(build_orders(0, 8000), 0);
}

TEST_F(EvictedOrdersTest, WholePlanThatEndsAtAWrappingValueIsNotBuiltAgain) {
  ASSERT_EQ(build_orders(0, 9990), 9990);
  batch_size_ = 10000;
  EXPECT_EQ(build_orders(0, 10000), 10);
  EXPECT_EQ(build_orders(0, 10000), 0);
  EXPECT_EQ(build_orders(5, 10005), 5);
}

TEST_F(EvictedOrdersTest, PlanThatEndsAtALimitIsResentInSeveralRequests) {
  has_vins_ = true;
  modulus_ = 10000;
  ASSERT_EQ(build_orders(0, 10000), 10000);
  EXPECT_EQ(build_orders(0, 10000), 0);
  EXPECT_EQ(build_orders(0, 23000), 13000);
  EXPECT_EQ(build_orders(0, 23010), 10);
}

TEST_F(EvictedOrdersTest, SequenceKeepsWrappingAfterOneHigherValue) {
  modulus_ = 10000;
  ASSERT_EQ(build_orders(0, 11000), 11000);
  plant_.add_changes(R"({"orders":[{"id":"Z","sequence":999999}]})");
  plant_.run_until(time_ += 2 * kSecond);
  EXPECT_EQ(build_orders(11000, 12000), 1000);
}

TEST_F(EvictedOrdersTest, HigherValueInTheFirstCycleAllowsTheWrap) {
  modulus_ = 10000;
  plant_.add_changes(R"({"orders":[{"id":"Z","sequence":999999}]})");
  plant_.run_until(time_ += 2 * kSecond);
  EXPECT_EQ(build_orders(0, 12000), 12000);
}

TEST_F(EvictedOrdersTest, HigherValueInARequestAcrossTheWrapIsLast) {
  modulus_ = 10000;
  ASSERT_EQ(build_orders(0, 29999), 29999);
  plant_.add_changes(R"({"orders":[{"id":"V9999","sequence":9999},
      {"id":"V0","sequence":0},{"id":"Z","sequence":20000}]})");
  plant_.run_until(time_ + kMinute);
  EXPECT_LT(get_order("V9999").end_time, get_order("V0").end_time);
  EXPECT_LT(get_order("V0").end_time, get_order("Z").end_time);
}

TEST_F(EvictedOrdersTest, RequestsOfHalfACycleLoseNoOrder) {
  modulus_ = 10000;
  batch_size_ = 5000;
  EXPECT_EQ(build_orders(0, 35000), 35000);
  EXPECT_EQ(build_orders(30000, 35000), 0);
}

TEST_F(EvictedOrdersTest, LowPlannedOrdersAreResequencedWithinTheirCycle) {
  plant_.add_changes(R"({"orders":[{"id":"A","sequence":0},
      {"id":"B","sequence":1},{"id":"C","sequence":2},{"id":"D","sequence":3}]})");
  plant_.run_until(kMillisecond)
      .add_changes(
          R"({"orders":[{"id":"Y","sequence":9998},{"id":"Z","sequence":9999}]})");
  plant_.run_until(2 * kMillisecond)
      .add_changes(
          R"({"orders":[{"id":"B","sequence":2},{"id":"C","sequence":1}]})");
  plant_.run_until(kMinute);
  EXPECT_LT(get_order("C").end_time, get_order("B").end_time);
  EXPECT_LT(get_order("B").end_time, get_order("D").end_time);
}

TEST_F(EvictedOrdersTest, ForgottenOrdersAreRejectedUntilTheyAreRenumbered) {
  ASSERT_EQ(build_orders(0, 120000), 120000);
  EXPECT_EQ(build_orders(0, 5000), 0);
  EXPECT_EQ(get_order("V4999").status, OrderStatus::kRejected);
  EXPECT_EQ(build_orders(4999, 5000, 120000), 1);
  EXPECT_EQ(build_orders(5000, 120000), 0);
}

TEST(EvictedOrderAttributesTest, UpdateCorrectsABodyInThePlant) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"store"},
         {"name":"store","type":"conveyor","capacity":9000,"travel_time":"9h",
          "next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"in.id","object":"in","kind":"body_id"})",
      R"("colors":{"white":1,"red":0},)"));
  Duration time = 0;
  for (std::size_t number = 0; number < kMaxEndedOrderCount + 10; ++number) {
    plant.add_changes(fmt::format(
        R"({{"orders":[{{"id":"V{0}","sequence":{0}}}]}})", number));
    plant.add_reading(time += kSecond, "in.id", fmt::format("V{}", number));
    plant.run_until(time);
  }
  plant.add_changes(R"({"orders":[{"id":"V0","sequence":0,"color":"red"}]})");
  const auto state = plant.run_until(time + kSecond).get_state("store");
  EXPECT_EQ(state["parts"][0]["id"], "V0");
  EXPECT_EQ(state["parts"][0]["color"], "red");
}

}  // namespace
}  // namespace twinwarp::plant
