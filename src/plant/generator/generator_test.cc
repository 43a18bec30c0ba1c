#include "plant/generator/generator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/pending/disjoint_sets.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "plant/state/state.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

std::size_t count_components(const PlantDefinition& plant) {
  const ObjectIndex object_count = plant.objects.size();
  boost::disjoint_sets_with_storage<> sets(object_count);
  for (ObjectIndex index = 0; index < object_count; ++index) {
    const ObjectDefinition& object = plant.objects[index];
    for (const Link& link : object.outputs) sets.union_set(index, link.peer);
    if (object.is_device()) sets.union_set(index, object.station);
    if (object.pool != kNoObject) sets.union_set(index, object.pool);
  }
  std::set<std::size_t> roots;
  for (ObjectIndex index = 0; index < object_count; ++index) {
    roots.insert(sets.find_set(index));
  }
  return roots.size();
}

void check_structure(const PlantDefinition& plant,
                     const GeneratorOptions& options) {
  EXPECT_EQ(plant.objects.size(), options.object_count);
  EXPECT_EQ(plant.lp_count, options.lp_count);
  EXPECT_EQ(count_components(plant), 1);
  std::set<ObjectIndex> instrumented;
  for (const SensorDefinition& sensor : plant.sensors) {
    if (sensor.kind == SensorKind::kAnalog) instrumented.insert(sensor.object);
  }
  EXPECT_EQ(instrumented.size(), options.object_count);
}

TEST(GeneratorTest, SmallPlantsAreConnectedAndKeepShipping) {
  for (std::uint32_t count = 3; count < 1200; count += 1 + count / 6) {
    SCOPED_TRACE(fmt::format("object_count={}", count));
    const GeneratorOptions options = {
        count, 1 + count * 7 % std::min(count, 30U), count};
    TestPlant plant(unwrap_result(generate_plant(options)), Mode::kForecast);
    check_structure(plant.get_definition(), options);
    EXPECT_GT(plant.run_until(30 * kSecond).get_totals().shipped, 0);
    EXPECT_GT(
        plant.run_until(50 * kMinute).measure_until(kHour).plant.job_count, 50);
    EXPECT_THAT(plant.list_deadlocks(), testing::IsEmpty());
  }
}

TEST(GeneratorTest, OutputDependsOnlyOnTheOptions) {
  EXPECT_EQ(generate_plant({500, 5, 1}), generate_plant({500, 5, 1}));
  EXPECT_NE(generate_plant({500, 5, 1}), generate_plant({500, 5, 2}));
  EXPECT_THAT(generate_plant({10, 11, 1}).status().ToString(),
              testing::HasSubstr("lps=11"));
}

TEST(GeneratorTest, ConveyorCouplingReplacesOnlyTheTransfers) {
  const auto parse_objects = [](LineCoupling coupling) {
    return nlohmann::json::parse(
        unwrap_result(generate_plant({2000, 10, 1, coupling})))["objects"];
  };
  const nlohmann::json reference = parse_objects(LineCoupling::kTransfer);
  const nlohmann::json coupled = parse_objects(LineCoupling::kConveyor);
  const auto get_travel_time = [](const nlohmann::json& object) {
    return unwrap_result(
        parse_duration(object["travel_time"].get<std::string>()));
  };
  ASSERT_EQ(coupled.size(), reference.size());
  std::size_t transfer_count = 0;
  for (std::size_t index = 0; index < reference.size(); ++index) {
    nlohmann::json expected = reference[index];
    const nlohmann::json& actual = coupled[index];
    if (expected["type"] == "transfer") {
      ++transfer_count;
      EXPECT_EQ(20 * get_travel_time(actual), get_travel_time(expected));
      expected.update({{"name", actual["name"]},
                       {"type", "conveyor"},
                       {"capacity", 3},
                       {"travel_time", actual["travel_time"]}});
    }
    // An object's name contains its type.
    if (expected.contains("next")) expected["next"] = actual["next"];
    EXPECT_EQ(actual, expected);
  }
  EXPECT_EQ(transfer_count, 270);
}

TEST(GeneratorTest, ReadersAndLineCountersAddOnlySensors) {
  const auto parse_file = [](const GeneratorOptions& options) {
    return nlohmann::json::parse(unwrap_result(generate_plant(options)));
  };
  const nlohmann::json plain = parse_file({6000, 10, 1});
  const nlohmann::json instrumented = parse_file(
      {6000, 10, 1, LineCoupling::kTransfer, 0.1, /*has_line_counters=*/true});
  EXPECT_EQ(instrumented["objects"], plain["objects"]);
  EXPECT_EQ(parse_plant(instrumented.dump()).status(), absl::OkStatus());
  std::set<std::string> counted_lines;
  double reader_count = 0;
  for (const nlohmann::json& sensor : instrumented["sensors"]) {
    const std::string object = sensor["object"];
    if (sensor["kind"] == "counter") {
      counted_lines.insert(object.substr(0, object.find('.')));
    }
    if (sensor["kind"] == "body_id" &&
        object.find("buffer") == std::string::npos) {
      ++reader_count;
    }
  }
  const auto station_count =
      std::ranges::count_if(plain["objects"], [](const nlohmann::json& object) {
        return object.contains("cycle_time");
      });
  EXPECT_EQ(counted_lines.size(), 300);
  EXPECT_NEAR(reader_count / static_cast<double>(station_count), 0.1, 0.02);
  EXPECT_THAT(generate_plant({10, 1, 1, LineCoupling::kTransfer, 2})
                  .status()
                  .ToString(),
              testing::HasSubstr("reader-share=2"));
}

// bench/reference_plant.py measures a whole shift.
TEST(GeneratorTest, ReferencePlantHasEveryTypeAndTheRequiredTraffic) {
  constexpr std::uint32_t kLpsPerNode = 5;
  constexpr Duration kDuration = 2 * kMinute;
  TestPlant plant(unwrap_result(generate_plant({})), Mode::kForecast);
  const PlantDefinition& definition = plant.get_definition();
  check_structure(definition, {});
  std::set<ObjectType> types;
  std::uint64_t remote_count = 0;
  for (const ObjectState& state :
       plant.run_until(kDuration).take_snapshot().objects) {
    const ObjectDefinition& object = definition.objects[state.object];
    types.insert(object.type);
    for (std::size_t output = 0; output < object.outputs.size(); ++output) {
      const std::uint32_t lp =
          definition.objects[object.outputs[output].peer].lp;
      if (lp / kLpsPerNode == object.lp / kLpsPerNode) continue;
      remote_count += StateView(state.bytes).get_outputs()[output].sent_count;
    }
  }
  // Every declared type but the last: the reference plant has no crew.
  EXPECT_EQ(types.size(), static_cast<std::size_t>(ObjectType::kCrew));
  const std::uint64_t handoff_count = plant.get_totals().handoff_count;
  EXPECT_GE(handoff_count * (8 * kHour / kDuration), 25000000);
  // The share in the first minutes exceeds that of a shift, which must be 3%.
  EXPECT_GE(100 * remote_count, 4 * handoff_count);
}

}  // namespace
}  // namespace twinwarp::plant
