#include "storage/segment_directory.h"

#include <gtest/gtest.h>

#include "base/system_clock.h"
#include "storage/disk_storage_fixture.h"

namespace twinwarp {
namespace {

using SegmentDirectoryTest = DiskStorageFixture;

// Listing the LPs for each range takes over a hundred times as long.
TEST_F(SegmentDirectoryTest, ErasingTheGapsBetweenManyLpsListsThemOnce) {
  constexpr std::uint64_t kLpCount = 2000;
  const std::filesystem::path root = directory / "lps";
  for (std::uint64_t lp = 0; lp < kLpCount; lp += 2)
    std::filesystem::create_directories(root / std::to_string(lp));
  SegmentDirectory segments(root);
  const Duration start_time = get_thread_cpu_time();

  for (std::uint64_t lp = 1; lp < kLpCount; lp += 2) {
    ASSERT_TRUE(
        segments
            .erase_segments(get_segment_key(lp, 0), get_segment_key(lp + 1, 0))
            .ok());
  }

  EXPECT_LT(get_thread_cpu_time() - start_time, kSecond);
  EXPECT_EQ(list_numbered_files(root).value().size(), kLpCount / 2);
}

}  // namespace
}  // namespace twinwarp
