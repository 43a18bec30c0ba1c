// Tests of watermarks that arrive during the wave that announces a close.

#include "scripted/source_fixture.h"

namespace twinwarp::scripted {
namespace {

using CloseAnnouncementTest = SourceFixture;

TEST_F(CloseAnnouncementTest, ARepeatOfAnUnreportedWatermarkKeepsNoHold) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat();
  cluster.get_network().delay_messages(2, 80);
  const Time watermark = send_heartbeat();
  const auto is_closed = start_future<bool>([&](const Callback<bool>& done) {
    cluster.get_service(3).close_source(
        "gateway", [done](const absl::Status& status) { done(status.ok()); });
  });
  cluster.run_for(40 * kMillisecond);
  submit_batch(0, {.source = "gateway", .watermark = watermark});
  EXPECT_TRUE(cluster.wait_for_result(is_closed).value());
  cluster.run_for(kSecond);
  EXPECT_EQ(read_source_state(), "");
}

TEST_F(CloseAnnouncementTest, ARepeatedFutureWatermarkKeepsNoHoldInASlowWave) {
  ClusterOptions options;
  options.settings.set_failure_timeout(5 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  send_heartbeat();
  cluster.get_network().delay_messages(2, 300);
  const IngestBatch batch{.source = "gateway",
                          .watermark = cluster.get_time() + kSecond / 2};
  ASSERT_TRUE(write_batch(2, batch).ok());
  std::optional<absl::Status> result;
  cluster.get_service(3).close_source(
      "gateway", [&result](const absl::Status& status) { result = status; });
  cluster.run_for(150 * kMillisecond);
  ASSERT_TRUE(write_batch(0, batch).ok());
  cluster.run_for(kRequestTimeout);
  EXPECT_EQ(result, absl::OkStatus());
  EXPECT_EQ(read_source_state(), "");
}

TEST_F(CloseAnnouncementTest, AWatermarkDoesNotWaitForAnAbandonedFence) {
  ScriptedCluster& cluster = start_cluster();
  cluster.get_service(0).close_source(
      "gateway", [](const absl::Status&) {},
      [] { return absl::UnavailableError("abandoned"); });
  const Time watermark = send_heartbeat();
  EXPECT_LT(cluster.get_time() - watermark, 200 * kMillisecond);
  EXPECT_EQ(read_source_state(), "current");
}

}  // namespace
}  // namespace twinwarp::scripted
