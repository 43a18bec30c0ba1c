#include "node/stopped_disk.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/files.h"
#include "storage/conversion/conversion.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

class StoppedDiskTest : public testing::Test {
 protected:
  ~StoppedDiskTest() override { fs::remove_all(directory_); }

  const fs::path directory_ =
      fs::temp_directory_path() / fmt::format("stopped-test-{}", getpid());
};

TEST_F(StoppedDiskTest, ADamagedValueIsAbsent) {
  const fs::path source = directory_ / "node/database";
  ASSERT_TRUE(DiskStorage::open(source, [](auto) {}).ok());
  {
    const auto database = Database::open(source / kDatabaseName).value();
    WriteBatch batch;
    batch.put("a", "damaged");
    batch.put("b", "intact");
    ASSERT_TRUE(database->write(batch).ok());
    // A salvage moves each value to a file of its own.
    ASSERT_TRUE(database->mark_damaged().ok());
  }
  ASSERT_TRUE(Database::open(source / kDatabaseName).ok());
  const fs::path path = source / kDatabaseName / "values/61";
  std::string bytes = read_file(path).value();
  bytes.back() ^= 1;
  ASSERT_TRUE(write_file_durably(path, bytes).ok());

  const auto disk = StoppedDisk::open(source, directory_ / "copy").value();

  EXPECT_EQ(disk->read("a"), std::nullopt);
  EXPECT_EQ(disk->read("b"), "intact");
}

TEST_F(StoppedDiskTest, ADataDirectoryIncludesTheDatabasesThatWereSetAside) {
  for (const char* name : {"database", "lost-1", "restoring"})
    fs::create_directories(directory_ / name / kSegmentsName);
  EXPECT_THAT(
      find_databases(directory_).value(),
      testing::ElementsAre(directory_ / "database", directory_ / "lost-1"));
}

}  // namespace
}  // namespace twinwarp
