#include <gtest/gtest.h>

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

  EXPECT_EQ(count_baselines(), first_count + 4);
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

class ManyWorkersTest : public ScenarioSchedulingTest {
 protected:
  ManyWorkersTest() : ScenarioSchedulingTest({.node_count = 15}) {}
};

TEST_F(ManyWorkersTest, SimultaneousReplicatedScenariosEndInTurn) {
  std::vector<std::shared_ptr<std::string>> ids;
  for (int planner = 0; planner < 5; ++planner) {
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
