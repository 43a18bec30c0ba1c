#include <cstring>

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

// The parameter is memory_budget_bytes. A silent source holds the commit point.
class SpeculationTest : public ClusterFixture,
                        public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr std::uint32_t kBatchSize = 1000;

  void SetUp() override {
    ClusterOptions options{.memory_budget_bytes = GetParam()};
    options.settings.set_max_hold(5 * kMinute);
    held_time_ = start_cluster(options).get_time();
    ASSERT_TRUE(
        write_batch(0, {.source = "silent", .watermark = held_time_}).ok());
  }

  // Writes kBatchSize readings for object 1.
  void write_readings_at(Time time) {
    IngestBatch batch;
    for (std::uint32_t index = 0; index < kBatchSize; ++index)
      batch.readings.push_back({time + index, 1});
    ASSERT_THAT(write_batch(0, batch).value().admissions,
                testing::Each(Admission::kAccepted));
    written_count_ += kBatchSize;
  }

  void expect_current_state() {
    ScriptedCluster& cluster = get_cluster();
    const Time request_time = cluster.get_time();
    const auto future = start_future<SpeculativeState>([&](const auto& done) {
      cluster.get_service(0).read_speculative_state(1, done);
    });
    const SpeculativeState result = cluster.wait_for_result(future).value();
    EXPECT_GE(result.time, request_time - 10 * kMillisecond);
    std::uint64_t count = 0;
    std::memcpy(&count, result.state.data() + kStateHeaderSize, sizeof(count));
    EXPECT_EQ(count, written_count_)
        << "is_held=" << (result.commit_point == held_time_);
    EXPECT_LT(cluster.get_service(1).get_statistics().engine_memory_bytes,
              GetParam() / 4);
  }

  void end_hold() {
    const Time time = get_cluster().get_time() + 10 * kSecond;
    ASSERT_TRUE(write_batch(0, {.source = "silent", .watermark = time}).ok());
    ASSERT_TRUE(wait_for_commit(0));
  }

  Time get_held_time() const { return held_time_; }

 private:
  Time held_time_ = 0;
  std::uint64_t written_count_ = 0;
};

TEST_P(SpeculationTest, ReadHasEveryAcknowledgedReadingDuringAHold) {
  for (int index = 1; index <= 40; ++index) {
    get_cluster().run_for(500 * kMillisecond);
    write_readings_at(get_cluster().get_time());
    if (index % 20 == 0) expect_current_state();
  }
  write_readings_at(get_held_time() + 1);
  expect_current_state();
  EXPECT_EQ(read_commit_point(0).value(), get_held_time());
  end_hold();
  expect_current_state();
}

TEST_P(SpeculationTest, BacklogInReverseOrderIsExecutedOnce) {
  get_cluster().run_for(4 * kSecond);
  for (int index = 40; index > 0; --index)
    write_readings_at(get_held_time() + index * 50 * kMillisecond);
  expect_current_state();
  end_hold();
  expect_current_state();
}

INSTANTIATE_TEST_SUITE_P(Budgets, SpeculationTest,
                         testing::Values(std::size_t{16} << 20,
                                         std::size_t{512} << 20));

}  // namespace
}  // namespace twinwarp::scripted
