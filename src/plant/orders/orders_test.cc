#include "plant/orders/orders.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ctime>
#include <map>
#include <random>

#include "base/record_codec.h"
#include "kernel/random_schedule.h"
#include "plant/model/simulation.h"
#include "plant/testing/invariants.h"
#include "plant/testing/random_plant.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

// The mix has neither "suv" nor "red", so only an order gives them.
constexpr std::string_view kOrderMix =
    R"("variants":{"sedan":1,"suv":0},"colors":{"white":1,"red":0},)";

std::string format_order_line(std::string_view sensors = "") {
  return format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"10s","next":["store"]},
         {"name":"store","type":"conveyor","capacity":99,"travel_time":"1h",
          "next":["out"]},
         {"name":"out","type":"sink"})",
      sensors, kOrderMix);
}

// Returns a change with red SUVs named V`first` to V`last`.
std::string format_orders(int first, int last) {
  nlohmann::json orders;
  for (int sequence = first; sequence <= last; ++sequence) {
    orders.push_back({{"id", fmt::format("V{}", sequence)},
                      {"sequence", sequence},
                      {"variant", "suv"},
                      {"color", "red"}});
  }
  return nlohmann::json{{"orders", orders}}.dump();
}

// Returns "ID VARIANT COLOR" for each part in `object`.
std::vector<std::string> describe_parts(const TestPlant& plant,
                                        std::string_view object = "store") {
  std::vector<std::string> texts;
  for (const auto state = plant.get_state(object);
       const auto& part : state["parts"]) {
    texts.push_back(fmt::format("{} {} {}", part.value("id", ""),
                                part.value("variant", ""),
                                part.value("color", "")));
  }
  return texts;
}

std::size_t count_orders(const TestPlant& plant, OrderStatus status) {
  std::size_t count = 0;
  visit_orders(StateView(plant.get_bytes("in")),
               [&](const Order& order) { count += order.status == status; });
  return count;
}

TEST(OrdersTest, SourceBuildsTheSequenceAndThenTheMix) {
  TestPlant plant(format_order_line());
  plant.run_until(kSecond).add_changes(R"({"orders":[
      {"id":"B","sequence":20,"color":"RED"},
      {"id":"A","sequence":10,"variant":"suv"}]})");

  EXPECT_THAT(describe_parts(plant.run_until(41 * kSecond)),
              ElementsAre("P0-0 sedan white", "A suv white", "B sedan red",
                          "P0-3 sedan white"));
}

TEST(OrdersTest, UpdatesMoveAndCancelOnlyOrdersThatHaveNotStarted) {
  TestPlant plant(format_order_line());
  plant.run_until(kSecond).add_changes(format_orders(1, 4));
  plant.run_until(11 * kSecond).add_changes(R"({"orders":[
      {"id":"V1","sequence":9}, {"id":"V2","cancel":true},
      {"id":"V4","sequence":0,"color":"white"}]})");

  EXPECT_THAT(describe_parts(plant.run_until(51 * kSecond)),
              ElementsAre("P0-0 sedan white", "V1 suv red", "V4 suv white",
                          "V3 suv red", "P0-4 sedan white"));
}

// Returns the processor time for each order of a plan that is sent twice.
double measure_order_cost(int order_count) {
  constexpr int kRequestSize = 2500;
  TestPlant plant(format_order_line());
  std::clock_t total_time = 0;
  for (int index = 0; index < 2 * order_count; index += kRequestSize) {
    const int first = index % order_count;
    plant.run_until(kSecond + index)
        .add_changes(format_orders(first, first + kRequestSize - 1));
    const std::clock_t start_time = std::clock();
    plant.run_until(kSecond + index + 1);
    total_time += std::clock() - start_time;
  }
  EXPECT_EQ(count_orders(plant, OrderStatus::kPlanned), order_count);
  return static_cast<double>(total_time) / order_count;
}

TEST(OrdersTest, CostOfAnOrderDoesNotGrowWithThePlan) {
  EXPECT_LT(measure_order_cost(kMaxPlannedOrderCount),
            15 * measure_order_cost(2500));
}

TEST(OrdersTest, FastLineLimitsThePlan) {
  for (const auto& [cycle_time, expected_count] :
       {std::pair(kMillisecond, 10000),
        {6 * kMillisecond, 12000},
        {kSecond, 15000}}) {
    TestPlant plant(format_series({create_station("weld", cycle_time)}, {}));
    for (int first = 0; first < 15000; first += 5000) {
      nlohmann::json orders;
      for (int index = first; index < first + 5000; ++index)
        orders.push_back(
            {{"id", fmt::format("V{}", index)}, {"sequence", index}});
      plant.run_until(kSecond + kMicrosecond + first)
          .add_changes(nlohmann::json{{"orders", orders}}.dump());
    }
    EXPECT_EQ(count_orders(plant.run_until(kSecond + 100 * kMicrosecond),
                           OrderStatus::kPlanned),
              expected_count);
  }
}

TEST(OrdersTest, RandomUpdatesKeepThePlanInSequence) {
  TestPlant plant(format_series({create_station("weld", 10 * kSecond)}, {}));
  std::mt19937 random(1);
  std::map<std::string, std::uint32_t> sequences;
  nlohmann::json orders;
  for (int index = 0; index < 8000; ++index) {
    const std::string id = fmt::format("V{}", random() % 2500);
    if (random() % 3 == 0) {
      sequences.erase(id);
      orders = {{{"id", id}, {"cancel", true}}};
    } else {
      sequences[id] = random() % 1000 * 8000 + index;
      orders = {{{"id", id}, {"sequence", sequences[id]}}};
    }
    plant.run_until(kSecond + 2 * index)
        .add_changes(nlohmann::json{{"orders", orders}}.dump());
  }
  std::map<std::uint32_t, std::string> ids;
  for (const auto& [id, sequence] : sequences) ids[sequence] = id;
  Duration time = 5 * kSecond;
  for (const auto& [sequence, id] : ids) {
    ASSERT_EQ(plant.run_until(time += 10 * kSecond).get_part_id("weld"), id)
        << format_duration(time);
  }
  EXPECT_EQ(count_orders(plant, OrderStatus::kStarted), ids.size());
  EXPECT_EQ(count_orders(plant, OrderStatus::kPlanned), 0);
}

TEST(OrdersTest, SourceContinuesWithTheOrderBlocksOfModelVersion3) {
  const PlantModel model(unwrap_result(parse_plant(format_order_line())), 1,
                         Mode::kLive);
  Snapshot snapshot = create_initial_snapshot(model, kTestStartTime);
  std::string& bytes = snapshot.objects[0].bytes;
  reinterpret_cast<Core&>(bytes[kStateHeaderSize]).tracking_flags |= kHasOrders;
  for (std::uint32_t sequence = 0; sequence < 3; ++sequence) {
    OrderBlockRecord block;
    block.orders[7] = {
        .id = PartId::parse_text(fmt::format("V{}", sequence)).value(),
        .sequence = sequence,
        .status =
            sequence == 0 ? OrderStatus::kStarted : OrderStatus::kPlanned};
    append_record(bytes, RecordHeader{OrderBlockRecord::kKind, sizeof(block)});
    append_record(bytes, block);
  }
  SequentialEngine engine(model, snapshot);
  engine.run_until(kTestStartTime + kSecond);

  std::multimap<std::string, OrderStatus> statuses;
  visit_orders(StateView(engine.get_state(0)), [&](const Order& order) {
    statuses.emplace(order.id.format_text(), order.status);
  });
  EXPECT_THAT(statuses, ElementsAre(Pair("V0", OrderStatus::kStarted),
                                    Pair("V1", OrderStatus::kStarted),
                                    Pair("V2", OrderStatus::kPlanned)));
}

TEST(OrdersTest, ForecastContinuesAfterTheLastBodyThatTheSourceRead) {
  TestPlant live(
      format_order_line(R"({"name":"id","object":"in","kind":"body_id"})"));
  live.add_changes(format_orders(1, 9));
  for (int sequence = 2; sequence <= 7; ++sequence) {
    live.add_reading(20 * kSecond * sequence, "id",
                     fmt::format("V{}", sequence));
  }
  live.run_until(145 * kSecond).add_changes(format_orders(1, 9));
  live.run_until(155 * kSecond);
  EXPECT_EQ(count_orders(live, OrderStatus::kSkipped), 1);

  const auto parts =
      describe_parts(TestPlant(live, 2).run_until(186 * kSecond));

  ASSERT_EQ(parts.size(), 9);
  for (int index = 0; index < 8; ++index) {
    EXPECT_EQ(parts[index], fmt::format("V{} suv red", index + 2));
  }
  EXPECT_THAT(parts[8], HasSubstr(" sedan white"));
}

TEST(OrdersTest, LateOrderCorrectsItsBodyAndIsNotBuiltAgain) {
  TestPlant live(
      format_order_line(R"({"name":"id","object":"in","kind":"body_id"})"));
  live.add_reading(kSecond, "id", "V1");
  live.run_until(kMinute).add_changes(format_orders(1, 2));
  live.run_until(61 * kSecond);

  EXPECT_THAT(describe_parts(TestPlant(live, 2).run_until(72 * kSecond)),
              ElementsAre("V1 suv red", "V2 suv red"));
}

TEST(OrdersTest, BodyThatOnlyALaterReaderSeesGetsItsAttributes) {
  TestPlant live(
      format_order_line(R"({"name":"id","object":"store","kind":"body_id"})"));
  live.run_until(kSecond).add_changes(R"({"orders":[
      {"id":"A","sequence":1}, {"id":"B","sequence":2},
      {"id":"C","sequence":3,"variant":"suv","color":"red"}]})");
  live.add_reading(9 * kSecond, "id", "C");

  EXPECT_THAT(describe_parts(live.run_until(kMinute)),
              ElementsAre("C suv red"));
  EXPECT_EQ(count_orders(live, OrderStatus::kPlanned), 1);
}

TEST(OrdersTest, OrderRecordsItsPartAndItsFirstSighting) {
  TestPlant live(
      format_order_line(R"({"name":"id","object":"store","kind":"body_id"})"));
  live.run_until(kSecond).add_changes(format_orders(1, 2));
  live.add_reading(30 * kSecond, "id", "V1");
  live.run_until(kMinute);

  std::map<std::uint64_t, bool> sightings;
  visit_orders(StateView(live.get_bytes("in")), [&](const Order& order) {
    EXPECT_TRUE(order.has_serial_number != 0);
    sightings[order.serial_number] = order.is_sighted != 0;
  });
  EXPECT_THAT(sightings, ElementsAre(Pair(1, true), Pair(2, false)));
}

// The source "in" is blocked by its second part, and "other" never is.
std::string format_two_source_plant() {
  return format_plant_file(
      R"({"name":"in","type":"source","interval":"10s","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"1h","next":["out"]},
         {"name":"other","type":"source","interval":"10s","next":["store"]},
         {"name":"store","type":"conveyor","capacity":99,"travel_time":"1h",
          "next":["out"]},
         {"name":"out","type":"sink"})",
      "", kOrderMix);
}

void add_source_order(TestPlant& plant, std::string_view source) {
  plant.add_changes(fmt::format(
      R"({{"orders":[{{"id":"V1","sequence":1,"source":"{}"}}]}})", source));
}

std::size_t count_bodies(const TestPlant& plant, const std::string& id) {
  return std::ranges::count(
      list_parts(plant.get_definition(), plant.take_snapshot()), id,
      &PartLocation::id);
}

TEST(OrdersTest, SecondSourceRejectsAStartedOrder) {
  TestPlant plant(format_two_source_plant());
  add_source_order(plant, "in");
  // The order applies in the instant in which a part of "other" is due.
  add_source_order(plant.run_until(20 * kSecond - 1), "other");

  EXPECT_EQ(count_bodies(plant.run_until(kMinute), "V1"), 1);
  EXPECT_EQ(plant.get_last_discrepancy("other"), "rejected_change");
}

TEST(OrdersTest, PlannedOrderMovesToASecondSource) {
  TestPlant plant(format_two_source_plant());
  add_source_order(plant, "in");
  add_source_order(plant.run_until(kSecond), "other");

  EXPECT_EQ(count_bodies(plant.run_until(kMinute), "V1"), 1);
  EXPECT_EQ(plant.get_part_id("store"), "V1");
}

TEST(OrdersTest, MovedOrderKeepsTheAttributesThatItsUpdateOmits) {
  TestPlant plant(format_two_source_plant());
  plant.add_changes(R"({"orders":[
      {"id":"V1","sequence":1,"source":"in","variant":"suv","color":"white"}]})");
  plant.run_until(kSecond).add_changes(
      R"({"orders":[{"id":"V1","sequence":1,"source":"other","color":"red"}]})");

  EXPECT_THAT(describe_parts(plant.run_until(11 * kSecond)),
              ElementsAre("V1 suv red"));
}

TEST(OrdersTest, OneOfTwoSimultaneousOrdersIsBuilt) {
  TestPlant plant(format_two_source_plant());
  add_source_order(plant, "other");
  add_source_order(plant, "in");

  EXPECT_EQ(count_bodies(plant.run_until(kMinute), "V1"), 1);
}

TEST(OrdersTest, OrderOfABodyThatOvertakesOthersIsStarted) {
  TestPlant live(format_plant_file(
      R"({"name":"in","type":"source","interval":"3s","next":["left","right"]},
         {"name":"left","type":"station","cycle_time":"300ms","next":["merge"]},
         {"name":"right","type":"station","cycle_time":"300ms","next":["merge"]},
         {"name":"merge","type":"station","cycle_time":"200ms","next":["store"]},
         {"name":"store","type":"conveyor","capacity":99,"travel_time":"1h",
          "next":["out"]},
         {"name":"out","type":"sink"})",
      R"({"name":"left.id","object":"left","kind":"body_id"},
         {"name":"merge.id","object":"merge","kind":"body_id"})",
      kOrderMix));
  live.add_changes(format_orders(1, 9));
  live.add_reading(600 * kMillisecond, "left.id", "V1");
  live.add_reading(1000 * kMillisecond, "left.id", "V2");
  live.add_reading(1050 * kMillisecond, "merge.id", "V3");

  EXPECT_EQ(count_orders(live.run_until(2 * kSecond), OrderStatus::kStarted),
            3);
  EXPECT_EQ(count_bodies(TestPlant(live, 2).run_until(kMinute), "V3"), 1);
}

TEST(OrdersTest, StateOfASourceIsBounded) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1s","next":["out"]},
         {"name":"out","type":"sink"})",
      "", kOrderMix));
  for (int batch = 0; batch < 70; ++batch) {
    plant.add_changes(format_orders(100 * batch, 100 * batch + 99));
    plant.run_until(101 * kSecond * (batch + 1));
  }

  EXPECT_EQ(count_orders(plant, OrderStatus::kPlanned), 0);
  EXPECT_EQ(count_orders(plant, OrderStatus::kStarted),
            kMaxEndedOrderCount + 100);
}

TEST(OrdersTest, ErrorsNameTheOrderAndTheField) {
  const TestPlant plant(format_order_line());
  for (const auto& [text, expected] :
       std::vector<std::pair<std::string, std::string>>{
           {"", "orders: must be an array of 1 to 10000"},
           {R"({"id":"A"})", "orders[0].sequence=null"},
           {R"({"id":"A","sequence":-1})", "sequence=-1: must be an integer"},
           {R"({"id":"A","sequence":4294967295})", "must be an integer"},
           {R"({"id":"A 0 0","sequence":1})", "orders[0].id="},
           {R"({"id":"NOREAD","sequence":1})", "failed read"},
           {R"({"id":0,"sequence":1})", "register (order \"0\")"},
           {R"({"id":"P0-3","sequence":1})", "orders[0].id="},
           {R"({"id":"A","sequence":1,"color":"pink"})", "one of white, red"},
           {R"({"id":"A","sequence":1,"colour":"red"})", "is unknown"},
           {R"({"id":"A","sequence":1,"source":"weld"})", "no source has"},
           {R"({"id":"A","sequence":1},{"id":"A","sequence":2})",
            "orders[1].id"},
           {R"({"id":"A","sequence":1},{"id":"B","sequence":1})",
            "orders[1].sequence"}}) {
    const auto readings = convert_orders(
        plant.get_definition(), nlohmann::json::parse("[" + text + "]"), 0);
    EXPECT_THAT(readings.status().ToString(), HasSubstr(expected));
  }
}

// The IDs are those that RandomPlant's readers report.
TEST(OrdersTest, RandomOrdersKeepIdsUniqueAndSurviveRollbacks) {
  constexpr Time kOrderEndTime = kTestStartTime + 2 * kMinute;
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomPlant random_plant(seed);
    const PlantModel model(random_plant.draw_definition(), seed, Mode::kLive);
    const PlantDefinition& plant = model.get_definition();
    std::vector<Reading> readings =
        random_plant.draw_readings(plant, 100, 2 * kMinute);
    std::mt19937_64 random(seed);
    for (int count = 0; count < 20; ++count) {
      const std::string id = fmt::format("VIN{}", random() % 16);
      readings.push_back(
          {kOrderEndTime - static_cast<Time>(random() % (2 * kMinute)),
           get_parameter_sensor(0, Parameter::kOrder),
           static_cast<std::uint32_t>(random() % 30),
           Value::from_string(id + (count % 5 == 0 ? "" : " - 0"))});
    }
    std::ranges::sort(readings, ReadingOrder());
    const ScheduleWorkload workload = {
        .model = model,
        .initial = create_initial_snapshot(model, kTestStartTime),
        .readings = readings,
        .end_time = kOrderEndTime,
        .max_window = 15 * kSecond};
    if (seed <= 20) {
      RandomSchedule(workload, seed, {.verifies_rollback = true})
          .run_and_verify();
    }
    const Snapshot live =
        simulate_plant(model, workload.initial, readings, kOrderEndTime)
            .snapshot;
    check_parts(plant, live);
    check_parts(plant, simulate_plant(PlantModel(model.share_definition(), seed,
                                                 Mode::kForecast),
                                      live, create_fork_readings(plant, live),
                                      kOrderEndTime + 30 * kSecond)
                           .snapshot);
  }
}

// Both sources get orders for the same IDs, in the twin and in its forecast.
TEST(OrdersTest, OneIdIsOneBodyWithOrdersForAnySource) {
  constexpr Duration kPhaseDuration = 2 * kMinute;
  for (std::uint64_t seed = 1; seed <= 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomPlant random(seed);
    const auto plant = random.draw_definition();
    Snapshot snapshot = create_initial_snapshot(
        PlantModel(plant, seed, Mode::kLive), kTestStartTime);
    for (const Mode mode : {Mode::kLive, Mode::kForecast}) {
      SCOPED_TRACE(fmt::format("is_live={}", mode == Mode::kLive));
      const PlantModel model(plant, seed, mode);
      SequentialEngine engine(model, snapshot);
      for (const Reading& reading :
           mode == Mode::kLive
               ? random.draw_readings(*plant, 100, kPhaseDuration)
               : create_fork_readings(*plant, snapshot)) {
        engine.add_reading(reading);
      }
      for (int count = 0; count < 20; ++count) {
        const ObjectIndex source = random.draw_index(2);
        engine.add_reading({snapshot.time + 2,
                            get_parameter_sensor(source, Parameter::kOrder),
                            static_cast<std::uint32_t>(random.draw_index(30)),
                            Value::from_string(fmt::format(
                                "VIN{} - 0", random.draw_index(16)))});
        engine.run_until(snapshot.time + kPhaseDuration / 20);
        snapshot = engine.take_snapshot();
        ASSERT_NO_FATAL_FAILURE(check_parts(*plant, snapshot));
      }
    }
  }
}

}  // namespace
}  // namespace twinwarp::plant
