#include <gtest/gtest.h>

#include "simulator/fault_budget.h"
#include "simulator/scenario_fixture.h"

namespace twinwarp::simulator {
namespace {

std::ptrdiff_t count_scenario_keys(Machine& machine) {
  return std::ranges::count_if(
      machine.get_disk().durable_contents,
      [](const auto& entry) { return entry.first.starts_with('w'); });
}

class ScenarioRepairTest : public ScenarioFixture {
 protected:
  ScenarioRepairTest()
      : ScenarioFixture({.max_bulk_latency = 100 * kMillisecond}) {}
};

// Otherwise an operator who replaces disks in turn could lose a what-if.
TEST_F(ScenarioRepairTest, AControlNodeIsRepairedOnlyWithAllWhatIfs) {
  for (int seed = 0; seed < 10; ++seed) {
    pb::ScenarioRequest request = create_request();
    request.set_seed(seed);
    request.set_changes("[]");
    request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
    send_scenario(request);
  }
  environment_.run_for(10 * kSecond);
  Machine& machine = cluster_.get_machine(3);
  const std::ptrdiff_t key_count = count_scenario_keys(machine);
  ASSERT_GE(key_count, 10);

  machine.begin_outage(Machine::StopMode::kKill);
  machine.get_disk().durable_contents.clear();
  machine.end_outage();
  for (const Time deadline = environment_.get_time() + kMinute;;) {
    ASSERT_LT(environment_.get_time(), deadline);
    const auto status = cluster_.wait_for_result<pb::ClusterStatus>(
        3 * kSecond, request_status);
    if (status.ok() && is_machine_repaired(cluster_, 3, *status)) break;
  }
  EXPECT_EQ(count_scenario_keys(machine), key_count);
}

TEST_F(ScenarioRepairTest, RestartedSchedulerFinishesWhatIfsBesideAFrozenDisk) {
  cluster_.get_machine(2).get_disk().max_sync_duration = 10 * kHour;
  environment_.run_for(20 * kSecond);
  run_scenario(create_request());

  Machine& scheduler = cluster_.get_machine(find_scheduler_node());
  scheduler.begin_outage(Machine::StopMode::kKill);
  scheduler.end_outage();
  environment_.run_for(20 * kSecond);

  EXPECT_EQ(count_replications(run_scenario(create_request())), 1);
}

TEST_F(ScenarioRepairTest, ASchedulerWithAFrozenDiskIsReplacedDuringAHold) {
  const auto start_hold = [](TwinService& twin, Callback<IngestResult> done) {
    twin.submit_readings(
        {.source = "gateway", .watermark = twin.get_cluster_time().value()},
        std::move(done));
  };
  ASSERT_TRUE(cluster_.wait_for_result<IngestResult>(kSecond, start_hold).ok());
  environment_.run_for(2 * kSecond);
  const NodeIndex scheduler = find_scheduler_node();
  cluster_.get_machine(scheduler).get_disk().max_sync_duration = 10 * kHour;

  const auto submit_request = [this](TwinService& twin,
                                     Callback<pb::ScenarioRecord> done) {
    get_scenarios(twin).submit_scenario(create_request(), std::move(done));
  };
  cluster_.send_request<pb::ScenarioRecord>(0, submit_request,
                                            [](const auto& /*record*/) {});
  // The hold lasts longer.
  environment_.run_for(5 * kSecond);
  ASSERT_NE(find_scheduler_node(), scheduler);
  EXPECT_TRUE(
      cluster_.wait_for_result<pb::ScenarioRecord>(3 * kSecond, submit_request)
          .ok());
}

class ScenarioRollingRestartTest : public ScenarioFixture {
 protected:
  ScenarioRollingRestartTest()
      : ScenarioFixture({.node_count = 20, .lp_count = 20}) {}
};

TEST_F(ScenarioRollingRestartTest, FirstLossOfEachNodeDoesNotCount) {
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node)
    cluster_.get_machine(node).set_scenario_task_interval(10 * kSecond);
  pb::ScenarioRequest request = create_request();
  request.set_horizon(kMinute);
  request.set_engine(pb::ScenarioRequest::TIME_WARP);
  request.set_worker_count(cluster_.get_node_count());
  const std::string id = submit_scenario(request);

  // 40 losses of 15 nodes, of which 25 are repeated ones.
  for (NodeIndex count = 0; count < 40; ++count) {
    Machine& machine = cluster_.get_machine(5 + count % 15);
    environment_.run_until(10 * kSecond, [&] {
      return machine.get_scenarios().get_statistics().active_worker_count > 0;
    });
    machine.begin_outage(Machine::StopMode::kKill);
    machine.end_outage();
    environment_.run_for(2 * kSecond);
  }
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node)
    cluster_.get_machine(node).set_scenario_task_interval(0);

  EXPECT_GT(wait_until_done(id).execution().failed_attempt_count(), 33);
}

}  // namespace
}  // namespace twinwarp::simulator
