#include "history/segment_codec.h"
#include "scripted/cluster_fixture.h"
#include "storage/storage_key.h"

namespace twinwarp::scripted {
namespace {

class BulkStepTest : public ClusterFixture {
 protected:
  static constexpr Duration kDowntime = kMinute;
  static constexpr int kReadingCount = 5;

  static Time get_reading_time(int index) {
    return kStartTime + (10 + 10 * index) * kSecond;
  }

  // LP 0 has acknowledged readings in the downtime.
  ScriptedCluster& restart_after_downtime() {
    ClusterOptions options;
    options.settings.set_segment_duration(kSecond);
    options.settings.set_lateness(0);
    ScriptedCluster& cluster = start_cluster(options);
    for (int index = 0; index < kReadingCount; ++index) {
      EXPECT_TRUE(
          write_reading(0, 0, get_reading_time(index) - cluster.get_time()));
    }
    cluster.stop_nodes(cluster.list_nodes());
    cluster.run_for(kDowntime);
    cluster.start_nodes(cluster.list_nodes());
    EXPECT_TRUE(cluster.run_until(20 * kSecond, [&] {
      return cluster.get_service(0).get_statistics().bulk_step_count > 0;
    }));
    return cluster;
  }

  // Returns the state of the object of LP 0, which counts its readings.
  int read_state(NodeIndex node, Time time) {
    const auto copy_state = [](const LpState& state, const MapArguments&) {
      return std::string(get_model_bytes(state.snapshot.objects.at(0).bytes));
    };
    for (const NodeIndex index : get_cluster().list_nodes()) {
      get_cluster().get_service(index).register_history_function(
          "state",
          {std::bind_front(create_state_mapper, StateSelection(), copy_state)});
    }
    const auto future =
        start_future<HistoryResult>([&](Callback<HistoryResult> done) {
          get_cluster().get_service(node).query_history(
              {.function = "state", .from = time, .to = time, .lps = {0}},
              std::move(done));
        });
    return static_cast<int>(decode_record<std::uint64_t>(
        get_cluster().wait_for_result(future).value().at(0).at(0)));
  }

  void expect_complete_history() {
    ASSERT_TRUE(wait_for_commit(0, kSecond));
    EXPECT_EQ(count_readings(0, 0), kReadingCount);
    for (int index = 0; index < kReadingCount; ++index) {
      EXPECT_EQ(read_state(index, get_reading_time(index) - 1), index);
      EXPECT_EQ(read_state(index, get_reading_time(index)), index + 1);
    }
  }
};

TEST_F(BulkStepTest, APowerCutAtAnyPointOfTheStepsLosesNothing) {
  for (Duration delay = 0; delay < 240 * kMillisecond;
       delay += 12 * kMillisecond) {
    SCOPED_TRACE(format_duration(delay));
    ScriptedCluster& cluster = restart_after_downtime();
    cluster.run_for(delay);
    cluster.stop_nodes(cluster.list_nodes());
    cluster.start_nodes(cluster.list_nodes());

    expect_complete_history();
  }
}

TEST_F(BulkStepTest, ASmallDiskShortensTheStepsBeforeItIsNearlyFull) {
  ClusterOptions options;
  options.settings.set_segment_duration(kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.run_for(20 * kMinute);
  cluster.get_disk(3).free_bytes = cluster.get_disk(3).total_bytes = 128 << 20;
  cluster.start_nodes(cluster.list_nodes());
  const Time restart_time = cluster.get_time();
  ASSERT_TRUE(wait_for_commit(0));
  cluster.run_for(5 * kSecond);
  ASSERT_GT(read_commit_point(0).value(), restart_time);
  // A step has at most 128 segments.
  EXPECT_GE(cluster.get_service(0).get_statistics().bulk_step_count, 10U);
}

TEST_F(BulkStepTest, ASlowStepIsCommittedInPartsThatSurviveAPowerCut) {
  ClusterOptions options;
  // A step is then planned to take 256 ms.
  options.memory_budget_bytes = 16 << 20;
  options.settings.set_failure_timeout(10 * kSecond);
  options.settings.set_segment_duration(kSecond);
  for (const bool has_power_cut : {false, true}) {
    ScriptedCluster& cluster = start_cluster(options);
    set_lateness(10 * kMinute);
    cluster.stop_nodes(cluster.list_nodes());
    cluster.run_for(5 * kMinute);
    cluster.start_nodes(cluster.list_nodes());
    cluster.run_for(10 * kSecond);
    // With events throughout, a step needs many waves.
    for (int index = 0; index < 30; ++index) {
      ASSERT_TRUE(write_reading(0, index < kReadingCount ? 0 : 1,
                                get_reading_time(index) - cluster.get_time()));
    }
    set_lateness(0);
    const TwinService& service = cluster.get_service(0);
    ASSERT_TRUE(cluster.run_until(5 * kSecond, [&] {
      return service.get_statistics().bulk_step_count == 3;
    }));
    // That step lasts from about 40 s to about 300 s.
    while (service.get_statistics().commit_point < kStartTime + kMinute) {
      cluster.get_network().cut_links(3, cluster.list_nodes());
      cluster.run_for(400 * kMillisecond);
      cluster.get_network().heal_links();
      cluster.run_for(10 * kMillisecond);
    }
    EXPECT_TRUE(service.get_statistics().is_in_bulk_step);
    EXPECT_EQ(service.get_statistics().bulk_step_count, 3U);
    EXPECT_LT(service.get_statistics().commit_point, kStartTime + 4 * kMinute);
    if (has_power_cut) {
      cluster.stop_nodes(cluster.list_nodes());
      cluster.start_nodes(cluster.list_nodes());
    }

    expect_complete_history();
    EXPECT_EQ(count_readings(0, 1), 30 - kReadingCount);
  }
}

TEST_F(BulkStepTest, NoStepIsCommittedUntilAQuorumHasSyncedIt) {
  ScriptedCluster& cluster = restart_after_downtime();
  set_quorum_stalled(0, true);

  cluster.run_for(500 * kMillisecond);
  const NodeStatistics statistics = cluster.get_service(0).get_statistics();
  EXPECT_GE(statistics.bulk_step_count, 2U);
  EXPECT_LT(statistics.commit_point, get_reading_time(1));

  set_quorum_stalled(0, false);
  expect_complete_history();
}

TEST_F(BulkStepTest, APrimaryWithOnlyALinkLoadsTheSpanToFindADuplicate) {
  ScriptedCluster& cluster = restart_after_downtime();
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  DiskImage& image = cluster.get_disk(0).image;
  const std::string span_key = encode_key(
      kSegmentPrefix,
      {0, decode_segment_link(image.at(encode_key(kSegmentPrefix, {0, 29})))
              .value_or(0)});
  ASSERT_GT(decode_key(span_key, 1), 29U);
  ASSERT_EQ(image.erase(span_key), 1U);

  const auto result = write_batch(0, {.readings = {{get_reading_time(2), 0}}});

  EXPECT_EQ(result.value().admissions.at(0), Admission::kDuplicate);
  expect_complete_history();
  EXPECT_TRUE(image.contains(span_key));
}

}  // namespace
}  // namespace twinwarp::scripted
