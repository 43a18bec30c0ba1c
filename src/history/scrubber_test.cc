#include "history/scrubber.h"

#include <gtest/gtest.h>

#include "history/segment_codec.h"
#include "storage/disk_storage_fixture.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

constexpr LpIndex kLpCount = 3;
constexpr SegmentIndex kSegmentCount = 2 * kSegmentsPerFile + 10;
constexpr Duration kDay = 24 * kHour;

class ScrubberTest : public DiskStorageFixture, public Clock {
 protected:
  void SetUp() override {
    restart_node();
    for (SegmentId id; id.lp < kLpCount; ++id.lp) {
      for (id.index = 0; id.index < kSegmentCount; ++id.index) {
        segments->store_segment(id, encode_segment({}, kMaxTime), {});
      }
    }
    ASSERT_TRUE(write_and_wait({}));
  }

  Time get_wall_time() const override { return time; }
  Time get_monotonic_time() const override { return time; }

  void restart_node() {
    if (storage) write_and_wait({});
    ASSERT_TRUE(reopen_storage().ok());
    segments.emplace(*storage);
    scrubber.emplace(*storage, *segments, tasks, options);
  }

  // Advances the clocks in ticks, in which the device takes no time.
  void run_for(Duration duration) {
    for (const Time end = time + duration; time < end; time += kTick) {
      tasks.get_running_time();
      scrubber->tick(commit_offset + time);
      while (wait_for_device(), tasks.has_tasks()) tasks.run_next_task();
    }
  }

  void wait_for_device() {
    bool is_done = false;
    storage->verify_segments({.lp = kLpCount, .indexes = {0}},
                             [&](const VerifyResult&) { is_done = true; });
    run_until([&] { return is_done; });
  }

  void damage_last_segment(const std::string& file) {
    const fs::path path = directory / "segments" / file;
    flip_bit(path, fs::file_size(path) - 1);
  }

  SegmentIndexSet find_missing(LpIndex lp) const {
    return segments->find_missing(lp, 0, kSegmentCount);
  }

  static constexpr Duration kTick = 10 * kMillisecond;
  Time time = 0;
  Duration commit_offset = 0;
  TaskQueue tasks{*this};
  ScrubberOptions options{.min_pass_interval = 2 * kSecond};
  std::optional<SegmentStore> segments;
  std::optional<Scrubber> scrubber;
};

TEST_F(ScrubberTest, FindsDamageThatOccursWhileTheNodeRuns) {
  run_for(kSecond);
  damage_last_segment("1/0");

  run_for(2 * kSecond);

  EXPECT_EQ(find_missing(1), SegmentIndexSet(127));
  EXPECT_EQ(segments->get_damaged_count(), 1);
  EXPECT_TRUE(scrubber->has_recent_damage());
  EXPECT_EQ(scrubber->count_unverified_segments(), 0);
}

TEST_F(ScrubberTest, ASegmentThatBecomesReadableAgainCountsAgain) {
  damage_last_segment("1/0");
  EXPECT_EQ(segments->read_encoded_segment({1, 127}), std::nullopt);
  restart_node();
  EXPECT_EQ(find_missing(1), SegmentIndexSet(127));

  damage_last_segment("1/0");

  EXPECT_EQ(segments->read_encoded_segment({1, 127}),
            encode_segment({}, kMaxTime));
  EXPECT_TRUE(find_missing(1).empty());
  EXPECT_EQ(segments->get_unsynced_copy_count(1), 1);
}

TEST_F(ScrubberTest, NoSegmentCountsAfterARestartUntilItIsVerified) {
  damage_last_segment("2/0");
  restart_node();
  EXPECT_EQ(scrubber->count_unverified_segments(), kLpCount * kSegmentCount);

  run_for(kTick);

  EXPECT_EQ(scrubber->count_unverified_segments(), 0);
  EXPECT_EQ(find_missing(2), SegmentIndexSet(127));
}

TEST_F(ScrubberTest, ChecksOnlyTheTablesOfOldFilesAfterARestart) {
  options.restart_content_bytes = 1;
  damage_last_segment("0/256");
  damage_last_segment("1/0");
  fs::remove(directory / "segments/2/0");
  fs::resize_file(directory / "segments/2/128",
                  fs::file_size(directory / "segments/2/128") - 1);
  restart_node();

  run_for(kTick);

  EXPECT_EQ(scrubber->count_unverified_segments(), 0);
  EXPECT_EQ(find_missing(0), SegmentIndexSet(kSegmentCount - 1));
  EXPECT_TRUE(find_missing(1).empty());
  EXPECT_EQ(find_missing(2).size(), kSegmentsPerFile + 1);
  run_for(kSecond);
  EXPECT_EQ(find_missing(1), SegmentIndexSet(127));
}

TEST_F(ScrubberTest, APassEndsAlthoughRestartsInterruptItAfterEachFile) {
  options.restart_content_bytes = 0;
  damage_last_segment("2/0");
  int restart_count = 0;
  for (; restart_count < 20 && find_missing(2).empty(); ++restart_count) {
    restart_node();
    run_for(2 * kTick);
  }

  EXPECT_EQ(find_missing(2), SegmentIndexSet(127));
  EXPECT_GE(restart_count, 3 * kLpCount);
}

TEST_F(ScrubberTest, SpeedsUpToFinishAPassInTime) {
  options.pass_duration = 10 * kTick;
  options.restart_content_bytes = 0;
  damage_last_segment("2/0");
  restart_node();

  run_for(options.pass_duration);

  EXPECT_EQ(find_missing(2), SegmentIndexSet(127));
}

TEST_F(ScrubberTest, NoSegmentCountsWhileThePassIsOverdue) {
  run_for(kSecond);
  commit_offset = 6 * kDay;
  run_for(kTick);
  EXPECT_EQ(scrubber->count_unverified_segments(), 0);

  scrubber->tick(time + (commit_offset = 8 * kDay));
  EXPECT_EQ(scrubber->count_unverified_segments(), kLpCount * kSegmentCount);

  run_for(kTick);
  EXPECT_EQ(scrubber->count_unverified_segments(), 0);
  EXPECT_LT(scrubber->get_age(), kSecond);
}

TEST_F(ScrubberTest, AwaitDurableWaitsForTheSyncOfASealedSegment) {
  bool is_synced = false;
  std::optional<bool> was_synced;
  segments->store_segment({0, kSegmentCount}, "x", [&] { is_synced = true; });

  segments->await_durable([&] { was_synced = is_synced; });

  run_until([&] { return was_synced.has_value(); });
  EXPECT_EQ(was_synced, true);
}

}  // namespace
}  // namespace twinwarp
