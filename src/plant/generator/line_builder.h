#pragma once

// The building blocks of a generated plant.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "plant/definition/definition.h"
#include "plant/definition/random.h"
#include "plant/file/partition.h"
#include "plant/generator/generator.h"

namespace twinwarp::plant {

struct GeneratedSensor {
  std::string_view name;
  // JSON members, without braces.
  std::string fields;
};

struct GeneratedObject {
  std::string name;
  std::string area;
  ObjectType type = ObjectType::kStation;
  std::uint32_t x = 0;
  std::uint32_t y = 0;
  // JSON members, each with a leading comma.
  std::string fields;
  std::vector<ObjectIndex> successors;
  std::vector<GeneratedSensor> sensors;
};

struct GeneratedPlant {
  void link_objects(ObjectIndex sender, ObjectIndex receiver,
                    Duration delay = 0) {
    objects[sender].successors.push_back(receiver);
    couplings.push_back({sender, receiver, delay});
  }
  // Returns a value from `min` to `max`, inclusive.
  std::uint32_t draw_integer(std::uint32_t min, std::uint32_t max) {
    return min +
           static_cast<std::uint32_t>(random.draw_value() * (max - min + 1));
  }

  GeneratorOptions options;
  UniformSequence random;
  // What the plant takes for one nominal second.
  Duration time_unit = kSecond;
  std::vector<GeneratedObject> objects;
  std::vector<Coupling> couplings;
  // The fleet that new AGV routes use, and how many more it can serve.
  ObjectIndex fleet = kNoObject;
  std::uint32_t fleet_route_count = 0;
};

// The bits of LinePlan::features.
enum LineFeature : unsigned {
  kAssemblyFeature = 1,
  kRobotFeature = 2,
  kAgvFeature = 4,
  kOvenFeature = 8,
  kPaintFeature = 16,
  kInspectionFeature = 32,
  kSplitFeature = 64,
};

struct LinePlan {
  std::string name;
  std::string area;
  std::uint32_t x = 0;
  std::uint32_t y = 0;
  // At least 3, plus one for each predecessor.
  std::uint32_t object_count = 0;
  // A feature for which there are too few objects is left out.
  unsigned features = 0;
  // The exits of the lines that supply this one; without any it has a source.
  std::vector<ObjectIndex> predecessors;
  bool has_sink = false;
};

// Appends exactly plan.object_count objects. Returns the last one of the flow.
ObjectIndex build_line(GeneratedPlant& plant, const LinePlan& plan);

}  // namespace twinwarp::plant
