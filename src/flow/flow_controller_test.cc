#include "flow/flow_controller.h"

#include <gtest/gtest.h>

#include "flow/admission_queue.h"

namespace twinwarp {
namespace {

class FlowControllerTest : public testing::Test {
 protected:
  FlowControllerTest() {
    report_.mutable_limit()->set_reason(pb::FlowLimit::INGEST_RATE);
  }

  // The lowest watermark advances at `speed` times real time.
  void run_for(Duration duration, int speed, Duration simulation_backlog = 0) {
    constexpr Duration kWaveInterval = 10 * kMillisecond;
    for (const Time end_time = now_ + duration; now_ < end_time;
         now_ += kWaveInterval) {
      watermark_ += speed * kWaveInterval;
      controller_.record_report(
          report_, {watermark_ - simulation_backlog, watermark_, watermark_},
          now_);
    }
  }
  Duration get_window() const {
    return controller_.get_directive()
               .value_or(pb::FlowDirective())
               .admission_horizon() -
           watermark_;
  }

  FlowController controller_;
  pb::FlowReport report_;
  Time now_ = 0;
  Time watermark_ = kHour;
};

TEST_F(FlowControllerTest, AStallLeavesTheWindowAboveOneRetryDelayOfWork) {
  run_for(5 * kSecond, 4);
  run_for(3 * kSecond, 0);
  EXPECT_GT(get_window(), 5 * kSecond);
  run_for(2 * kMinute, 0);
  EXPECT_EQ(get_window(), 250 * kMillisecond);
}

TEST_F(FlowControllerTest, AdmissionWaitsForASimulationThatIsBehind) {
  run_for(5 * kSecond, 1, kMinute);
  EXPECT_LT(get_window(), 0);
}

TEST_F(FlowControllerTest, OnlyAFullEngineNarrowsTheWindow) {
  const auto run_with_usage = [this](MemoryConsumer consumer) {
    MemoryAccount memory(64 << 20);
    memory.set_usage(consumer, 60 << 20);
    report_.Clear();
    merge_flow_report(AdmissionQueue(memory, kSecond).create_report(now_),
                      report_);
    run_for(5 * kSecond, 4);
  };
  run_with_usage(MemoryConsumer::kEngine);
  EXPECT_EQ(get_window(), 250 * kMillisecond);
  run_with_usage(MemoryConsumer::kTails);
  EXPECT_GT(get_window(), 5 * kSecond);
}

TEST_F(FlowControllerTest, ALimitOutlastsItsCauseBriefly) {
  run_for(kSecond, 1);
  report_.Clear();
  run_for(2 * kSecond, 1);
  EXPECT_TRUE(controller_.get_directive().has_value());
  run_for(2 * kSecond, 1);
  EXPECT_FALSE(controller_.get_directive().has_value());
}

}  // namespace
}  // namespace twinwarp
