#include "node/backup_copier.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "cluster/settings.h"

namespace twinwarp {
namespace {

TEST(BackupCopierTest, AShorterBlockInARepairedFileLeavesNoSegmentUncovered) {
  constexpr SegmentIndex kEndIndex = 40;
  BackupArchive archive{.directory = std::filesystem::temp_directory_path() /
                                     fmt::format("backup-test-{}", getpid()),
                        .lp_count = 1};
  *archive.genesis.mutable_settings() = get_default_settings();
  const SegmentLayout layout = archive.get_layout();
  SegmentIndex block_length = 10;
  const EntryFetcher fetch_entry = [&](LpIndex lp,
                                       pb::BackupFile::Entry& entry) {
    const SegmentIndex index = layout.find_segment(lp, entry.end_time()).index;
    entry.set_segment("block");
    entry.set_later_segment_count(block_length - 1 - index % block_length);
    return absl::OkStatus();
  };
  ASSERT_TRUE(
      BackupCopier({fetch_entry}, archive)
          .copy_history(0, layout.get_begin_time({0, kEndIndex}), archive)
          .ok());
  std::filesystem::remove(archive.get_file_path({0, 10}));
  std::filesystem::remove(archive.get_file_path({0, 33}));
  block_length = 3;
  // No file is due for verification.
  archive.next_verified_index = kEndIndex;

  ASSERT_TRUE(BackupCopier({fetch_entry}, archive).repair_files(archive).ok());

  SegmentIndex covered_end = 0;
  for (SegmentIndex index = 0; index < kEndIndex; ++index) {
    const auto entry = archive.read_segments({0, index})->entries().at(0);
    if (!entry.segment().empty())
      covered_end = index + entry.later_segment_count() + 1;
    EXPECT_LT(index, covered_end);
  }
  std::filesystem::remove_all(archive.directory);
}

}  // namespace
}  // namespace twinwarp
