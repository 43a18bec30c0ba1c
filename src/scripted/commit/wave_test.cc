#include <set>

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

// One source holds the commit point at held_time_, and history is written past
// it.
class WaveTest : public ClusterFixture {
 protected:
  static constexpr Duration kStep = 50 * kMillisecond;

  WaveTest() {
    ClusterOptions options{.node_count = 8};
    options.settings.set_lateness(0);
    ScriptedCluster& cluster = start_cluster(options);
    held_time_ = cluster.get_time() + kStep;
    EXPECT_TRUE(
        write_batch(5, {.source = "gateway", .watermark = held_time_}).ok());
    cluster.run_for(4 * kStep);
    EXPECT_EQ(read_commit_point(0).value(), held_time_);
  }

  IngestBatch create_batch(Time reading_time) const {
    return {.source = "gateway",
            .watermark = held_time_ + kStep,
            .readings = {{reading_time, 5}}};
  }

  Time held_time_ = 0;
};

TEST_F(WaveTest, CommitsWhatIsWrittenAheadWithoutWaitingForLaterReadings) {
  set_quorum_stalled(5, true);
  const auto result = submit_batch(5, create_batch(held_time_ + kStep + 1));
  get_cluster().run_for(kStep);
  EXPECT_EQ(read_commit_point(0).value(), held_time_ + kStep);
  EXPECT_FALSE(result->has_value());
}

TEST_F(WaveTest, DoesNotCommitAReadingThatIsNotDurable) {
  set_quorum_stalled(5, true);
  submit_batch(5, create_batch(held_time_ + 1));
  get_cluster().run_for(kStep);
  EXPECT_EQ(read_commit_point(0).value(), held_time_);
}

TEST_F(WaveTest, AWatermarkDoesNotWaitForTheNodeThatForwardedItsBatch) {
  ASSERT_TRUE(write_batch(1, {.source = "gateway",
                              .watermark = get_cluster().get_time()})
                  .ok());
  const Time time = get_cluster().get_time();
  const IngestBatch batch{.source = "gateway",
                          .watermark = time,
                          .readings = {{time, 4}, {time, 5}}};
  for (const NodeIndex primary : {4, 5})
    get_cluster().get_network().cut_lane(primary, 1, Lane::kLive);
  const auto result = submit_batch(1, batch);
  get_cluster().run_for(kStep);
  EXPECT_FALSE(result->has_value());
  EXPECT_EQ(read_commit_point(0).value(), batch.watermark);
}

TEST_F(WaveTest, ABurstOfClosesReleasesTheCommitPoint) {
  constexpr int kSourceCount = 50;
  for (int index = 0; index < kSourceCount; ++index) {
    ASSERT_TRUE(write_batch(5, {.source = std::to_string(index),
                                .watermark = held_time_})
                    .ok());
  }
  ASSERT_EQ(read_status(0).sources_size(), kSourceCount + 1);
  int closed_count = 0;
  const pb::ClusterStatus status = read_status(0);
  for (const pb::SourceStatus& source : status.sources()) {
    get_cluster().get_service(5).close_source(
        source.name(), [&](const absl::Status& result) {
          closed_count += result.ok() ? 1 : 0;
        });
  }
  get_cluster().run_for(4 * kStep);
  EXPECT_EQ(closed_count, kSourceCount + 1);
  EXPECT_EQ(read_status(0).sources_size(), 0);
  EXPECT_GT(read_commit_point(0).value(), held_time_);
}

TEST_F(WaveTest, AWatermarkWaitsUntilItsReadingsAreDurable) {
  // The coordinator is no member of the log of LP 1.
  IngestBatch batch = create_batch(held_time_ + 1);
  batch.readings[0].sensor = 1;
  get_cluster().get_network().cut_links(1, {2, 3, 4, 5});
  submit_batch(1, batch);
  get_cluster().run_for(kStep / 2);
  get_cluster().stop_nodes({1});
  get_cluster().run_for(4 * kSecond);
  EXPECT_EQ(write_batch(0, batch).value().admissions.at(0),
            Admission::kAccepted);
}

TEST_F(WaveTest, RecoveryRejectsOldDisksThatLackAReadingWithoutEffect) {
  ScriptedCluster& cluster = get_cluster();
  // Afterwards no history remains to be written ahead.
  cluster.run_for(kSecond);
  ASSERT_TRUE(write_reading(5, 5, 30 * kSecond));
  cluster.run_for(kStep);
  const DiskImage primary_image = cluster.get_disk(5).image;
  IngestBatch batch = create_batch(held_time_ + 1);
  batch.readings[0].sequence = kIgnoredSequence;
  ASSERT_TRUE(write_batch(5, batch).ok());
  cluster.run_for(kStep);
  ASSERT_EQ(read_commit_point(0).value(), held_time_ + kStep);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.get_disk(5).image = primary_image;
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(3 * kSecond);
  EXPECT_EQ(count_readings(5, 5), 1);
}

TEST_F(WaveTest, RecoveryRejectsOldDisksWithRevokedHistory) {
  ScriptedCluster& cluster = get_cluster();
  const DiskImage primary_image = cluster.get_disk(5).image;
  const DiskImage backup_image = cluster.get_disk(6).image;
  ASSERT_TRUE(write_batch(5, create_batch(held_time_ + 1)).ok());
  cluster.run_for(kStep);
  ASSERT_EQ(read_commit_point(0).value(), held_time_ + kStep);
  const auto read_state = [&] {
    return cluster
        .wait_for_result(start_future<SpeculativeState>(
            [&](Callback<SpeculativeState> done) {
              cluster.get_service(0).read_speculative_state(5, std::move(done));
            }))
        .value()
        .state;
  };
  const std::string expected = read_state();

  cluster.stop_nodes(cluster.list_nodes());
  cluster.get_disk(5).image = primary_image;
  cluster.get_disk(6).image = backup_image;
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(3 * kSecond);
  EXPECT_EQ(read_state(), expected);
}

TEST_F(WaveTest, DoesNotRewriteSpeculativeHistoryForEachRequestOfABacklog) {
  ScriptedCluster& cluster = get_cluster();
  const auto count_stored_bytes = [&] {
    std::size_t count = 0;
    for (const auto& [key, value] : cluster.get_disk(5).image)
      count += value.size();
    return count;
  };
  cluster.run_for(3 * kSecond);
  const std::size_t initial_bytes = count_stored_bytes();
  IngestBatch batch;
  for (int index = 0; index < 1000; ++index) {
    batch.readings.push_back({held_time_ + kStep + index, 5});
  }
  ASSERT_TRUE(write_batch(5, batch).ok());
  cluster.run_for(kSecond);
  const std::size_t batch_bytes = count_stored_bytes() - initial_bytes;

  // Each of these rolls the whole batch back.
  for (int index = 1; index <= 20; ++index) {
    ASSERT_TRUE(write_batch(5, {.readings = {{held_time_ + index, 5}}}).ok());
  }
  EXPECT_LT(count_stored_bytes() - initial_bytes, 10 * batch_bytes);
}

using RoundIntervalTest = ClusterFixture;

TEST_F(RoundIntervalTest, TheLagStaysBoundedWithALongInterval) {
  ClusterOptions options;
  options.settings.set_round_interval(10 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.run_for(kMinute);
  EXPECT_GT(read_commit_point(0).value(), cluster.get_time() - 12 * kSecond);
}

TEST_F(RoundIntervalTest, CommitsAreHalfOfALongIntervalApart) {
  ClusterOptions options;
  options.settings.set_round_interval(10 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  std::set<Time> commit_points;
  for (int second = 0; second < 60; ++second) {
    commit_points.insert(read_commit_point(0).value());
    cluster.run_for(kSecond);
  }
  EXPECT_LE(commit_points.size(), 13U);
}

}  // namespace
}  // namespace twinwarp::scripted
