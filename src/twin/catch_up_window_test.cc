#include "twin/catch_up_window.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

class CatchUpWindowTest : public testing::Test {
 protected:
  // Makes GVT trail the closed time for the rest of the test.
  void start_backlog() {
    wave_.set_close_time(kHour);
    window_.record_wave(wave_, statistics_, running_time_);
    running_time_ += 2 * kSecond;
  }
  // Returns the width afterwards. The event counts are those of each wave.
  Duration record_waves(int wave_count, std::uint64_t executed_count,
                        std::uint64_t rolled_back_count) {
    for (int index = 0; index < wave_count; ++index) {
      statistics_.executed_count += executed_count;
      statistics_.rolled_back_count += rolled_back_count;
      running_time_ += 10 * kMillisecond;
      if (advances_gvt_) {
        wave_.set_final_time(wave_.final_time() + window_.get_width());
      }
      wave_.set_close_time(std::max(wave_.close_time(), wave_.final_time()));
      window_.record_wave(wave_, statistics_, running_time_);
    }
    return window_.get_width();
  }

  CatchUpWindow window_;
  TimeWarpStatistics statistics_;
  pb::Directive::Wave wave_;
  Time running_time_ = 0;
  bool advances_gvt_ = true;
};

TEST_F(CatchUpWindowTest, ClosesInARollbackStormAndReopensAfterIt) {
  start_backlog();
  EXPECT_LE(record_waves(7, 50000, 48000), 100 * kMillisecond);
  EXPECT_EQ(record_waves(2, 50000, 48000), CatchUpWindow::kMinWidth);
  EXPECT_LT(record_waves(1, 2000, 0), 2 * CatchUpWindow::kMinWidth);
  EXPECT_EQ(record_waves(40, 2000, 0), CatchUpWindow::kMaxWidth);
}

TEST_F(CatchUpWindowTest, StaysOpenIfRollbacksAreFewOrASmallShare) {
  start_backlog();
  EXPECT_EQ(record_waves(10, 500, 490), CatchUpWindow::kMaxWidth);
  EXPECT_EQ(record_waves(10, 50000, 10000), CatchUpWindow::kMaxWidth);
}

TEST_F(CatchUpWindowTest, StaysOpenIfRollbacksDoNotDelayGvt) {
  EXPECT_EQ(record_waves(100, 50000, 48000), CatchUpWindow::kMaxWidth);
}

TEST_F(CatchUpWindowTest, ClosesInAStormThatStopsGvt) {
  start_backlog();
  advances_gvt_ = false;
  EXPECT_EQ(record_waves(9, 50000, 48000), CatchUpWindow::kMinWidth);
}

TEST_F(CatchUpWindowTest, SlowWavesAdvanceGvtFasterThanWallClock) {
  start_backlog();
  wave_.set_mean_duration(140 * kMillisecond);
  EXPECT_EQ(record_waves(20, 50000, 48000), 840 * kMillisecond);
}

TEST_F(CatchUpWindowTest, AdoptsAPeersWidthWithoutRequestingIt) {
  wave_.set_window_width(kSecond);
  EXPECT_EQ(record_waves(1, 2000, 0), kSecond);
  EXPECT_EQ(window_.get_requested_width(), CatchUpWindow::kMaxWidth);
}

TEST_F(CatchUpWindowTest, KeepsItsWidthForTheEngineOfTheNextEpoch) {
  start_backlog();
  record_waves(1, 9000, 8000);

  window_.start_engine();
  statistics_ = {};
  start_backlog();

  EXPECT_EQ(record_waves(1, 3000, 2000), CatchUpWindow::kMaxWidth / 4);
}

}  // namespace
}  // namespace twinwarp
