#include "plant/definition/event_rate.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "plant/changes/changes.h"
#include "plant/file/plant_file.h"

namespace twinwarp::plant {
namespace {

class EventRateTest : public testing::Test {
 protected:
  // Returns the error after `changes` and those of earlier calls.
  std::string check_changes(const char* changes) {
    is_faster_ = apply_rate_changes(
        *plant_,
        convert_changes(*plant_, nlohmann::json::parse(changes), 0).value(),
        overrides_);
    return std::string(check_event_rate(*plant_, overrides_, 5).message());
  }

  std::shared_ptr<const PlantDefinition> plant_ =
      parse_plant(R"({"format": 1, "objects": [
    {"name": "in", "type": "source", "next": ["oven"]},
    {"name": "oven", "type": "oven", "capacity": 50, "dwell_time": "1h", "next": ["belt"]},
    {"name": "belt", "type": "conveyor", "capacity": 10, "travel_time": "1m", "next": ["out"]},
    {"name": "out", "type": "sink"}]})")
          .value();
  ParameterOverrides overrides_;
  bool is_faster_ = false;
};

TEST_F(EventRateTest, TheSlowestObjectOfALineBoundsItsRate) {
  EXPECT_EQ(
      check_changes(R"([{"object": "belt", "set": {"travel_time": "1ms"}}])"),
      "");
  EXPECT_TRUE(is_faster_);
  EXPECT_THAT(
      check_changes(R"([{"object": "oven", "set": {"dwell_time": "1ms"}}])"),
      testing::StartsWith(R"(object "in" would cause up to 25000 events/s)"));
  EXPECT_EQ(
      check_changes(R"([{"object": "belt", "set": {"travel_time": "1s"}}])"),
      "");
  EXPECT_FALSE(is_faster_);
}

TEST_F(EventRateTest, WideDistributionCountsByItsUsualSamples) {
  EXPECT_THAT(check_changes(R"([{"object": "oven", "set": {
                  "mtbf": "lognormal 1ms 87600h"}}])"),
              testing::HasSubstr("events/s"));
}

TEST_F(EventRateTest, RemovedObjectNoLongerBoundsItsLine) {
  EXPECT_EQ(check_changes(R"([{"object": "oven", "remove": true}])"), "");
  EXPECT_TRUE(is_faster_);
  EXPECT_DOUBLE_EQ(bound_part_rates(*plant_, overrides_)[0], 10.0 / 60);
}

TEST_F(EventRateTest, CapacityIsLimitedOnlyBehindAnUnlimitedSource) {
  plant_ = parse_plant(R"({"format": 1, "objects": [
    {"name": "in", "type": "source", "next": ["store"]},
    {"name": "store", "type": "buffer", "capacity": 5, "next": ["weld"]},
    {"name": "weld", "type": "station", "cycle_time": "1m", "next": ["yard"]},
    {"name": "yard", "type": "buffer", "capacity": 5, "next": ["out"]},
    {"name": "out", "type": "sink"},
    {"name": "unused", "type": "sink"}]})")
               .value();
  EXPECT_EQ(check_changes(R"([{"object": "yard", "set": {"capacity": 1000000}},
                {"object": "store", "set": {"capacity": 199999}}])"),
            "");
  EXPECT_THAT(
      check_changes(R"([{"object": "store", "set": {"capacity": 200000}}])"),
      testing::StartsWith(R"(source "in" would supply more than 200000)"));
  EXPECT_TRUE(is_faster_);
}

}  // namespace
}  // namespace twinwarp::plant
