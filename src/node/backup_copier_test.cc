#include "node/backup_copier.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "cluster/settings.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

class BackupCopierTest : public testing::Test {
 protected:
  BackupCopierTest() {
    *archive_.genesis.mutable_settings() = get_default_settings();
    archive_.genesis.set_format_version(kFormatVersion);
  }
  ~BackupCopierTest() override { fs::remove_all(archive_.directory); }

  std::string create_segment(Time end_time) const {
    return fmt::format("{:<{}}", end_time, segment_size_);
  }

  BackupCopier create_copier(RecordCopier copy_records = {}) {
    return {{[this](LpIndex, pb::BackupFile::Entry& entry) {
              if (entry.end_time() <= expired_time_)
                return absl::OutOfRangeError("expired");
              if (lost_indexes_.contains(archive_.get_layout()
                                             .find_segment(0, entry.end_time())
                                             .index))
                return absl::UnavailableError(
                    "no reachable node has an intact copy of it");
              entry.set_segment(create_segment(entry.end_time()));
              return absl::OkStatus();
            }},
            archive_,
            std::move(copy_records)};
  }

  Time get_begin_time(SegmentIndex index) const {
    return archive_.get_layout().get_begin_time({0, index});
  }

  void copy_segments(SegmentIndex end_index) {
    ASSERT_TRUE(create_copier()
                    .copy_history(archive_.interval.last_time,
                                  get_begin_time(end_index), archive_)
                    .ok());
  }

  void expect_segments(SegmentIndex end_index) {
    BackupSegmentFiles files(archive_);
    for (SegmentIndex index = 0; index < end_index; ++index) {
      const pb::BackupFile file = files.read_segments({0, index}).value();
      ASSERT_TRUE(file.entries().contains(0)) << index;
      EXPECT_EQ(file.entries().at(0).segment(),
                create_segment(get_begin_time(index + 1)));
    }
  }

  std::ptrdiff_t count_files(const char* directory) const {
    std::error_code error;
    return std::distance(
        fs::directory_iterator(archive_.directory / directory, error), {});
  }

  BackupArchive archive_{.directory = fs::temp_directory_path() /
                                      fmt::format("backup-test-{}", getpid()),
                         .lp_count = 1};
  std::size_t segment_size_ = 100;
  Time expired_time_ = kMinTime;
  std::set<SegmentIndex> lost_indexes_;
};

TEST_F(BackupCopierTest, SmallSegmentsSharePacks) {
  copy_segments(100);
  copy_segments(300);
  EXPECT_EQ(count_files("segments/packs"), 3);
  EXPECT_EQ(count_files("segments/0"), 0);
  expect_segments(300);
}

TEST_F(BackupCopierTest, RecordsAreCopiedOnceBeforeTheFirstManifest) {
  int call_count = 0;
  BackupCopier copier = create_copier([&](BackupArchive& archive) {
    EXPECT_FALSE(archive.has_manifest());
    archive.records_time = ++call_count;
  });
  lost_indexes_ = {50};
  EXPECT_FALSE(copier.copy_history(0, get_begin_time(100), archive_).ok());
  EXPECT_EQ(BackupArchive::open(archive_.directory)->records_time, 1);
}

TEST_F(BackupCopierTest, AnIntervalBeginsAfterEachLostSegment) {
  lost_indexes_ = {0, 30, 31, 70};
  BackupCopier copier = create_copier();
  ASSERT_TRUE(is_lost_segment_error(
      copier.copy_history(0, get_begin_time(100), archive_)));
  ASSERT_TRUE(
      copier.copy_around_lost_segments(get_begin_time(100), archive_).ok());
  std::vector<std::pair<Time, Time>> intervals;
  for (const BackupInterval interval :
       BackupArchive::open(archive_.directory)->list_intervals())
    intervals.emplace_back(interval.first_time, interval.last_time);
  const std::vector<std::pair<Time, Time>> expected = {
      {get_begin_time(2), get_begin_time(30)},
      {get_begin_time(33), get_begin_time(70)},
      {get_begin_time(72), get_begin_time(100)}};
  EXPECT_EQ(intervals, expected);
  EXPECT_TRUE(copier.repair_files(archive_).ok());
}

TEST_F(BackupCopierTest, ALargePackIsSplitAndItsOldCopyIsIgnored) {
  segment_size_ = BackupSegmentFiles::kMaxPackedBytes / 16;
  const fs::path pack = archive_.directory / "segments/packs/0-0";
  ASSERT_TRUE(create_copier()
                  .copy_history(0, get_begin_time(10) - kSecond, archive_)
                  .ok());
  fs::copy(pack, archive_.directory / "copy");
  copy_segments(20);
  EXPECT_EQ(count_files("segments/packs"), 0);
  EXPECT_EQ(count_files("segments/0"), 20);

  fs::rename(archive_.directory / "copy", pack);
  expect_segments(20);
  copy_segments(21);
  expect_segments(21);
}

TEST_F(BackupCopierTest, PacksContinueTheSingleFilesOfAnEarlierFormat) {
  archive_.genesis.set_format_version(4);
  copy_segments(100);
  EXPECT_EQ(count_files("segments/packs"), 0);
  archive_.genesis.set_format_version(kFormatVersion);
  copy_segments(200);
  EXPECT_EQ(count_files("segments/0"), 128);
  EXPECT_EQ(count_files("segments/packs"), 1);
  expect_segments(200);
}

TEST_F(BackupCopierTest, ALostPackIsNoticedAfterItHasGotNewHistory) {
  copy_segments(100);
  fs::remove(archive_.directory / "segments/packs/0-0");
  expired_time_ = get_begin_time(50);
  // No file is due for verification.
  archive_.next_verified_index = 200;
  BackupCopier copier = create_copier();
  ASSERT_TRUE(
      copier.copy_history(get_begin_time(100), get_begin_time(110), archive_)
          .ok());
  EXPECT_TRUE(absl::IsDataLoss(copier.repair_files(archive_)));

  expired_time_ = kMinTime;
  ASSERT_TRUE(create_copier().repair_files(archive_).ok());
  expect_segments(110);
}

TEST_F(BackupCopierTest, AShorterBlockInARepairedFileLeavesNoSegmentUncovered) {
  constexpr SegmentIndex kEndIndex = 40;
  archive_.genesis.set_format_version(4);
  const SegmentLayout layout = archive_.get_layout();
  SegmentIndex block_length = 10;
  const EntryFetcher fetch_entry = [&](LpIndex lp,
                                       pb::BackupFile::Entry& entry) {
    const SegmentIndex index = layout.find_segment(lp, entry.end_time()).index;
    entry.set_segment("block");
    entry.set_later_segment_count(block_length - 1 - index % block_length);
    return absl::OkStatus();
  };
  ASSERT_TRUE(
      BackupCopier({fetch_entry}, archive_)
          .copy_history(0, layout.get_begin_time({0, kEndIndex}), archive_)
          .ok());
  fs::remove(archive_.directory / "segments/0/10-0");
  fs::remove(archive_.directory / "segments/0/33-0");
  block_length = 3;
  // No file is due for verification.
  archive_.next_verified_index = kEndIndex;

  ASSERT_TRUE(
      BackupCopier({fetch_entry}, archive_).repair_files(archive_).ok());

  SegmentIndex covered_end = 0;
  for (SegmentIndex index = 0; index < kEndIndex; ++index) {
    const auto entry =
        BackupSegmentFiles(archive_).read_segments({0, index})->entries().at(0);
    if (!entry.segment().empty())
      covered_end = index + entry.later_segment_count() + 1;
    EXPECT_LT(index, covered_end);
  }
}

}  // namespace
}  // namespace twinwarp
