// Tests of a source whose clock steps back, and of requests that resemble that.

#include <vector>

#include "scripted/source_fixture.h"

namespace twinwarp::scripted {
namespace {

constexpr Duration kFlushInterval = 100 * kMillisecond;

class ClockStepTest : public SourceFixture {
 protected:
  void SetUp() override {
    start_cluster().run_for(20 * kSecond);
    send_heartbeat();
  }

  // Returns the batches that a source sends in `duration`, if its clock is
  // `step` behind.
  std::vector<IngestBatch> send_batches(Duration duration, Duration step,
                                        bool has_readings) {
    std::vector<IngestBatch> batches(duration / kFlushInterval);
    for (IngestBatch& batch : batches) {
      const Time time = get_cluster().get_time() + 1 - step;
      batch = {.source = "gateway", .watermark = time};
      if (has_readings) batch.readings = {{time, 1}};
      send_batch(batch);
    }
    return batches;
  }
  void send_batch(const IngestBatch& batch) {
    EXPECT_TRUE(write_batch(2, batch).ok());
    get_cluster().run_for(kFlushInterval);
  }
  // Expects a reading to be accepted after a silence that exceeds `lateness`.
  void expect_hold(Duration step) {
    const Reading reading{get_cluster().get_time() - step, 1};
    get_cluster().run_for(3 * kSecond);
    const auto result =
        write_batch(2, {.source = "gateway", .readings = {reading}});
    EXPECT_EQ(result.value().admissions.at(0), Admission::kAccepted);
  }
};

TEST_F(ClockStepTest, AStepWithReadingsEndsTheHold) {
  send_batches(3 * kSecond, 6 * kSecond, /*has_readings=*/true);
  EXPECT_EQ(read_source_state(), "wrong_clock");
}

TEST_F(ClockStepTest, ALargeStepEndsTheHoldBeforeTheLagBound) {
  constexpr Duration kLatency = 1500 * kMillisecond;
  send_batches(5 * kSecond, kLatency, /*has_readings=*/false);
  ASSERT_EQ(read_source_state(), "current");
  for (int count = 0; count < 20; ++count) {
    send_batches(kFlushInterval, kHour, /*has_readings=*/false);
    EXPECT_LT(get_cluster().get_time() -
                  get_cluster().get_service(2).get_statistics().commit_point,
              2 * kSecond);
  }
  EXPECT_EQ(read_source_state(), "wrong_clock");
}

TEST_F(ClockStepTest, AStepThatLeavesTheSourceCurrentKeepsTheHold) {
  constexpr Duration kStep = 1500 * kMillisecond;
  send_batches(5 * kSecond, kStep, /*has_readings=*/true);
  EXPECT_EQ(read_source_state(), "current");
  expect_hold(kStep);
}

TEST_F(ClockStepTest, AStepWithoutReadingsKeepsTheHold) {
  constexpr Duration kStep = 6 * kSecond;
  send_batches(20 * kSecond, kStep, /*has_readings=*/false);
  EXPECT_EQ(read_source_state(), "behind");
  expect_hold(kStep);
}

TEST_F(ClockStepTest, AStepBeyondMaxHoldEndsTheHoldWithoutReadings) {
  send_batches(3 * kSecond, 13 * kSecond, /*has_readings=*/false);
  EXPECT_EQ(read_source_state(), "wrong_clock");
}

TEST_F(ClockStepTest, EvenlyDelayedCopiesDuringASilenceKeepTheHold) {
  const auto batches = send_batches(30 * kSecond, 0, /*has_readings=*/true);
  for (int index = 0; index < 60; ++index) send_batch(batches[index]);
  EXPECT_EQ(read_source_state(), "behind");
}

TEST_F(ClockStepTest, AStepOfLittleMoreThanTheRequestIntervalEndsTheHold) {
  for (int index = 0; index < 2; ++index) {
    get_cluster().run_for(2500 * kMillisecond);
    send_batches(kFlushInterval, 2750 * kMillisecond, /*has_readings=*/true);
  }
  EXPECT_EQ(read_source_state(), "wrong_clock");
}

}  // namespace
}  // namespace twinwarp::scripted
