#include "plant/orders/repetition_check.h"

#include <gtest/gtest.h>

#include "plant/inventory/placement.h"
#include "plant/orders/orders.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

using Doubt = RepetitionVerdict::Doubt;

class RepetitionCheckTest : public testing::Test {
 protected:
  // Returns the job numbers from `first` to `end - 1`. Each `variant_seed` but
  // 0 gives them its own variants.
  static nlohmann::json create_jobs(int first, int end, unsigned variant_seed,
                                    std::optional<int> cycle = std::nullopt) {
    nlohmann::json orders;
    for (int number = first; number < end; ++number) {
      nlohmann::json& order = orders.emplace_back();
      order = {{"id", fmt::format("J{}", number)}, {"sequence", number}};
      if (variant_seed != 0)
        order["variant"] =
            derive_random_bits(variant_seed, number) % 2 == 0 ? "suv" : "van";
      if (cycle) order["sequence_cycle"] = *cycle;
    }
    return orders;
  }

  // Returns how many of `orders` are built.
  int build_jobs(const nlohmann::json& orders) {
    plant_.add_changes(nlohmann::json{{"orders", orders}}.dump());
    const std::string state =
        plant_.run_until(time_ += kMillisecond).get_bytes("in");
    int count = 0;
    visit_orders(StateView(state), [&](const Order& order) {
      count += order.status == OrderStatus::kPlanned ? 1 : 0;
    });
    plant_.run_until(time_ += count * kSecond);
    return count;
  }

  // Sends them in pages, so that the source evicts the first ones.
  int build_cycle(int end, unsigned variant_seed,
                  std::optional<int> cycle = std::nullopt) {
    int count = 0;
    for (int first = 0; first < end; first += 1000)
      count += build_jobs(
          create_jobs(first, std::min(first + 1000, end), variant_seed, cycle));
    return count;
  }

  RepetitionVerdict check_jobs(const nlohmann::json& orders) const {
    const PlantDefinition& definition = plant_.get_definition();
    std::vector<OrderChange> changes;
    for (const Reading& reading :
         unwrap_result(convert_orders(definition, orders, 0))) {
      changes.push_back(unwrap_result(
          parse_order_value(definition, reading.value.get_string())));
      changes.back().sequence = reading.sequence;
    }
    return check_repetitions(
        {unwrap_result(parse_plant(file_)), 1, Mode::kLive}, 0,
        plant_.get_bytes("in"), kTestStartTime + time_, changes);
  }

  const std::string file_ = format_plant_file(
      R"({"name":"in","type":"source","interval":"1s","next":"out"},
         {"name":"out","type":"sink"})",
      "", R"("variants":{"suv":1,"van":1},)");
  TestPlant plant_{file_};
  Duration time_ = 0;
};

TEST_F(RepetitionCheckTest, AttributesTellAResentPageFromTheNextCycle) {
  ASSERT_EQ(build_cycle(10000, 1), 10000);
  const RepetitionVerdict verdict = check_jobs(create_jobs(0, 1000, 1));
  EXPECT_EQ(verdict.doubt, Doubt::kLooksRepeated);
  EXPECT_EQ(verdict.doubtful_count, 1000);
  EXPECT_EQ(check_jobs(create_jobs(0, 1000, 2)).doubt, Doubt::kNone);
  EXPECT_EQ(check_jobs(create_jobs(0, 3, 1)).doubt, Doubt::kLooksRepeated);
  // Within a cycle, a few new orders may have the former attributes by chance.
  ASSERT_EQ(build_jobs(create_jobs(0, 1000, 2)), 1000);
  EXPECT_EQ(check_jobs(create_jobs(1000, 1003, 1)).doubt, Doubt::kNone);
}

TEST_F(RepetitionCheckTest, RetryOfTheNextCycleIsARepetition) {
  ASSERT_EQ(build_cycle(10000, 1), 10000);
  ASSERT_EQ(build_jobs(create_jobs(0, 1000, 2)), 1000);
  const RepetitionVerdict verdict = check_jobs(create_jobs(0, 1000, 2));
  EXPECT_EQ(verdict.doubt, Doubt::kNone);
  EXPECT_EQ(verdict.repeated_count, 1000);
}

TEST_F(RepetitionCheckTest, SkippedLimitLeavesTheNextCycleInDoubt) {
  ASSERT_EQ(build_cycle(9999, 0), 9999);
  EXPECT_EQ(check_jobs(create_jobs(0, 1000, 0)).doubt, Doubt::kLooksNew);
  EXPECT_EQ(check_jobs(create_jobs(0, 9999, 0)).doubt, Doubt::kNone);
  EXPECT_EQ(check_jobs(create_jobs(9000, 9999, 0)).doubt, Doubt::kNone);
}

class AnyModulusTest : public RepetitionCheckTest,
                       public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Moduli, AnyModulusTest,
                         testing::Values(256, 1000, 12000));

TEST_P(AnyModulusTest, OtherAttributesNeedAStatedCycle) {
  const int modulus = GetParam();
  ASSERT_EQ(build_cycle(modulus, 1), modulus);
  EXPECT_EQ(check_jobs(create_jobs(0, 100, 1)).doubt, Doubt::kNone);
  EXPECT_EQ(check_jobs(create_jobs(0, 100, 1)).repeated_count, 100);
  EXPECT_EQ(check_jobs(create_jobs(0, 100, 0)).doubt, Doubt::kLooksNew);
  const RepetitionVerdict verdict = check_jobs(create_jobs(0, 100, 2));
  EXPECT_EQ(verdict.doubt, Doubt::kLooksNew);
  EXPECT_EQ(verdict.cycle_index, 0);

  EXPECT_EQ(build_cycle(modulus, 2, 0), 0);
  for (const int cycle : {1, 2}) {
    EXPECT_EQ(build_cycle(modulus, 2, cycle), modulus);
    EXPECT_EQ(build_cycle(modulus, 2, cycle), 0);
    EXPECT_EQ(build_cycle(modulus, 2, cycle - 1), 0);
  }
}

TEST_F(RepetitionCheckTest, StatedCyclesContinueInferredOnes) {
  ASSERT_EQ(build_cycle(10000, 1), 10000);
  ASSERT_EQ(build_cycle(10000, 2), 10000);
  const RepetitionVerdict verdict = check_jobs(create_jobs(0, 1000, 2));
  ASSERT_EQ(verdict.doubt, Doubt::kLooksRepeated);
  ASSERT_EQ(verdict.cycle_index, 1);
  EXPECT_EQ(build_cycle(10000, 2, 1), 0);
  EXPECT_EQ(build_cycle(10000, 2, 2), 10000);
}

TEST_F(RepetitionCheckTest, SequenceKeepsWrappingAfterANearbyHigherValue) {
  ASSERT_EQ(build_cycle(10000, 0), 10000);
  ASSERT_EQ(build_cycle(1000, 0), 1000);
  ASSERT_EQ(build_jobs(create_jobs(10050, 10051, 0)), 1);
  EXPECT_EQ(check_jobs(create_jobs(1000, 2000, 0)).doubt, Doubt::kNone);
  EXPECT_EQ(build_jobs(create_jobs(1000, 2000, 0)), 1000);
}

TEST_F(RepetitionCheckTest, WrapAfterAStatedCorrectionNeedsItsCycle) {
  ASSERT_EQ(build_cycle(10000, 1), 10000);
  ASSERT_EQ(build_jobs(create_jobs(400, 401, 2, 0)), 0);
  EXPECT_EQ(check_jobs(create_jobs(0, 500, 2)).doubt, Doubt::kLooksNew);
}

TEST_F(RepetitionCheckTest, CorrectionNearThePlannedOrdersNeedsNoCycle) {
  plant_.add_changes(
      nlohmann::json{{"orders", create_jobs(1, 1001, 1)}}.dump());
  plant_.run_until(time_ += 100 * kSecond);
  const RepetitionVerdict verdict = check_jobs(create_jobs(1, 51, 2));
  EXPECT_EQ(verdict.doubt, Doubt::kNone);
  EXPECT_EQ(verdict.repeated_count, 50);
}

TEST_F(RepetitionCheckTest, RushOrderAtALimitDoesNotEstablishAWrap) {
  ASSERT_EQ(build_cycle(10000, 0), 10000);
  ASSERT_EQ(build_jobs({{{"id", "RUSH"}, {"sequence", 0}}}), 1);
  ASSERT_EQ(build_jobs(create_jobs(10000, 11000, 0)), 1000);
  EXPECT_EQ(build_jobs(create_jobs(1, 1000, 0)), 0);
}

TEST_F(RepetitionCheckTest, JobNumberReturnsWithAnotherSequence) {
  ASSERT_EQ(build_jobs(create_jobs(1, 3, 0, 0)), 2);
  plant_.run_until(time_ += kMinute);
  nlohmann::json orders = create_jobs(1, 3, 0, 1);
  std::swap(orders[0]["sequence"], orders[1]["sequence"]);
  EXPECT_EQ(build_jobs(orders), 2);
}

TEST_F(RepetitionCheckTest, RepetitionOfAnEarlierCycleKeepsTheDueTime) {
  for (const int cycle : {0, 1, 0}) {
    nlohmann::json orders = create_jobs(1, 2, 0, cycle);
    orders[0]["due"] = format_time(kTestStartTime + cycle * kDay);
    build_jobs(orders);
  }
  std::vector<Time> due_times;
  const std::string state = plant_.get_bytes("in");
  visit_orders_with_due_times(StateView(state), [&](const Order&, Time time) {
    due_times.push_back(time);
  });
  EXPECT_EQ(due_times, std::vector<Time>{kTestStartTime + kDay});
}

TEST(ReusedJobNumberTest, SourceWithAReaderSuppliesTheNextCycle) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1s","next":"belt"},
         {"name":"belt","type":"conveyor","capacity":99,"travel_time":"1m",
          "next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"in.id","object":"in","kind":"body_id"})"));
  for (const int cycle : {0, 1}) {
    const Duration time = cycle * kHour;
    plant.run_until(time).add_changes(fmt::format(
        R"({{"orders":[{{"id":"J1","sequence":1,"sequence_cycle":{}}}]}})",
        cycle));
    plant.add_reading(time + kSecond, "in.id", "J1");
    // Two consecutive reads of one ID would be those of one body.
    plant.add_reading(time + 2 * kSecond, "in.id", fmt::format("V{}", cycle));
    const std::string state =
        plant.run_until(time + 10 * kSecond).get_bytes("belt");
    EXPECT_EQ(std::ranges::count(list_part_ids(StateView(state)),
                                 PartId::parse_text("J1")),
              1)
        << "cycle=" << cycle;
  }
}

TEST(ReusedJobNumberTest, EventReaderSuppliesOneIdInConsecutiveCycles) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1s","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"in.id","object":"in","kind":"body_id","mode":"event"})"));
  for (const int cycle : {0, 1}) {
    const Duration time = cycle * kHour;
    plant.run_until(time).add_changes(fmt::format(
        R"({{"orders":[{{"id":"J1","sequence":1,"sequence_cycle":{}}}]}})",
        cycle));
    plant.add_reading(time + kSecond, "in.id", "J1");
    EXPECT_EQ(plant.run_until(time + kMinute).get_totals().shipped, cycle + 1);
  }
}

// A larger plant remembers more departures than a cycle has.
TEST(ReusedJobNumberTest, DepartureOfTheLastCycleCompletesNoOrder) {
  std::string objects =
      R"({"name":"in","type":"source","interval":"1s","next":"out"},
                           {"name":"out","type":"sink"})";
  for (int index = 0; index < 100; ++index)
    objects +=
        fmt::format(R"(,{{"name":"crew-{}","type":"crew","count":1}})", index);
  TestPlant plant(format_plant_file(objects));
  for (int page = 0; page < 12; ++page) {
    nlohmann::json orders;
    for (int number = page % 10 * 1000; orders.size() < 1000; ++number)
      orders.push_back(
          {{"id", fmt::format("J{}", number)}, {"sequence", number}});
    plant.add_changes(nlohmann::json{{"orders", orders}}.dump());
    const std::string state =
        plant.run_until(1000 * kSecond * page + kMillisecond).get_bytes("in");
    int planned_count = 0;
    visit_orders(StateView(state), [&](const Order& order) {
      planned_count += order.status == OrderStatus::kPlanned ? 1 : 0;
    });
    ASSERT_GE(planned_count, 1000) << "page=" << page;
    plant.run_until(1000 * kSecond * (page + 1));
  }
}

TEST_F(RepetitionCheckTest, PlanThatEndsAtALimitIsResentInSeveralRequests) {
  ASSERT_EQ(build_cycle(10000, 0), 10000);
  EXPECT_EQ(check_jobs(create_jobs(0, 1000, 0)).doubt, Doubt::kLooksRepeated);
  EXPECT_EQ(build_cycle(10000, 0, 0), 0);
}

TEST_F(RepetitionCheckTest, RequestAcrossTheLimitNeedsNoAttributes) {
  ASSERT_EQ(build_cycle(10000, 0), 10000);
  nlohmann::json orders = create_jobs(9999, 10000, 0);
  for (const nlohmann::json& order : create_jobs(0, 1000, 0))
    orders.push_back(order);
  ASSERT_EQ(check_jobs(orders).doubt, Doubt::kNone);
  ASSERT_EQ(build_jobs(orders), 1000);
  EXPECT_EQ(check_jobs(create_jobs(1000, 2000, 0)).doubt, Doubt::kNone);
}

}  // namespace
}  // namespace twinwarp::plant
