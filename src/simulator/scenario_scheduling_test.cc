#include <gtest/gtest.h>

#include "scenario/request.h"
#include "simulator/scenario_fixture.h"

namespace twinwarp::simulator {
namespace {

class ScenarioSchedulingTest : public ScenarioFixture {
 protected:
  using ScenarioFixture::ScenarioFixture;

  std::size_t count_baselines() {
    std::size_t count = 0;
    for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
      count += cluster_.get_machine(node)
                   .get_scenarios()
                   .get_statistics()
                   .baseline_count;
    }
    return count;
  }

  // Returns a machine with a run, other than the scheduler's.
  Machine& wait_for_worker() {
    Machine* worker = nullptr;
    environment_.run_until(kSecond, [&] {
      for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
        Machine& machine = cluster_.get_machine(node);
        if (node != find_scheduler_node() &&
            machine.get_scenarios().get_statistics().active_worker_count > 0)
          worker = &machine;
      }
      return worker != nullptr;
    });
    if (worker == nullptr) throw Violation("no run has started");
    return *worker;
  }
};

TEST_F(ScenarioSchedulingTest, NewSchedulerRecoversUnsavedReplications) {
  pb::ScenarioRequest request = create_paired_request(60);
  // The progress is then too large to be saved within this test.
  request.set_sample_interval(request.horizon() / 500);
  const std::string id = submit_scenario(request);
  const int finished_count = count_replications(wait_for_record(
      id, [](const auto& record) { return count_replications(record) >= 30; }));
  ASSERT_LT(finished_count, 60);

  kill_scheduler();

  const pb::ScenarioRecord record = wait_until_done(id);
  // The killed node had computed about a fifth.
  EXPECT_GT(record.execution().recovered_run_count(), finished_count / 2);
  EXPECT_EQ(record.result(), run_scenario(request).result());
}

TEST_F(ScenarioSchedulingTest, NewSchedulerFindsTheCachedBaselines) {
  const Time fork_time =
      run_scenario(create_default_request(10)).request().fork_time();

  kill_scheduler();
  environment_.run_for(8 * kSecond);

  EXPECT_EQ(run_scenario(create_default_request(10)).request().fork_time(),
            fork_time);
}

TEST_F(ScenarioSchedulingTest, LargeScenarioYieldsItsTurnToALaterOne) {
  std::vector<std::string> ids;
  for (int planner = 0; planner < 2; ++planner) {
    pb::ScenarioRequest request = create_request();
    request.set_planner(std::to_string(planner));
    request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
    request.set_replication_count(planner == 0 ? 200 : 20);
    ids.push_back(submit_scenario(request));
  }

  wait_until_done(ids[1]);

  const pb::ScenarioRecord large =
      wait_for_record(ids[0], [](const auto& /*record*/) { return true; });
  EXPECT_GT(large.progress(), 0.05);
  EXPECT_LT(large.progress(), 0.5);
}

TEST_F(ScenarioSchedulingTest,
       EnsembleRenewsBaselinesUnlessOtherRequestsDeferIt) {
  run_scenario(create_default_request(4));
  const std::size_t first_count = count_baselines();
  environment_.run_for(30 * kSecond);
  for (int index = 0; index < 8; ++index) {
    run_scenario(create_request());
    environment_.run_for(5 * kSecond);
  }
  EXPECT_EQ(count_baselines(), first_count);

  environment_.run_for(6 * kSecond);

  // Each of the first baselines has a second copy.
  EXPECT_EQ(count_baselines(), first_count + 2 * 4);
  const pb::ScenarioRequest request = create_default_request(4);
  const pb::ScenarioRecord record = run_scenario(request);
  EXPECT_LT(record.request().fork_time(), request.fork_time());
  EXPECT_EQ(record.execution().differential_run_count(), 4);
}

TEST_F(ScenarioSchedulingTest, RunsBypassALostForkSource) {
  pb::ScenarioRequest request = create_request();
  request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
  request.set_replication_count(2);
  // Nodes 4 and 3 become the ancestors of nodes 1 and 0.
  run_scenario(request);
  cluster_.get_machine(3).begin_outage(Machine::StopMode::kPowerLoss);
  environment_.run_for(3 * kSecond);

  request.set_replication_count(4);
  const pb::ScenarioRecord record = run_scenario(request);

  EXPECT_EQ(record.execution().failed_attempt_count(), 0);
}

TEST_F(ScenarioSchedulingTest, IdleNodesRepeatTheRunsOfASlowNode) {
  // A run on this node would take a minute.
  cluster_.get_machine(3).set_scenario_task_interval(kSecond);
  for (const auto engine :
       {pb::ScenarioRequest::AUTOMATIC, pb::ScenarioRequest::SEQUENTIAL}) {
    pb::ScenarioRequest request = create_paired_request(5);
    request.set_engine(engine);

    const pb::ScenarioExecution execution = run_scenario(request).execution();

    EXPECT_GT(execution.wall_duration(), kSecond);
    EXPECT_LT(execution.wall_duration(), 15 * kSecond);
    EXPECT_EQ(execution.failed_attempt_count(), 0);
  }
}

TEST_F(ScenarioSchedulingTest, StalledNodeDelaysAnAnswerOnlyBriefly) {
  cluster_.get_machine(3).set_scenario_task_interval(kHour);
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    pb::ScenarioRequest request = create_paired_request(5);
    request.set_seed(seed);

    const pb::ScenarioExecution execution = run_scenario(request).execution();

    EXPECT_GT(execution.wall_duration(), kSecond);
    EXPECT_LT(execution.wall_duration(), 3 * kSecond);
  }
}

TEST_F(ScenarioSchedulingTest, DistributedRunReplacesAStarvedWorker) {
  set_task_intervals(5 * kMillisecond);
  pb::ScenarioRequest request = create_request();
  request.set_horizon(5 * kSecond);
  request.set_engine(pb::ScenarioRequest::TIME_WARP);
  const std::string id = submit_scenario(request);
  Machine& machine = wait_for_worker();
  const pb::ScenarioRecord expected = wait_until_done(id);
  const Duration run_duration = expected.execution().wall_duration();
  machine.set_scenario_task_interval(10 * kSecond);
  machine.set_scenario_starved(true);

  const pb::ScenarioRecord record = run_scenario(request);

  EXPECT_EQ(record.result(), expected.result());
  EXPECT_EQ(record.execution().failed_attempt_count(), 1);
  EXPECT_LT(record.execution().wall_duration(), 4 * kSecond + 2 * run_duration);
  EXPECT_EQ(run_scenario(request).execution().failed_attempt_count(), 0);
}

TEST_F(ScenarioSchedulingTest, RunContinuesIfAllWorkersAreStarved) {
  set_task_intervals(200 * kMillisecond);
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node)
    cluster_.get_machine(node).set_scenario_starved(true);
  pb::ScenarioRequest request = create_request();
  request.set_engine(pb::ScenarioRequest::TIME_WARP);
  request.set_horizon(5 * kSecond);

  const pb::ScenarioExecution execution = run_scenario(request).execution();

  EXPECT_GT(execution.wall_duration(), 5 * kSecond);
  EXPECT_EQ(execution.failed_attempt_count(), 0);
}

TEST_F(ScenarioSchedulingTest, DistributedRunRestartsSoonAfterItStalls) {
  set_task_intervals(5 * kMillisecond);
  pb::ScenarioRequest request = create_request();
  request.set_horizon(5 * kSecond);
  request.set_engine(pb::ScenarioRequest::TIME_WARP);
  const std::string id = submit_scenario(request);
  wait_for_worker().set_scenario_task_interval(kMinute);
  const Time stall_time = environment_.get_time();

  wait_for_record(id, [](const pb::ScenarioRecord& record) {
    return record.execution().failed_attempt_count() > 0;
  });

  EXPECT_LT(environment_.get_time() - stall_time, 4 * kSecond);
}

// A Time Warp run fits the memory of six nodes, but not that of five.
class AllNodesMemoryTest : public ScenarioFixture {
 protected:
  static constexpr std::uint32_t kNodeCount = 6;

  AllNodesMemoryTest()
      : ScenarioFixture({.node_count = kNodeCount,
                         .lp_count = kNodeCount,
                         .memory_budget_bytes = compute_budget_bytes(),
                         .forecast_horizon = 0}) {}

  static std::size_t compute_budget_bytes() {
    Environment environment(0);
    const std::size_t object_count =
        create_plant_model(kNodeCount, environment.get_random())
            .partitioned.object_lps.size();
    const std::size_t worker_bytes =
        (std::size_t{32} << 20) +
        object_count * kRunBytesPerObject / kNodeCount;
    return worker_bytes * 4 / 3 + 4;
  }

  void set_drained(bool is_drained) {
    ASSERT_TRUE(
        cluster_
            .wait_for_result<bool>(
                10 * kSecond, create_drain_request(kNodeCount - 1, is_drained))
            .ok());
  }
};

TEST_F(AllNodesMemoryTest, RequestWaitsForADrainedNode) {
  set_task_intervals(kMinute);
  pb::ScenarioRequest request = create_request();
  request.set_engine(pb::ScenarioRequest::TIME_WARP);
  request.set_replication_count(2);
  const std::string id = submit_scenario(request);

  set_drained(true);
  set_task_intervals(0);
  environment_.run_for(20 * kSecond);

  ASSERT_EQ(list_worker_nodes(cluster_.find_newest_configuration()).size(),
            kNodeCount - 1);
  const pb::ScenarioRecord record =
      wait_for_record(id, [](const auto&) { return true; });
  ASSERT_EQ(record.state(), pb::ScenarioRecord::UNFINISHED) << record.error();
  set_drained(false);
  EXPECT_EQ(count_replications(wait_until_done(id)), 2);
}

// The declared value count leaves a node the memory for one run.
TEST_F(ScenarioSchedulingTest, RunsWithManyChangeValuesDoNotShareANode) {
  set_task_intervals(kSecond);
  std::vector<std::string> ids;
  for (int planner = 0; planner < 12; ++planner) {
    pb::ScenarioRequest request = create_request();
    request.set_planner(std::to_string(planner));
    request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
    request.set_horizon(kHour);
    request.set_sample_interval(kMinute);
    request.set_change_value_count(400'000);
    ids.push_back(submit_scenario(request));
  }

  for (int second = 0; second < 12; ++second) {
    environment_.run_for(kSecond);
    std::size_t started_count = 0;
    for (const std::string& id : ids) {
      const auto record = wait_for_record(id, [](const auto&) { return true; });
      started_count += record.is_started() &&
                       record.state() == pb::ScenarioRecord::UNFINISHED;
    }
    ASSERT_GT(started_count, 0);
    ASSERT_LE(started_count, cluster_.get_node_count());
  }
}

TEST_F(ScenarioSchedulingTest, PrecisionHasTheSameResultAfterAFailover) {
  pb::ScenarioRequest request = create_paired_request(200);
  request.mutable_precision()->set_kpi("job_count");
  request.mutable_precision()->set_half_width(0.4);
  const pb::ScenarioRecord expected = run_scenario(request);
  ASSERT_GT(count_replications(expected), 12);
  ASSERT_LT(count_replications(expected), 100);
  set_task_intervals(10 * kMillisecond);
  const std::string id = submit_scenario(request);
  wait_for_record(
      id, [](const auto& record) { return count_replications(record) >= 6; });

  kill_scheduler();

  EXPECT_EQ(wait_until_done(id).result(), expected.result());
}

// The scheduler of 32 nodes runs no what-ifs itself.
class SparedSchedulerTest : public ScenarioSchedulingTest {
 protected:
  SparedSchedulerTest() : ScenarioSchedulingTest({.node_count = 32}) {}

  // Returns the time from the submission to the result.
  Duration measure_wait(const pb::ScenarioRequest& request,
                        std::optional<Duration> failover_delay) {
    const Time start_time = environment_.get_time();
    const std::string id = submit_scenario(request);
    if (failover_delay) {
      environment_.run_for(*failover_delay);
      kill_scheduler();
    }
    results_.push_back(wait_until_done(id).result());
    return environment_.get_time() - start_time;
  }

  void verify_failover(pb::ScenarioRequest request, Duration task_interval) {
    set_task_intervals(task_interval);
    const Duration wait = measure_wait(request, std::nullopt);
    ASSERT_GT(wait, 8 * kSecond);
    request.set_seed(1000);

    EXPECT_LT(measure_wait(request, wait / 3), wait * 1.1);

    set_task_intervals(0);
    measure_wait(request, std::nullopt);
    EXPECT_EQ(results_[1], results_[2]);
  }

  std::vector<std::string> results_;
};

TEST_F(SparedSchedulerTest, SequentialRunOutlivesItsScheduler) {
  pb::ScenarioRequest request = create_request();
  request.set_horizon(kMinute);
  request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
  verify_failover(request, 150 * kMillisecond);
}

TEST_F(SparedSchedulerTest, TimeWarpRunOutlivesItsScheduler) {
  pb::ScenarioRequest request = create_request();
  request.set_horizon(20 * kSecond);
  request.set_engine(pb::ScenarioRequest::TIME_WARP);
  request.set_worker_count(2);
  verify_failover(request, 100 * kMillisecond);
}

TEST_F(SparedSchedulerTest, NewSchedulerKnowsAllNodesOfARecoveredRun) {
  set_task_intervals(100 * kMillisecond);
  pb::ScenarioRequest request = create_request();
  request.set_horizon(20 * kSecond);
  request.set_engine(pb::ScenarioRequest::TIME_WARP);
  request.set_worker_count(2);
  const std::string id = submit_scenario(request);
  environment_.run_for(2 * kSecond);

  kill_scheduler();

  const pb::ScenarioExecution execution = wait_until_done(id).execution();
  EXPECT_EQ(execution.recovered_run_count(), 1);
  EXPECT_EQ(execution.worker_count(), 2);
}

TEST_F(SparedSchedulerTest, RunsOutliveTheCoordinator) {
  set_task_intervals(50 * kMillisecond);
  const std::string id = submit_scenario(create_paired_request(24));
  environment_.run_for(kSecond);

  cluster_.get_machine(cluster_.find_newest_configuration().coordinator())
      .begin_outage(Machine::StopMode::kKill);

  EXPECT_EQ(wait_until_done(id).execution().failed_attempt_count(), 0);
}

TEST_F(SparedSchedulerTest, RecordingsOutliveTheirScheduler) {
  pb::ScenarioRequest request = create_paired_request(24);
  request.clear_changes();
  verify_failover(request, 150 * kMillisecond);
}

class WarmBaselineTest : public ScenarioSchedulingTest {
 protected:
  WarmBaselineTest()
      : ScenarioSchedulingTest(
            {.node_count = 15, .forecast_horizon = kMinute}) {}
};

TEST_F(WarmBaselineTest, FirstRequestFindsItsFirstBaselines) {
  // The forecast is then too costly to be replicated.
  set_task_intervals(300 * kMillisecond);
  environment_.run_for(70 * kSecond);
  EXPECT_GE(count_baselines(), kInitialReplicationCount);
  // A smaller request does not reduce their number.
  pb::ScenarioRequest request = create_default_request(2);
  request.set_sample_interval(kMinute);
  run_scenario(request);
  environment_.run_for(80 * kSecond);
  request = create_default_request(30);
  request.set_sample_interval(kMinute);
  request.mutable_precision()->set_kpi("job_count");
  request.mutable_precision()->set_half_width(1000);

  const pb::ScenarioRecord record = run_scenario(request);

  EXPECT_LT(record.request().fork_time(), request.fork_time());
  EXPECT_EQ(record.execution().shared_run_count(), kInitialReplicationCount);
  EXPECT_GE(record.execution().differential_run_count(),
            kFirstReplicationCount);
}

class ManyWorkersTest : public ScenarioSchedulingTest {
 protected:
  ManyWorkersTest() : ScenarioSchedulingTest({.node_count = 15}) {}
};

TEST_F(ManyWorkersTest, SimultaneousReplicatedScenariosEndInTurn) {
  std::vector<std::shared_ptr<std::string>> ids;
  for (int planner = 0; planner < 10; ++planner) {
    pb::ScenarioRequest request = create_request();
    request.set_planner(std::to_string(planner));
    request.set_horizon(5 * kMinute);
    request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
    request.set_replication_count(15);
    ids.push_back(send_scenario(request));
  }
  environment_.run_for(kSecond);

  std::vector<Duration> durations;
  durations.reserve(ids.size());
  for (const auto& id : ids)
    durations.push_back(wait_until_done(*id).execution().wall_duration());
  std::ranges::sort(durations);
  // With equal shares, all but the first would end together.
  EXPECT_LT(durations[1], durations.back() * 0.7);
}

TEST_F(ManyWorkersTest, NarrowChangeWaitsForItsRecordingsBesideIdleNodes) {
  set_task_intervals(10 * kMillisecond);

  const pb::ScenarioExecution execution =
      run_scenario(create_paired_request(5)).execution();

  EXPECT_EQ(execution.differential_run_count(), 5);
}

TEST_F(ManyWorkersTest, FirstReplicationsOfAWideChangeSuspendLaterOnes) {
  set_task_intervals(20 * kMillisecond);
  // Its recordings serve the baselines of the last request.
  const Duration run_duration =
      run_scenario(create_paired_request(5)).execution().wall_duration() / 2;
  pb::ScenarioRequest request = create_request();
  request.set_planner("earlier");
  request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
  request.set_horizon(30 * kMinute);
  request.set_sample_interval(3 * kSecond);
  request.set_replication_count(15);
  const std::string earlier_id = submit_scenario(request);
  environment_.run_for(kSecond);
  request = create_paired_request(5);
  for (ObjectIndex object = 0; object < 100; ++object)
    request.add_selected_objects(object);

  const pb::ScenarioRecord record = run_scenario(request);

  EXPECT_LT(record.execution().wall_duration(), 1.5 * run_duration);
  EXPECT_EQ(count_replications(wait_for_record(
                earlier_id, [](const auto& /*record*/) { return true; })),
            0);
}

TEST_F(ManyWorkersTest, EveryPlannerGetsItsFirstReplicationsEarly) {
  constexpr int kPlannerCount = 20;
  set_task_intervals(10 * kMillisecond);
  std::vector<std::shared_ptr<std::string>> ids;
  const Time start_time = environment_.get_time();
  for (int planner = 0; planner < kPlannerCount; ++planner) {
    pb::ScenarioRequest request = create_paired_request(30);
    // The dashboard names no planner.
    if (planner % 2 == 0) request.set_planner(std::to_string(planner));
    ids.push_back(send_scenario(request));
  }
  environment_.run_for(kSecond);

  for (const auto& id : ids) {
    wait_for_record(*id, [](const auto& record) {
      return count_replications(record) >= int{kFirstReplicationCount};
    });
  }
  const Duration first_wait = environment_.get_time() - start_time;
  for (const auto& id : ids) wait_until_done(*id);
  const Duration last_wait = environment_.get_time() - start_time;

  EXPECT_LT(first_wait, last_wait * 0.35);
}

class SmallCacheTest : public ScenarioSchedulingTest {
 protected:
  SmallCacheTest()
      : ScenarioSchedulingTest({.memory_budget_bytes = 64 << 10}) {}
};

TEST_F(SmallCacheTest, RequestsShareEachBaselineBeforeItIsEvicted) {
  constexpr std::uint32_t kReplicationCount = 60;
  std::vector<std::shared_ptr<std::string>> ids(4);
  for (auto& id : ids)
    id = send_scenario(create_paired_request(kReplicationCount));
  environment_.run_for(kSecond);

  for (const auto& id : ids) {
    const pb::ScenarioExecution execution = wait_until_done(*id).execution();
    EXPECT_EQ(execution.shared_run_count(), kReplicationCount);
    EXPECT_GT(execution.differential_run_count(), kReplicationCount * 0.9);
  }
  EXPECT_LT(count_baselines(), kReplicationCount / 2);
}

}  // namespace
}  // namespace twinwarp::simulator
