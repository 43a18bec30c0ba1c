#include "twin/catch_up_window.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

class CatchUpWindowTest : public testing::Test {
 protected:
  // Returns the width afterwards. The event counts are those of each advance.
  Duration record_advances(int advance_count, std::uint64_t executed_count,
                           std::uint64_t rolled_back_count) {
    for (int index = 0; index < advance_count; ++index) {
      statistics_.executed_count += executed_count;
      statistics_.rolled_back_count += rolled_back_count;
      window_.record_advance(statistics_);
    }
    return window_.get_width();
  }

  CatchUpWindow window_;
  TimeWarpStatistics statistics_;
};

TEST_F(CatchUpWindowTest, ClosesInARollbackStormAndReopensAfterIt) {
  EXPECT_EQ(record_advances(7, 50000, 48000), CatchUpWindow::kMinWidth);
  EXPECT_LT(record_advances(1, 2000, 0), 2 * CatchUpWindow::kMinWidth);
  EXPECT_EQ(record_advances(40, 2000, 0), CatchUpWindow::kMaxWidth);
}

TEST_F(CatchUpWindowTest, StaysOpenIfRollbacksAreFewOrASmallShare) {
  EXPECT_EQ(record_advances(10, 500, 490), CatchUpWindow::kMaxWidth);
  EXPECT_EQ(record_advances(10, 50000, 10000), CatchUpWindow::kMaxWidth);
}

TEST(CatchUpWindowEpochTest, KeepsItsWidthForTheEngineOfTheNextEpoch) {
  CatchUpWindow window;
  window.record_advance({.executed_count = 9000, .rolled_back_count = 8000});

  window.start_engine();
  window.record_advance({.executed_count = 3000, .rolled_back_count = 2000});

  EXPECT_EQ(window.get_width(), CatchUpWindow::kMaxWidth / 4);
}

}  // namespace
}  // namespace twinwarp
