// Gates on parallel branches and in loops.

#include <gtest/gtest.h>

#include <set>

#include "plant/testing/random_plant.h"
#include "plant/tracking/test_line.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

Json link_object(Json object, const std::vector<std::string>& successors) {
  object["next"] = successors;
  return object;
}

// With one body a minute, "b" is a standby.
std::string format_standby_plant(const std::vector<Json>& sensors) {
  return format_series(
      {link_object(create_station("weld", 20 * kSecond), {"a", "b"}),
       link_object(create_station("a", 20 * kSecond), {"out"}),
       create_station("b", 20 * kSecond)},
      sensors);
}

// Reports the body `number` to a counter or a reader.
void report_body(TestPlant& plant, Duration time, const std::string& sensor,
                 int number) {
  plant.add_reading(time, sensor,
                    sensor.ends_with("counter")
                        ? Value::from_number(number)
                        : Value::from_string(fmt::format("V{}", number)));
}

TEST(BranchTest, PartWaitsForAFreeStationWithAReader) {
  for (const std::string kind : {"counter", "body_id"}) {
    SCOPED_TRACE(kind);
    TestPlant plant(format_standby_plant({create_sensor("weld", kind),
                                          create_sensor("a", "body_id"),
                                          create_sensor("b", "body_id")}));
    for (int number = 0; number < 100; ++number) {
      const Duration time = number * kMinute + kSecond;
      report_body(plant, time + (kind == "counter" ? 20 * kSecond : 0),
                  "weld." + kind, number);
      report_body(plant, time + 21 * kSecond, "a.body_id", number);
    }
    EXPECT_EQ(plant.run_until(100 * kMinute).get_totals().shipped, 100);
    EXPECT_EQ(plant.count_departed("b"), 0);
  }
}

TEST(BranchTest, PartsBypassAReaderThatStaysSilent) {
  TestPlant plant(format_standby_plant({create_sensor("a", "body_id")}));
  report_body(plant, kSecond, "a.body_id", 1);
  EXPECT_NEAR(plant.run_until(kHour).count_departed("b"), 180, 5);
}

TEST(BranchTest, WithdrawalLeavesALoop) {
  for (const int share : {10, 40}) {
    SCOPED_TRACE(share);
    Json audit = link_object(create_station("audit", kSecond), {"out", "sand"});
    audit["routing"] = "percentage";
    audit["shares"] = {{"out", 100 - share}, {"sand", share}};
    TestPlant plant(format_series(
        {create_station("load", 50 * kSecond), create_station("booth", kSecond),
         audit, link_object(create_station("sand", kSecond), {"booth"})},
        {create_sensor("in", "body_id")}));
    report_body(plant, kMinute, "in.body_id", 1);
    plant.add_reading(2 * kMinute, "in.body_id", Value::from_bad_quality());
    for (int number = 1; number <= 30; ++number)
      report_body(plant, (number + 7) * kMinute, "in.body_id", number);
    EXPECT_EQ(plant.run_until(kHour).get_totals().shipped, 30);
    EXPECT_GE(count_departures(StateView(plant.get_bytes("booth")), 0), 30);
  }
}

// Three of ten bodies pass the loop once.
TEST(BranchTest, ReadersInAPercentageLoopLeaveNoQueue) {
  Json booth =
      link_object(create_station("booth", 10 * kSecond), {"out", "sand"});
  booth["routing"] = "percentage";
  booth["shares"] = {{"out", 70}, {"sand", 30}};
  for (const std::string reader : {"booth", "sand"}) {
    TestPlant plant(format_series(
        {create_buffer("queue", 20), booth,
         link_object(create_station("sand", 10 * kSecond), {"queue"})},
        {create_sensor("in", "body_id"), create_sensor(reader, "body_id")}));
    for (int number = 1; number <= 300; ++number) {
      Duration time = number * kMinute;
      report_body(plant, time++, "in.body_id", number);
      for (const std::string station : {"booth", "sand", "booth"}) {
        if (station == reader)
          report_body(plant, time, reader + ".body_id", number);
        if (number % 10 >= 3) break;
        time += 10 * kSecond;
      }
    }
    EXPECT_NEAR(plant.run_until(kShift).get_totals().shipped, 300, 3) << reader;
  }
}

// Each 20th body passes a lane again, 10 minutes later.
TEST(BranchTest, ReadersOnTheLanesOfARepaintLoopLoseNoJobs) {
  Json check = link_object(create_station("check", 20 * kSecond), {"out"});
  check.update(
      {{"type", "inspection"}, {"rework", "sand"}, {"rework_rate", 0.05}});
  TestPlant plant(format_series(
      {link_object(create_buffer("bank", 40), {"a", "b"}),
       link_object(create_station("a", 50 * kSecond), {"check"}),
       create_station("b", 50 * kSecond), check,
       link_object(create_station("sand", kMinute), {"bank"})},
      {create_sensor("in", "body_id"), create_sensor("a", "body_id"),
       create_sensor("b", "body_id")}));
  for (int number = 1; number <= 600; ++number) {
    const Duration time = number * kMinute;
    report_body(plant, time - kSecond, "in.body_id", number);
    report_body(plant, time, number % 2 == 0 ? "a.body_id" : "b.body_id",
                number);
    if (number % 20 == 1)
      report_body(plant, time + 630 * kSecond, "a.body_id", number);
  }
  EXPECT_NEAR(plant.run_until(11 * kHour).get_totals().shipped, 600, 3);
}

// Returns the objects that a correction from `start` can reach.
std::set<ObjectIndex> list_corrected_objects(const ObjectDefinitions& objects,
                                             ObjectIndex start,
                                             bool is_upstream) {
  std::set<ObjectIndex> reached;
  for (std::vector<ObjectIndex> stack = {start}; !stack.empty();) {
    const ObjectDefinition& object = objects[stack.back()];
    stack.pop_back();
    for (const Link& link : is_upstream ? object.inputs : object.outputs) {
      if (can_forward_correction(object, objects[link.peer], is_upstream) &&
          reached.insert(link.peer).second) {
        stack.push_back(link.peer);
      }
    }
  }
  return reached;
}

TEST(BranchTest, CorrectionsReachTheSinkAndVisitNoObjectTwice) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const auto plant = RandomPlant(seed).draw_definition();
    const ObjectDefinitions& objects = plant->objects;
    for (ObjectIndex index = 0; index < objects.size(); ++index) {
      for (const bool is_upstream : {false, true}) {
        ASSERT_FALSE(list_corrected_objects(objects, index, is_upstream)
                         .contains(index));
      }
    }
    ASSERT_TRUE(std::ranges::any_of(
        list_corrected_objects(objects, 0, false), [&](ObjectIndex index) {
          return objects[index].type == ObjectType::kSink;
        }));
  }
}

}  // namespace
}  // namespace twinwarp::plant
