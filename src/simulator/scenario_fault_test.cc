#include <fmt/format.h>
#include <gtest/gtest.h>

#include "placement/placement.h"
#include "simulator/scenario_fixture.h"

namespace twinwarp::simulator {
namespace {

class ScenarioFaultTest : public ScenarioFixture {
 protected:
  pb::ScenarioRecord wait_until_finished(const std::string& id) {
    return wait_for_record(id, [](const pb::ScenarioRecord& record) {
      return record.state() != pb::ScenarioRecord::UNFINISHED;
    });
  }

  pb::ScenarioRecord cancel_through_node(NodeIndex node,
                                         const std::string& id) {
    return cluster_
        .wait_for_result<pb::ScenarioRecord>(
            kMinute,
            [=, this](TwinService& twin, Callback<pb::ScenarioRecord> done) {
              if (twin.get_node_index() != node)
                return done(absl::UnavailableError("not the selected node"));
              get_scenarios(twin).cancel_scenario(id, std::move(done));
            })
        .value();
  }

  void restart_node(NodeIndex node) {
    cluster_.get_machine(node).begin_outage(Machine::StopMode::kKill);
    cluster_.get_machine(node).end_outage();
    environment_.run_for(4 * kSecond);
  }
};

TEST_F(ScenarioFaultTest, ChangeOfAnEarlierReleaseFailsOnlyItsScenario) {
  for (const auto engine :
       {pb::ScenarioRequest::AUTOMATIC, pb::ScenarioRequest::TIME_WARP}) {
    pb::ScenarioRequest request = create_paired_request(2);
    request.set_engine(engine);
    request.set_changes(R"([{"object": "weld", "insert": {}}])");

    const auto record = wait_until_finished(submit_scenario(request));

    EXPECT_EQ(record.state(), pb::ScenarioRecord::FAILED);
    EXPECT_TRUE(record.error().starts_with("changes[0].insert"));
  }
  EXPECT_EQ(count_replications(run_scenario(create_paired_request(2))), 2);
}

TEST_F(ScenarioFaultTest, SchedulerRefusesARevisionThatItLacks) {
  pb::ScenarioRequest request = create_paired_request(1);
  request.set_revision(1);

  const auto record = cluster_.wait_for_result<pb::ScenarioRecord>(
      5 * kSecond,
      [=, this](TwinService& twin, Callback<pb::ScenarioRecord> done) {
        get_scenarios(twin).submit_scenario(request, std::move(done));
      });

  EXPECT_TRUE(absl::IsUnavailable(record.status())) << record.status();
}

TEST_F(ScenarioFaultTest, ForkTimeDoesNotMovePastTheClockTimeOfAChange) {
  pb::ScenarioRequest request = create_default_request(4);
  request.set_changes(
      fmt::format(R"([{{"object": "weld", "stop_for": "1s", "at": "{}"}}])",
                  format_time(request.fork_time())));
  environment_.run_for(kSecond);
  run_scenario(create_default_request(4));

  EXPECT_EQ(run_scenario(request).request().fork_time(), request.fork_time());
}

TEST_F(ScenarioFaultTest, IsolatedSchedulerDoesNotReplaceACancellation) {
  const NodeIndex scheduler = find_scheduler_node();
  set_task_intervals(kSecond);
  pb::ScenarioRequest request = create_request();
  request.set_horizon(kMinute);
  request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
  // One of them runs on the scheduler's node.
  std::vector<std::string> ids(cluster_.get_node_count());
  for (std::string& id : ids) id = submit_scenario(request);
  for (const std::string& id : ids)
    wait_for_record(id,
                    [](const auto& record) { return record.progress() > 0; });

  const auto fault = isolate_node(scheduler);
  cluster_.get_machine(scheduler).set_scenario_task_interval(0);
  for (const std::string& id : ids)
    ASSERT_EQ(cancel_through_node(0, id).state(),
              pb::ScenarioRecord::CANCELLED);
  environment_.run_for(5 * kSecond);
  cluster_.get_network().remove_fault(fault);
  environment_.run_for(20 * kSecond);

  for (const std::string& id : ids)
    EXPECT_EQ(wait_until_finished(id).state(), pb::ScenarioRecord::CANCELLED);
}

TEST_F(ScenarioFaultTest, CancellingAfterAFailoverKeepsTheReportedResult) {
  pb::ScenarioRequest request = create_paired_request(200);
  // The progress is then too large to be saved within this test.
  request.set_sample_interval(request.horizon() / 500);
  const std::string id = submit_scenario(request);
  const int reported_count = count_replications(wait_for_record(
      id, [](const auto& record) { return count_replications(record) >= 20; }));

  kill_scheduler();
  const pb::ScenarioRecord record = cancel_through_node(0, id);

  EXPECT_EQ(record.state(), pb::ScenarioRecord::CANCELLED);
  EXPECT_GE(count_replications(record), reported_count);
}

TEST_F(ScenarioFaultTest, CancellingRepeatsReportedRunsThatNoNodeHasCached) {
  pb::ScenarioRequest request = create_paired_request(200);
  request.set_sample_interval(request.horizon() / 500);
  const std::string id = submit_scenario(request);
  const int reported_count = count_replications(wait_for_record(
      id, [](const auto& record) { return count_replications(record) >= 20; }));

  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node)
    cluster_.get_machine(node).begin_outage(Machine::StopMode::kPowerLoss);
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node)
    cluster_.get_machine(node).end_outage();
  set_task_intervals(10 * kMillisecond);
  const Time start_time = environment_.get_time();
  const pb::ScenarioRecord record = cancel_through_node(0, id);

  EXPECT_GT(environment_.get_time() - start_time, 20 * kSecond);
  EXPECT_EQ(record.state(), pb::ScenarioRecord::CANCELLED);
  EXPECT_GE(count_replications(record), reported_count);
}

TEST_F(ScenarioFaultTest, RepetitionsHaveTheSameResultAfterAFailover) {
  pb::ScenarioRequest request = create_paired_request(8);
  request.set_sample_interval(10 * kSecond);
  pb::SettlingPlan& plan = *request.mutable_settling();
  plan.set_change_duration(kSecond);
  plan.set_lead_time(3 * kMinute);
  plan.set_min_lead_time(3 * kMinute);
  plan.add_has_only_stops(true);
  plan.set_is_extensible(true);
  const pb::ScenarioRecord expected = run_scenario(request);
  ASSERT_GE(expected.request().settling().repetition_count(), 2);
  const auto start_repetition = [&] {
    std::string id = submit_scenario(request);
    wait_for_record(id,
                    [](const auto& record) { return record.progress() > 0.6; });
    return id;
  };
  set_task_intervals(100 * kMillisecond);

  const pb::ScenarioRecord cancelled =
      cancel_through_node(0, start_repetition());
  EXPECT_EQ(cancelled.state(), pb::ScenarioRecord::CANCELLED);
  EXPECT_EQ(count_replications(cancelled), 8);

  const std::string id = start_repetition();
  kill_scheduler();
  EXPECT_TRUE(wait_until_done(id).result() == expected.result());
}

TEST_F(ScenarioFaultTest, ScenarioWithSavedReplicationsFinishesAfterAnUpgrade) {
  constexpr int kReplicationCount = 60;
  const pb::ScenarioRequest request = create_paired_request(kReplicationCount);
  const pb::ScenarioRecord expected = run_scenario(request);
  set_task_intervals(100 * kMillisecond);
  pb::ScenarioRequest repeated = request;
  repeated.set_engine(pb::ScenarioRequest::SEQUENTIAL);
  const std::string id = submit_scenario(repeated);
  ASSERT_LT(
      count_replications(wait_for_record(
          id,
          [](const auto& record) { return count_replications(record) >= 10; })),
      kReplicationCount);

  cluster_.install_next_version();
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node)
    cluster_.get_machine(node).begin_outage(Machine::StopMode::kPowerLoss);
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node)
    cluster_.get_machine(node).end_outage();
  set_task_intervals(0);

  EXPECT_TRUE(wait_until_done(id).result() == expected.result());
  EXPECT_EQ(
      cluster_.get_machine(0).get_service()->get_genesis().switches_size(), 1);
}

TEST_F(ScenarioFaultTest, OnlyTheScenarioThatKeepsLosingSchedulersFails) {
  set_task_intervals(10 * kSecond);
  const std::string first_id = submit_scenario(create_paired_request(1));
  const std::string second_id = submit_scenario(create_paired_request(1));
  for (int count = 0; count < 34; ++count) restart_node(find_scheduler_node());
  set_task_intervals(0);

  const pb::ScenarioRecord record = wait_until_finished(first_id);
  EXPECT_EQ(record.state(), pb::ScenarioRecord::FAILED);
  EXPECT_EQ(record.failure_cause(), pb::NODES_LOST);
  EXPECT_EQ(wait_until_finished(second_id).state(), pb::ScenarioRecord::DONE);
}

TEST_F(ScenarioFaultTest, SchedulerKeepsItsRoleWhenItsPredecessorReturns) {
  const NodeIndex former = find_scheduler_node();
  kill_scheduler();
  ASSERT_TRUE(environment_.run_until(
      kMinute, [&] { return find_scheduler_node() != former; }));
  const NodeIndex successor = find_scheduler_node();

  cluster_.get_machine(former).end_outage();
  ASSERT_TRUE(environment_.run_until(kMinute, [&] {
    return get_active_incarnation(cluster_.find_newest_configuration(),
                                  former) != 0;
  }));

  EXPECT_EQ(find_scheduler_node(), successor);
}

TEST_F(ScenarioFaultTest, SchedulersThatAreOnlyCutOffFailNoScenario) {
  set_task_intervals(10 * kSecond);
  const std::string id = submit_scenario(create_paired_request(1));
  for (int count = 0; count < 40; ++count) {
    const auto fault = isolate_node(find_scheduler_node());
    environment_.run_for(6 * kSecond);
    cluster_.get_network().remove_fault(fault);
    environment_.run_for(6 * kSecond);
  }
  set_task_intervals(0);

  EXPECT_EQ(wait_until_finished(id).state(), pb::ScenarioRecord::DONE);
}

TEST_F(ScenarioFaultTest, IsolatedSchedulerStartsNoFurtherAttempt) {
  set_task_intervals(kSecond);
  pb::ScenarioRequest request = create_request();
  request.set_horizon(kHour);
  request.set_sample_interval(kMinute);
  request.set_engine(pb::ScenarioRequest::TIME_WARP);
  request.set_worker_count(cluster_.get_node_count());
  const std::string id = submit_scenario(request);
  const NodeIndex node = find_scheduler_node();
  ScenarioService& scenarios = cluster_.get_machine(node).get_scenarios();

  isolate_node(node);
  environment_.run_for(8 * kSecond);

  ASSERT_EQ(scenarios.get_statistics().unfinished_scenario_count, 1);
  int message_count = 0;
  cluster_.get_network().set_observer(
      [&](NodeIndex sender, NodeIndex, Lane, std::string_view message) {
        // The specification of a run has its result key.
        if (sender == node && message.find(id + "/0/0") != message.npos)
          ++message_count;
      });
  environment_.run_for(10 * kSecond);
  cluster_.get_network().set_observer(nullptr);
  EXPECT_EQ(message_count, 0);
}

TEST_F(ScenarioFaultTest, RunThatKeepsLosingANodeBacksOffAndFinishes) {
  set_task_intervals(10 * kSecond);
  pb::ScenarioRequest request = create_request();
  request.set_horizon(kHour);
  request.set_sample_interval(kMinute);
  request.set_engine(pb::ScenarioRequest::TIME_WARP);
  const std::string id = submit_scenario(request);
  for (int count = 0; count < 40; ++count) {
    for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
      if (node != find_scheduler_node() && cluster_.get_machine(node)
                                                   .get_scenarios()
                                                   .get_statistics()
                                                   .active_worker_count > 0)
        restart_node(node);
    }
    environment_.run_for(kSecond);
  }
  set_task_intervals(0);

  const pb::ScenarioRecord record = wait_until_finished(id);
  EXPECT_EQ(record.error(), "");
  EXPECT_EQ(record.state(), pb::ScenarioRecord::DONE);
  EXPECT_GE(record.execution().failed_attempt_count(), 8);
  EXPECT_LT(record.execution().failed_attempt_count(), 32);
}

TEST_F(ScenarioFaultTest, RunRestartsPromptlyAfterAnyWorkerLosesItsLease) {
  pb::ScenarioRequest request = create_request();
  request.set_horizon(20 * kSecond);
  request.set_engine(pb::ScenarioRequest::TIME_WARP);
  request.set_worker_count(cluster_.get_node_count());
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
    SCOPED_TRACE(fmt::format("node={}", node));
    set_task_intervals(kSecond);
    request.set_seed(node + 1);
    const std::string id = submit_scenario(request);
    environment_.run_for(kSecond);
    Machine& machine = cluster_.get_machine(node);
    const auto count_workers = [&] {
      return machine.get_scenarios().get_statistics().active_worker_count;
    };
    ASSERT_EQ(count_workers(), 1);
    // A renewal may arrive between a step and the next tick.
    for (int count = 0; count < 3 && count_workers() > 0; ++count) {
      machine.step_monotonic_clock(4 * kSecond);
      environment_.run_until(2 * TwinNode::kTickInterval,
                             [&] { return count_workers() == 0; });
    }
    ASSERT_EQ(count_workers(), 0);
    set_task_intervals(0);
    const Time expiry_time = environment_.get_time();

    wait_for_record(id, [](const pb::ScenarioRecord& record) {
      return record.execution().failed_attempt_count() > 0;
    });
    EXPECT_LT(environment_.get_time() - expiry_time, kSecond);
    EXPECT_EQ(wait_until_done(id).execution().failed_attempt_count(), 1);
  }
}

// Each round cancels scenarios at about the time at which they complete, while
// the scheduler and another node fail.
TEST_F(ScenarioFaultTest, ReportedFinalRecordsNeverChange) {
  Random& random = environment_.get_random();
  std::map<std::string, std::pair<int, std::string>> outcomes;
  const auto send_command = [&](const std::string& id, bool cancels) {
    cluster_.send_request<pb::ScenarioRecord>(
        cluster_.draw_node(),
        [=, this](TwinService& twin, Callback<pb::ScenarioRecord> done) {
          if (cancels)
            return get_scenarios(twin).cancel_scenario(id, std::move(done));
          get_scenarios(twin).read_scenario(id, pb::ScenarioRead::RESULT,
                                            std::move(done));
        },
        [&outcomes, id](const absl::StatusOr<pb::ScenarioRecord>& record) {
          if (!record.ok() || record->state() == pb::ScenarioRecord::UNFINISHED)
            return;
          const std::pair<int, std::string> outcome(record->state(),
                                                    record->result());
          EXPECT_TRUE(outcomes.try_emplace(id, outcome).first->second ==
                      outcome)
              << id;
        });
  };
  for (int round = 0; round < 30; ++round) {
    set_task_intervals(
        random.draw_log_uniform(kMillisecond, 200 * kMillisecond));
    std::vector<std::string> ids(5);
    for (std::string& id : ids) id = submit_scenario(create_request());
    const auto send_commands = [&](Duration duration, bool cancels) {
      for (; duration > 0; duration -= 20 * kMillisecond) {
        send_command(random.draw_element(ids),
                     cancels && random.draw_one_in(8));
        environment_.run_for(20 * kMillisecond);
      }
    };
    const NodeIndex scheduler = find_scheduler_node();
    const auto fault = isolate_node(scheduler);
    send_commands(random.draw_uniform(kSecond, 6 * kSecond), true);
    Machine& machine = cluster_.get_machine(cluster_.draw_node());
    machine.begin_outage(Machine::StopMode::kPowerLoss);
    if (random.draw_one_in(2)) machine.get_disk().durable_contents.clear();
    machine.end_outage();
    cluster_.get_network().remove_fault(fault);
    send_commands(12 * kSecond, false);
    environment_.run_until(kMinute,
                           [&] { return machine.get_service() != nullptr; });
    for (const std::string& id : ids) ASSERT_TRUE(outcomes.contains(id)) << id;
  }
}

TEST_F(ScenarioFaultTest, SchedulerWithAnEmptyDiskListsAllScenariosOrFails) {
  constexpr int kScenarioCount = 60;
  for (int count = 0; count < kScenarioCount; ++count)
    submit_scenario(create_request());
  Machine& machine = cluster_.get_machine(find_scheduler_node());
  machine.begin_outage(Machine::StopMode::kKill);
  machine.get_disk().durable_contents.clear();
  environment_.run_for(2 * kSecond);
  machine.end_outage();

  int list_count = 0;
  for (const Time deadline = environment_.get_time() + 15 * kSecond;
       environment_.get_time() < deadline;) {
    const auto list = cluster_.wait_for_result<pb::ScenarioRecords>(
        kSecond, [this](TwinService& twin, Callback<pb::ScenarioRecords> done) {
          get_scenarios(twin).list_scenarios(100, "", std::move(done));
        });
    if (!list.ok()) continue;
    ++list_count;
    ASSERT_GE(list->records_size(), kScenarioCount);
  }
  EXPECT_GT(list_count, 0);
}

TEST_F(ScenarioFaultTest, FormerMachineCompletesNoQuorum) {
  ASSERT_EQ(find_scheduler_node(), 4U);
  SimulatedNetwork& network = cluster_.get_network();
  cluster_.replace_machine(1, {});
  environment_.run_until(kMinute, [this] {
    return cluster_.get_machine(1).get_service() != nullptr;
  });
  // The replacement votes, but cannot take part until this link is relayed.
  network.add_fault({[](NodeIndex sender, NodeIndex receiver) {
    return (sender == 1 && receiver == 0) || (sender == 0 && receiver == 1);
  }});
  environment_.run_for(500 * kMillisecond);
  ASSERT_FALSE(is_participant(cluster_.find_newest_configuration(), 1));
  ASSERT_NE(cluster_.get_machine(1).get_service(), nullptr);
  network.set_former_peers(1, {3, 4});
  network.add_fault({[](NodeIndex sender, NodeIndex receiver) {
    return sender != 1 && receiver != 1 && (sender >= 3) != (receiver >= 3);
  }});

  // The first request only exposes the connections to the replacement as stale.
  constexpr int kRequestCount = 4;
  int refusal_count = 0;
  for (int index = 0; index < kRequestCount; ++index) {
    cluster_.send_request<pb::ScenarioRecord>(
        4,
        [this](TwinService& twin, Callback<pb::ScenarioRecord> done) {
          get_scenarios(twin).submit_scenario(create_request(),
                                              std::move(done));
        },
        [&refusal_count](const auto& record) {
          refusal_count += absl::IsUnavailable(record.status()) ? 1 : 0;
        });
    environment_.run_for(50 * kMillisecond);
  }
  environment_.run_for(4 * kSecond);

  EXPECT_EQ(refusal_count, kRequestCount);
}

class ScenarioRelayTest : public ScenarioFixture {
 protected:
  ScenarioRelayTest() : ScenarioFixture({.node_count = 12}) {}
};

TEST_F(ScenarioRelayTest, NodeWithoutALinkToTheSchedulerAnswers) {
  const std::string id = run_scenario(create_request()).request().id();
  const std::uint64_t epoch = cluster_.find_newest_configuration().epoch();
  const NodeIndex scheduler =
      find_scheduler(cluster_.find_newest_configuration());
  constexpr NodeIndex kNode = 11;
  cluster_.get_network().add_fault({[=](NodeIndex sender, NodeIndex receiver) {
    return (sender == kNode && receiver == scheduler) ||
           (sender == scheduler && receiver == kNode);
  }});

  const auto record = cluster_.wait_for_result<pb::ScenarioRecord>(
      15 * kSecond,
      [=, this](TwinService& twin, Callback<pb::ScenarioRecord> done) {
        if (twin.get_node_index() != kNode)
          return done(absl::UnavailableError("not the selected node"));
        get_scenarios(twin).read_scenario(id, pb::ScenarioRead::RESULT,
                                          std::move(done));
      });

  EXPECT_TRUE(record.ok()) << record.status();
  EXPECT_EQ(cluster_.find_newest_configuration().epoch(), epoch);
}

}  // namespace
}  // namespace twinwarp::simulator
