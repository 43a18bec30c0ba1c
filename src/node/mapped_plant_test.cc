#include "node/mapped_plant.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

namespace twinwarp {
namespace {

bool has_unnamed_mapping() {
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.find("/#") != std::string::npos) return true;
  }
  return false;
}

TEST(MappedPlantTest, KeepsTheContentsAndReleasesTheFile) {
  const auto directory = std::filesystem::temp_directory_path();
  if (std::filesystem::space(directory).available < kMinFreeDiskBytes)
    GTEST_SKIP();
  auto definition = std::make_shared<plant::PlantDefinition>();
  for (SensorIndex index = 0; index < 20'000; ++index)
    definition->objects.emplace_back().sensors = {index};
  definition = map_to_file(std::move(definition), directory);
  for (int attempt = 0; !has_unnamed_mapping(); ++attempt) {
    ASSERT_LT(attempt, 6000);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  for (SensorIndex index = 0; index < definition->objects.size(); ++index)
    ASSERT_EQ(definition->objects[index].sensors.at(0), index);
  definition.reset();
  EXPECT_FALSE(has_unnamed_mapping());
}

}  // namespace
}  // namespace twinwarp
