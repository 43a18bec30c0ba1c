#include "scenario/run/object_placement.h"

#include <gtest/gtest.h>

#include <map>
#include <nlohmann/json.hpp>

#include "plant/file/plant_file.h"

namespace twinwarp {
namespace {

constexpr int kPlacedLineCount = 12;
constexpr std::size_t kPlacedObjectCount = 2 + 7 * kPlacedLineCount;

// Each LP has a line with an AGV route, and a line without. The routes share
// two fleets, so each of those has a group of 19 objects.
plant::PlantDefinition create_shared_fleet_plant() {
  nlohmann::json objects;
  for (const char* name : {"fleet-0", "fleet-1"}) {
    objects.push_back({{"name", name},
                       {"type", "agv_fleet"},
                       {"count", 4},
                       {"speed", 1},
                       {"lp", 0}});
  }
  for (int lp = 0; lp < kPlacedLineCount; ++lp) {
    const auto add_object = [&](nlohmann::json object) {
      object["name"] = std::to_string(objects.size());
      object["lp"] = lp;
      if (object["type"] != "sink")
        object["next"] = std::to_string(objects.size() + 1);
      objects.push_back(object);
    };
    add_object({{"type", "source"}});
    add_object({{"type", "agv"},
                {"fleet", "fleet-" + std::to_string(lp % 2)},
                {"length", 10},
                {"capacity", 2}});
    add_object({{"type", "sink"}});
    add_object({{"type", "source"}});
    add_object({{"type", "station"}, {"cycle_time", "40s"}});
    add_object({{"type", "station"}, {"cycle_time", "40s"}});
    add_object({{"type", "sink"}});
  }
  return *plant::parse_plant(
              nlohmann::json{{"format", 1}, {"objects", objects}}.dump())
              .value();
}

class ObjectPlacementTest : public testing::Test {
 protected:
  const plant::PlantDefinition definition_ = create_shared_fleet_plant();
  const std::vector<WorkerIndex> lp_workers_ = {0, 0, 0, 1, 1, 1,
                                                2, 2, 2, 3, 3, 3};
};

TEST_F(ObjectPlacementTest, RoutesJoinTheirFleetAndWorkersStayBalanced) {
  const ObjectPlacement placement = place_objects(definition_, lp_workers_, 19);

  EXPECT_TRUE(placement.is_regrouped);
  EXPECT_NE(placement.owners[0], placement.owners[1]);
  std::map<WorkerIndex, int> object_counts;
  for (ObjectIndex object = 0; object < kPlacedObjectCount; ++object) {
    ++object_counts[placement.owners[object]];
    const ObjectIndex fleet = definition_.objects[object].pool;
    if (fleet == plant::kNoObject) continue;
    EXPECT_EQ(placement.owners[object], placement.owners[fleet]);
    EXPECT_EQ(placement.blocks[object], placement.blocks[fleet]);
  }
  ASSERT_EQ(object_counts.size(), 4);
  for (const auto& [worker, count] : object_counts)
    EXPECT_NEAR(count, kPlacedObjectCount / 4.0, 4);
}

TEST_F(ObjectPlacementTest, LargerGroupsStayInTheirLps) {
  const ObjectPlacement placement = place_objects(definition_, lp_workers_, 18);

  EXPECT_FALSE(placement.is_regrouped);
  for (ObjectIndex object = 0; object < kPlacedObjectCount; ++object) {
    EXPECT_EQ(placement.owners[object],
              lp_workers_[definition_.objects[object].lp]);
  }
}

}  // namespace
}  // namespace twinwarp
