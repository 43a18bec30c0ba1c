#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "kernel/random_schedule.h"
#include "plant/generator/generator.h"
#include "plant/inventory/inventory_records.h"
#include "plant/inventory/inventory_request.h"
#include "plant/kpi/undetermined.h"
#include "plant/testing/invariants.h"
#include "plant/testing/random_plant.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

absl::StatusOr<InventoryReadings> convert_objects(const PlantDefinition& plant,
                                                  const json& objects,
                                                  Duration time) {
  const auto rows = list_inventory_rows(objects);
  if (!rows.ok()) return rows.status();
  return convert_inventory(plant, *rows, kTestStartTime + time,
                           [&](ObjectIndex object) {
                             return plant.objects[object].parameters.capacity;
                           });
}

void load_inventory(TestPlant& plant, Duration time, const json& objects) {
  plant.add_readings(
      unwrap_result(convert_objects(plant.get_definition(), objects, time))
          .readings);
  plant.run_until(time);
}

void correct_part(TestPlant& plant, Duration time, const json& change) {
  plant.add_readings({unwrap_result(convert_part_change(
      plant.get_definition(), change, kTestStartTime + time, 0))});
  plant.run_until(time);
}

std::vector<std::string> list_ids(const TestPlant& plant,
                                  std::string_view object) {
  std::vector<std::string> ids;
  const json state = plant.get_state(object);
  for (const json& part : state["parts"]) ids.push_back(part["id"]);
  return ids;
}

// Components that await assembly are not bodies.
json list_contents(const TestPlant& plant) {
  const PlantDefinition& definition = plant.get_definition();
  json objects = json::object();
  for (const ObjectDefinition& object : definition.objects) {
    if (has_parameter(object, Parameter::kInventory))
      objects[std::string(object.name)] = json::array();
  }
  visit_parts(plant.take_snapshot(),
              [&](ObjectIndex object, const Slot& slot, Holding holding) {
                const std::string name(definition.objects[object].name);
                if (holding != Holding::kComponent && objects.contains(name))
                  objects[name].push_back(slot.part.id.format_text());
              });
  return objects;
}

TestPlant create_store_line(std::string_view sensors = "") {
  return TestPlant(format_plant_file(
      R"({"name":"in","type":"source","interval":"10m","next":["link"]},
         {"name":"link","type":"transfer","capacity":3,"travel_time":"5m","next":["store"]},
         {"name":"store","type":"buffer","capacity":3,"next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"1h","next":["out"]},
         {"name":"out","type":"sink"})",
      sensors, R"("colors":{"red":1,"blue":1,"white":1,"black":1},)"));
}

TEST(InventoryTest, ReordersMovesAdoptsAndWithdraws) {
  TestPlant plant = create_store_line();
  plant.run_until(46 * kMinute);
  ASSERT_THAT(list_ids(plant, "store"), ElementsAre("P0-1", "P0-2", "P0-3"));
  const json color = plant.get_state("weld")["parts"][0]["color"];

  load_inventory(plant, 47 * kMinute, {{"store", {"P0-3", "VIN1", "P0-0"}}});

  EXPECT_THAT(list_ids(plant, "store"), ElementsAre("P0-3", "VIN1", "P0-0"));
  EXPECT_THAT(list_ids(plant, "weld"), IsEmpty());
  EXPECT_EQ(plant.get_state("store")["parts"][2]["color"], color);
  EXPECT_EQ(plant.get_totals().adopted, 1);
  EXPECT_EQ(plant.get_totals().withdrawn, 2);
  EXPECT_EQ(plant.get_last_discrepancy("store"), "manual_correction");
  EXPECT_THAT(list_ids(plant.run_until(48 * kMinute), "weld"),
              ElementsAre("P0-3"));
}

TEST(InventoryTest, SourceSkipsAdoptedSerialNumbers) {
  TestPlant plant = create_store_line();
  load_inventory(plant, kMinute, {{"store", {"P0-0", "P0-2"}}});
  EXPECT_THAT(list_ids(plant.run_until(11 * kMinute), "link"),
              ElementsAre("P0-3"));
  EXPECT_THAT(list_ids(plant.run_until(21 * kMinute), "link"),
              ElementsAre("P0-4"));
}

TEST(InventoryTest, RemovedPartInTransitNeverArrives) {
  TestPlant plant = create_store_line();
  correct_part(plant, 11 * kMinute, {{"part", "P0-0"}, {"remove", true}});
  for (const Duration time : {11 * kMinute, 19 * kMinute}) {
    plant.run_until(time);
    EXPECT_EQ(plant.count_held("link") + plant.count_held("weld"), 0);
    EXPECT_EQ(plant.get_totals().withdrawn, 1);
    EXPECT_EQ(plant.get_totals().present, 0);
  }
  correct_part(plant, 19 * kMinute + kSecond,
               {{"part", "P0-0"}, {"move_to", "weld"}});
  EXPECT_THAT(list_ids(plant, "weld"), ElementsAre("P0-0"));
}

TEST(InventoryTest, RejectsMoveToFullObjectAndRemovalOfUnknownPart) {
  TestPlant plant = create_store_line();
  const json contents = list_contents(plant.run_until(46 * kMinute));
  correct_part(plant, 47 * kMinute, {{"part", "P0-2"}, {"move_to", "weld"}});
  correct_part(plant, 48 * kMinute, {{"part", "VIN9"}, {"remove", true}});
  EXPECT_EQ(list_contents(plant), contents);
  EXPECT_EQ(plant.get_last_discrepancy("weld"), "rejected_change");
  EXPECT_EQ(plant.get_last_discrepancy("in"), "rejected_change");
}

// The first census coincides with the hand-off of the requested part.
TEST(InventoryTest, CensusWaitsForAnInstantWithoutOtherEvents) {
  TestPlant plant = create_store_line();
  correct_part(plant, 15 * kMinute + kCorrectionLeadTime - 1,
               {{"part", "P0-0"}, {"move_to", "store"}});
  EXPECT_THAT(list_ids(plant, "store"), ElementsAre("P0-0"));
  EXPECT_THAT(list_ids(plant, "weld"), IsEmpty());
  EXPECT_EQ(plant.get_totals().entered, 1);
}

TEST(InventoryTest, CorrectionsReachEveryGroupOfALargePlant) {
  TestPlant plant(unwrap_result(generate_plant({3000, 20, 1})));
  const json contents = list_contents(plant.run_until(kSecond));
  std::vector<std::string> names;
  for (const ObjectDefinition& object : plant.get_definition().objects) {
    const std::string name(object.name);
    if (object.type == ObjectType::kOven && contents[name].size() > 1)
      names.push_back(name);
  }
  ASSERT_GE(plant.get_definition().find_object(names.back()), 1024);
  const json id = contents[names.front()].back();
  load_inventory(plant, kSecond + kMillisecond,
                 {{names.back(), json::array()}});
  correct_part(plant, kSecond + 3 * kMillisecond,
               {{"part", id}, {"move_to", names.back()}});
  EXPECT_THAT(list_ids(plant, names.back()),
              ElementsAre(id.get<std::string>()));
  EXPECT_EQ(plant.get_totals().adopted, 0);
}

TEST(InventoryTest, RejectsInventoryThatLacksAReading) {
  TestPlant plant = create_store_line();
  const json contents = list_contents(plant.run_until(46 * kMinute));
  auto inventory = unwrap_result(
      convert_objects(plant.get_definition(),
                      {{"store", json::array({"A", "B"})}}, 47 * kMinute));
  inventory.readings.pop_back();
  plant.add_readings(inventory.readings);
  EXPECT_EQ(list_contents(plant.run_until(47 * kMinute)), contents);
  EXPECT_EQ(plant.get_last_discrepancy("store"), "rejected_change");
}

TEST(InventoryTest, ReaderConfirmsALoadedBody) {
  TestPlant plant =
      create_store_line(R"({"name":"id","object":"weld","kind":"body_id"})");
  load_inventory(plant, kMinute, json::parse(R"({"store":["A","B"]})"));
  plant.add_reading(2 * kMinute, "id", std::string("A"));
  plant.run_until(3 * kMinute);
  EXPECT_THAT(list_ids(plant, "weld"), ElementsAre("A"));
  EXPECT_THAT(list_ids(plant, "store"), ElementsAre("B"));
  EXPECT_EQ(plant.get_totals().entered, 2);
}

TEST(InventoryTest, AdoptedBodyGetsTheAttributesOfItsOrder) {
  TestPlant plant = create_store_line();
  plant.add_changes(R"({"orders":[{"id":"A","sequence":1,"color":"black"},
      {"id":"B","sequence":2,"color":"white"},{"id":"C","sequence":3}]})");
  load_inventory(plant, kMinute, json::parse(R"({"store":["A","B"]})"));
  plant.run_until(11 * kMinute);
  EXPECT_EQ(plant.get_state("weld")["parts"][0]["color"], "black");
  EXPECT_EQ(plant.get_state("store")["parts"][0]["color"], "white");
  EXPECT_THAT(list_ids(plant, "link"), ElementsAre("C"));
}

TEST(InventoryTest, SourceDoesNotBuildTheOrderOfAListedBody) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"10m","next":["belt"]},
         {"name":"belt","type":"conveyor","capacity":5,"travel_time":"1m","next":["out"]},
         {"name":"out","type":"sink"})"));
  plant.add_changes(R"({"orders":[{"id":"A","sequence":1},
      {"id":"B","sequence":2},{"id":"C","sequence":3}]})");
  load_inventory(plant, kSecond, json::parse(R"({"weld":["A"]})"));
  load_inventory(plant, 2 * kSecond, json::parse(R"({"belt":["A","B"]})"));
  plant.run_until(3 * kSecond);
  EXPECT_THAT(list_ids(plant, "belt"), ElementsAre("A", "B"));
  EXPECT_THAT(list_ids(plant, "weld"), ElementsAre("C"));
}

TEST(InventoryTest, BodyThatReturnsAfterItsShipmentIsOneJob) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"100h","next":["belt"]},
         {"name":"belt","type":"conveyor","capacity":5,"travel_time":"1m","next":["out"]},
         {"name":"out","type":"sink"})"));
  for (const char* const id : {"VIN1", "VIN2"}) {
    const std::int64_t job_count = plant.get_kpi_totals().plant.job_count;
    for (int count = 0; count < 3; ++count) {
      const Duration time = plant.take_snapshot().time - kTestStartTime;
      correct_part(plant, time + kMinute, {{"part", id}, {"move_to", "belt"}});
      plant.run_until(time + 5 * kMinute);
    }
    EXPECT_EQ(plant.get_kpi_totals().plant.job_count, job_count + 1) << id;
  }
}

TEST(InventoryTest, GeneratedIdRevokesAJobOnlyIfItHasShipped) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"100h","next":["belt"]},
         {"name":"belt","type":"conveyor","capacity":9,"travel_time":"1m","initial_parts":3,
          "routing":"round_robin","next":["left","right"]},
         {"name":"left","type":"sink"},{"name":"right","type":"sink"})"));
  correct_part(plant, kMillisecond, {{"part", "P1-2"}, {"remove", true}});
  EXPECT_EQ(plant.run_until(5 * kMinute).get_totals().shipped, 2);
  load_inventory(plant, 6 * kMinute, {{"belt", {"P1-0", "P1-1", "P1-2"}}});
  EXPECT_EQ(plant.run_until(kHour).get_totals().shipped, 3);
}

TEST(InventoryTest, SinkRemembersTheLastThousandSerialNumbers) {
  ShippedSerialsRecord record;
  for (const std::uint64_t serial_number : {5, 2000, 1050, 976, 1999})
    record.insert_serial_number(serial_number);
  for (const std::uint64_t serial_number : {5, 976, 1029, 1998, 3024})
    EXPECT_FALSE(record.erase_serial_number(serial_number)) << serial_number;
  for (const std::uint64_t serial_number : {1050, 1999, 2000}) {
    EXPECT_TRUE(record.erase_serial_number(serial_number)) << serial_number;
    EXPECT_FALSE(record.erase_serial_number(serial_number)) << serial_number;
  }
}

// The model sends A to repair and ships B, and the plant does the opposite.
TEST(InventoryTest, OmittedBodyFromARepairTakesTheJobOfARecalledOne) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"check"},
         {"name":"check","type":"inspection","cycle_time":"1m","rework":"repair","next":"out"},
         {"name":"repair","type":"conveyor","capacity":3,"travel_time":"1h","next":"check"},
         {"name":"out","type":"sink"})",
      R"({"name":"id","object":"in","kind":"body_id"},
         {"name":"verdict","object":"check","kind":"verdict"})"));
  plant.add_reading(kMinute, "id", "A");
  plant.add_reading(kMinute + kSecond, "verdict", "rework");
  plant.add_reading(3 * kMinute, "id", "B");
  ASSERT_THAT(list_ids(plant.run_until(5 * kMinute), "repair"),
              ElementsAre("A"));
  load_inventory(plant, 6 * kMinute, {{"repair", {"B"}}});
  EXPECT_EQ(plant.run_until(3 * kHour).get_totals().shipped, 2);
  correct_part(plant, 4 * kHour, {{"part", "A"}, {"move_to", "repair"}});
  EXPECT_EQ(plant.run_until(6 * kHour).get_totals().shipped, 2);
}

// The flow needs 24 of the transfer's 40 credits.
TEST(InventoryTest, ReplacedContentsOfATransferDoNotBlockItsSender) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1m","next":"link"},
         {"name":"link","type":"transfer","capacity":40,"travel_time":"12m","next":"out"},
         {"name":"out","type":"sink"})"));
  json ids;
  for (int index = 0; index < 12; ++index)
    ids.push_back(fmt::format("V{}", index));
  load_inventory(plant, kHour + kSecond, {{"link", ids}});
  const int departed_count = plant.count_departed("in");
  EXPECT_EQ(plant.run_until(2 * kHour + kSecond).count_departed("in"),
            departed_count + 60);
}

TEST(InventoryTest, OutputIsUndeterminedIfNoFlowExplainsTheContents) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"1m","next":"belt"},
         {"name":"belt","type":"conveyor","capacity":9,"travel_time":"1h","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"count","object":"weld","kind":"counter"})"));
  plant.add_reading(kSecond, "count", 0);
  const auto has_undetermined_output = [&](Duration time, const json& ids) {
    const auto from =
        list_flow_samples(plant.get_definition(),
                          plant.run_until(time - kMinute).take_snapshot());
    load_inventory(plant, time, {{"weld", json::array()}, {"belt", ids}});
    const json values = describe_undetermined_values(
        plant.get_definition(), kTestStartTime + time - kMinute, from,
        list_flow_samples(plant.get_definition(), plant.take_snapshot()));
    return values["undetermined"][0]["quantity"] == "job_count";
  };
  EXPECT_TRUE(has_undetermined_output(2 * kMinute, json::array({"A"})));
  EXPECT_FALSE(has_undetermined_output(4 * kMinute, json::array({"A"})));
  // The counter and the earlier inventories determine the flow.
  EXPECT_FALSE(has_undetermined_output(6 * kMinute, {"A", "B"}));
}

TEST(InventoryTest, RejectsGeneratedIdThatATransferMayHide) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1s","next":["link"]},
         {"name":"link","type":"transfer","capacity":150,"travel_time":"1h","next":["store"]},
         {"name":"store","type":"buffer","capacity":5,"next":["out"]},
         {"name":"out","type":"sink"})"));
  load_inventory(plant, 10 * kMinute,
                 {{"store", {"P0-50", "P0-120", "P0-900", "VIN1"}}});
  EXPECT_THAT(list_ids(plant, "store"), ElementsAre("P0-50", "P0-900", "VIN1"));
  correct_part(plant, 11 * kMinute, {{"part", "P0-130"}, {"move_to", "store"}});
  EXPECT_EQ(plant.get_last_discrepancy("store"), "rejected_change");
  check_parts(plant.get_definition(), plant.take_snapshot());
}

TEST(InventoryTest, EarlierCountsDoNotMoveAPlacedBody) {
  for (const char* const object : {"store", "weld"}) {
    for (const bool is_inventory : {true, false}) {
      TestPlant plant = create_store_line(
          R"({"name":"count","object":"weld","kind":"counter"})");
      plant.add_reading(11 * kMinute, "count", 10);
      plant.add_reading(11 * kMinute + kSecond, "count", 11);
      const Duration time = 11 * kMinute + 2 * kSecond;
      if (is_inventory) {
        load_inventory(plant, time, {{object, json::array({"VIN1"})}});
      } else {
        correct_part(plant, time, {{"part", "VIN1"}, {"move_to", object}});
      }
      EXPECT_THAT(list_ids(plant, object), ElementsAre("VIN1"));
      EXPECT_THAT(list_ids(plant.run_until(time + kMinute), "weld"),
                  ElementsAre("VIN1"));
    }
  }
}

TEST(InventoryTest, ErrorsNameTheRow) {
  const TestPlant plant = create_store_line();
  for (const auto& [objects, expected] :
       std::vector<std::pair<const char*, const char*>>{
           {R"({"shed":["A"]})",
            R"(objects.shed[0]: object="shed": no object)"},
           {R"({"store":["A","B"],"weld":["B"]})",
            R"(objects.weld[0]: id="B": repeats objects.store[1])"},
           {R"({"weld":["A","B"]})", R"(weld[1]: id="B": exceeds capacity=1)"},
           {R"({"weld":["A B"]})", R"(weld[0]: id="A B": must be a body ID)"},
           {R"({"out":["A"]})", "type sink holds no bodies"},
           {R"({"weld":"A"})", "must be an array"},
           {"{}", "at least one object"}}) {
    EXPECT_THAT(
        convert_objects(plant.get_definition(), json::parse(objects), kMinute)
            .status()
            .ToString(),
        HasSubstr(expected));
  }
}

// Few different IDs make repetitions and generated ones that exist common.
std::string draw_body_id(RandomPlant& random) {
  return random.draw_index(2) == 0 ? fmt::format("VIN{}", random.draw_index(12))
                                   : fmt::format("P{}-{}", random.draw_index(4),
                                                 random.draw_index(20));
}

// Most requests have their readings or their first census at a whole second,
// where other events are common.
std::vector<Reading> draw_corrections(RandomPlant& random,
                                      const PlantDefinition& plant) {
  std::vector<Reading> readings;
  for (int second = 1; second < 60; second += 1 + random.draw_index(3)) {
    const Duration time =
        second * kSecond + kCorrectionLeadTime - random.draw_index(3);
    json objects = json::object();
    for (int count = random.draw_index(6); count > 0; --count) {
      objects[fmt::format("o{}", 2 + random.draw_index(13))].push_back(
          draw_body_id(random));
    }
    if (const auto inventory = convert_objects(plant, objects, time);
        inventory.ok()) {
      std::ranges::copy(inventory->readings, std::back_inserter(readings));
    }
    json change = {{"part", draw_body_id(random)}};
    if (random.draw_index(2) == 0) {
      change["remove"] = true;
    } else {
      change["move_to"] = fmt::format("o{}", 2 + random.draw_index(13));
    }
    readings.push_back(unwrap_result(
        convert_part_change(plant, change, kTestStartTime + time, 0)));
  }
  return readings;
}

ScheduleWorkload draw_corrected_workload(RandomPlant& random,
                                         const PlantModel& model) {
  std::vector<Reading> readings =
      random.draw_readings(model.get_definition(), 150, kMinute);
  std::ranges::copy(draw_corrections(random, model.get_definition()),
                    std::back_inserter(readings));
  std::ranges::sort(readings, ReadingOrder());
  return {.model = model,
          .initial = create_initial_snapshot(model, kTestStartTime),
          .readings = readings,
          .end_time = kTestStartTime + kMinute,
          .max_window = 5 * kSecond};
}

// An odd seed gives a plant without readers, and so without a directory.
PlantModel draw_live_model(RandomPlant& random, std::uint64_t seed) {
  json file = json::parse(random.draw_valid_file());
  if (seed % 2 == 1) {
    for (json& sensor : file["sensors"]) {
      if (sensor["kind"] == "body_id") sensor["kind"] = "fault";
    }
  }
  return {unwrap_result(parse_plant(file.dump())), seed, Mode::kLive};
}

TEST(InventoryTest, EveryCutKeepsTheInvariants) {
  std::uint64_t adopted_count = 0;
  // These seeds found parts that used a credit before its revocation.
  std::vector<std::uint64_t> seeds = {788, 2663};
  for (std::uint64_t seed = 0; seed < 200; ++seed) seeds.push_back(seed);
  for (const std::uint64_t seed : seeds) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomPlant random(seed);
    const PlantModel model = draw_live_model(random, seed);
    const PlantDefinition& plant = model.get_definition();
    const ScheduleWorkload workload = draw_corrected_workload(random, model);
    SequentialEngine engine(model, workload.initial);
    for (const Reading& reading : workload.readings)
      engine.add_reading(reading);
    for (int second = 1; second <= 60; ++second) {
      for (const Duration offset :
           {Duration{0}, Duration{1}, kMillisecond * 2}) {
        SCOPED_TRACE(fmt::format("second={} offset={}", second, offset));
        engine.run_until(kTestStartTime + second * kSecond + offset);
        const Snapshot snapshot = engine.take_snapshot();
        ASSERT_NO_FATAL_FAILURE(check_parts(plant, snapshot));
        ASSERT_NO_FATAL_FAILURE(check_capacities(plant, snapshot));
        ASSERT_NO_FATAL_FAILURE(check_loans(plant, snapshot));
        ASSERT_NO_FATAL_FAILURE(check_credits(plant, snapshot));
      }
    }
    adopted_count += count_parts(plant, engine.take_snapshot()).adopted;
  }
  EXPECT_GT(adopted_count, 2000);
}

TEST(InventoryTest, RandomSchedulesMatchSequentialEngine) {
  TimeWarpStatistics total;
  for (std::uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomPlant random(seed);
    const PlantModel model = draw_live_model(random, seed);
    const ScheduleWorkload workload = draw_corrected_workload(random, model);
    total.merge(RandomSchedule(workload, seed, {.verifies_rollback = true})
                    .run_and_verify());
  }
  EXPECT_GT(total.rolled_back_count, 1000);
}

// The file guesses `initial_count` parts.
TEST(InventoryTest, OnlyALaterInventoryCorrectsTheJobsBehindACounter) {
  for (const int initial_count : {0, 3}) {
    TestPlant plant(format_plant_file(
        fmt::format(R"({{"name":"in","type":"source","next":"weld"}},
           {{"name":"weld","type":"station","cycle_time":"1m","next":"store"}},
           {{"name":"store","type":"buffer","capacity":9,"initial_parts":{},
             "next":"paint"}},
           {{"name":"paint","type":"station","cycle_time":"1h","next":"out"}},
           {{"name":"out","type":"sink"}})",
                    initial_count),
        R"({"name":"count","object":"weld","kind":"counter"})"));
    const auto list_store = [&](Duration time, const json& ids) {
      load_inventory(
          plant, time,
          {{"weld", json::array()}, {"store", ids}, {"paint", {"A"}}});
    };
    plant.add_reading(kSecond, "count", 0);
    list_store(kMinute, json::array({"B"}));
    EXPECT_EQ(plant.get_totals().shipped, 0) << initial_count;
    // B is omitted and returns, which revokes its job. Two counted parts leave.
    list_store(2 * kMinute, json::array());
    EXPECT_EQ(plant.get_totals().shipped, 1) << initial_count;
    plant.add_reading(4 * kMinute, "count", 1);
    plant.add_reading(5 * kMinute, "count", 2);
    list_store(6 * kMinute, json::array({"B"}));
    EXPECT_EQ(plant.get_totals().shipped, 2) << initial_count;
  }
}

TEST(InventoryTest, SightingRevokesTheJobOfAnOmittedBody) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"1m","next":"belt"},
         {"name":"belt","type":"conveyor","capacity":9,"travel_time":"1h","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"id","object":"in","kind":"body_id"},
         {"name":"count","object":"weld","kind":"counter"})"));
  plant.add_reading(kSecond, "count", 0);
  for (const int count : {1, 2, 3}) {
    plant.add_reading(10 * count * kMinute, "id", count == 2 ? "B" : "A");
    plant.add_reading((10 * count + 1) * kMinute, "count", count);
  }
  load_inventory(plant, kMinute,
                 {{"weld", json::array()}, {"belt", json::array()}});
  load_inventory(plant, 25 * kMinute,
                 {{"weld", json::array()}, {"belt", {"B"}}});
  EXPECT_EQ(plant.get_totals().shipped, 1);
  EXPECT_THAT(list_ids(plant.run_until(40 * kMinute), "belt"),
              ElementsAre("B", "A"));
  EXPECT_EQ(plant.run_until(2 * kHour).get_totals().shipped, 2);
}

// Known issue: A later read revokes the job of an omitted body.
TEST(InventoryTest, SightingInAnotherLineKeepsTheJobOfAnOmittedBody) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"1m","next":"belt"},
         {"name":"belt","type":"conveyor","capacity":9,"travel_time":"1h","next":"out"},
         {"name":"out","type":"sink"},
         {"name":"in2","type":"source","next":"paint"},
         {"name":"paint","type":"station","cycle_time":"9h","next":"out2"},
         {"name":"out2","type":"sink"})",
      R"({"name":"id","object":"in","kind":"body_id"},
         {"name":"id2","object":"in2","kind":"body_id"},
         {"name":"count","object":"weld","kind":"counter"})"));
  plant.add_reading(kSecond, "count", 0);
  plant.add_reading(10 * kMinute, "id", "A");
  plant.add_reading(11 * kMinute, "count", 1);
  plant.add_reading(30 * kMinute, "id2", "A");
  plant.add_reading(40 * kMinute, "id", "B");
  plant.add_reading(41 * kMinute, "count", 2);
  for (const Duration time : {kMinute, 25 * kMinute})
    load_inventory(plant, time,
                   {{"weld", json::array()}, {"belt", json::array()}});
  const auto get_job_count = [&] {
    return plant.get_state("out")["departed_count"];
  };
  ASSERT_EQ(get_job_count(), 1);
  plant.run_until(2 * kHour);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_job_count(), 2), "get_job_count");
}

TEST(InventoryTest, ReturningSinkReaderCountsOmittedBodiesOnce) {
  for (const bool has_outage : {true, false}) {
    TestPlant plant(format_plant_file(
        R"({"name":"in","type":"source","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"30s","next":"belt"},
         {"name":"belt","type":"conveyor","capacity":20,"travel_time":"800s","next":"out"},
         {"name":"out","type":"sink"})",
        R"({"name":"first","object":"in","kind":"body_id"},
         {"name":"count","object":"weld","kind":"counter"},
         {"name":"last","object":"out","kind":"body_id"})"));
    plant.add_reading(kSecond, "count", 0);
    plant.add_reading(
        100 * kSecond, "last",
        has_outage ? Value::from_bad_quality() : Value::from_string(""));
    for (int index = 0; index < 9; ++index) {
      const Duration time = ((index < 6 ? 300 : 600) + 50 * index) * kSecond;
      const std::string id = fmt::format("V{}", index);
      plant.add_reading(time, "first", id);
      plant.add_reading(time + 32 * kSecond, "count", index + 1);
      plant.add_reading(time + (index < 4 ? 600 : 845) * kSecond, "last", id);
    }
    const auto load_belt = [&](Duration time, const json& ids) {
      load_inventory(plant, time, {{"weld", json::array()}, {"belt", ids}});
    };
    load_belt(200 * kSecond, json::array());
    load_belt(700 * kSecond, {"V0", "V1", "V2", "V3", "V4", "V5"});
    load_belt(800 * kSecond, {"V4", "V5"});
    EXPECT_EQ(plant.run_until(kHour).get_totals().shipped, 9) << has_outage;
  }
}

double forecast_jobs(const TestPlant& live, Duration end_time,
                     std::uint64_t seed) {
  TestPlant forecast(live, seed, false);
  const KpiReport report = forecast.measure_until(end_time);
  return static_cast<double>(report.plant.job_count);
}

// The twin has run for a minute, and the ground truth for a shift.
TEST(InventoryTest, GroundTruthSnapshotGivesItsPositionsAndForecast) {
  constexpr Duration kLoadTime = 8 * kHour + 10 * kMinute;
  constexpr int kSeedCount = 30;
  json file = json::parse(read_example("body-and-paint"));
  file["sensors"] = json::array();
  double difference = 0;
  double unloaded_difference = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    TestPlant truth(file.dump(), Mode::kLive, seed);
    const json contents = list_contents(truth.run_until(kLoadTime));
    TestPlant twin(file.dump(), Mode::kLive, 100 + seed);
    twin.add_changes(R"({"type":"source","stop_for":"8h9m"})");
    const Duration end_time = kLoadTime + 8 * kHour;
    const double expected = forecast_jobs(truth, end_time, seed);
    unloaded_difference +=
        forecast_jobs(twin.run_until(kLoadTime - kSecond), end_time, seed) -
        expected;
    load_inventory(twin, kLoadTime, contents);
    ASSERT_EQ(list_contents(twin), contents);
    check_parts(twin.get_definition(), twin.take_snapshot());
    check_loans(twin.get_definition(), twin.take_snapshot());
    difference += forecast_jobs(twin, end_time, seed) - expected;
  }
  RecordProperty("bias", std::to_string(difference / kSeedCount));
  RecordProperty("unloaded", std::to_string(unloaded_difference / kSeedCount));
  EXPECT_NEAR(difference / kSeedCount, 0, 5);
  EXPECT_LT(unloaded_difference / kSeedCount, -50);
}

}  // namespace
}  // namespace twinwarp::plant
