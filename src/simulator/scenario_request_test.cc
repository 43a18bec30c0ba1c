// Tests of what-if requests that are repeated or abandoned.

#include "simulator/scenario_fixture.h"

namespace twinwarp::simulator {
namespace {

class ScenarioRequestTest : public ScenarioFixture {
 protected:
  ScenarioRequestTest() : ScenarioFixture({.node_count = 6}) {}

  std::string submit_with_request_id(const std::string& request_id) {
    return cluster_
        .wait_for_result<pb::ScenarioRecord>(
            kMinute,
            [=, this](TwinService& twin, Callback<pb::ScenarioRecord> done) {
              get_scenarios(twin).submit_scenario(create_request(),
                                                  std::move(done), request_id);
            })
        .value()
        .request()
        .id();
  }

  int count_scenarios() {
    return cluster_
        .wait_for_result<pb::ScenarioRecords>(
            kMinute,
            [this](TwinService& twin, Callback<pb::ScenarioRecords> done) {
              get_scenarios(twin).list_scenarios(100, "", std::move(done));
            })
        .value()
        .records_size();
  }
};

TEST_F(ScenarioRequestTest, ARepeatedRequestIdReturnsTheSameScenario) {
  const std::string id = submit_with_request_id("first");
  EXPECT_EQ(submit_with_request_id("first"), id);
  kill_scheduler();
  EXPECT_EQ(submit_with_request_id("first"), id);
  wait_until_done(id);
  EXPECT_EQ(submit_with_request_id("first"), id);
  EXPECT_NE(submit_with_request_id("second"), id);
  EXPECT_EQ(count_scenarios(), 2);
}

TEST_F(ScenarioRequestTest, AnAttemptThatLostItsReservationIsNotAccepted) {
  ScenarioService& scenarios = cluster_.get_machine(0).get_scenarios();
  std::vector<std::uint64_t> attempts;
  const auto reserve_request_id = [&](Duration wait_duration) {
    scenarios.reserve_submission(
        "first", [&](const auto& record, std::uint64_t attempt) {
          if (absl::IsNotFound(record.status())) attempts.push_back(attempt);
        });
    environment_.run_for(wait_duration);
  };
  reserve_request_id(2 * kSecond);
  reserve_request_id(kSecond / 2);
  ASSERT_EQ(attempts.size(), 1);
  environment_.run_for(3 * kSecond);
  ASSERT_EQ(attempts.size(), 2);

  for (const std::uint64_t attempt : attempts) {
    scenarios.submit_scenario(
        create_request(), [](const auto&) {}, "first", absl::OkStatus, attempt);
    environment_.run_for(kSecond);
    EXPECT_EQ(count_scenarios(), attempt == attempts.back() ? 1 : 0);
  }
}

// Nodes cache the results of runs by id, so one id must denote one request.
TEST_F(ScenarioRequestTest, AttemptsAtOneCommitPointResolveToOneRequest) {
  std::vector<pb::ScenarioRequest> accepted_requests;
  const auto record_reply =
      [&](const absl::StatusOr<pb::ScenarioRecord>& record) {
        accepted_requests.push_back(record.value().request());
      };
  cluster_.send_request<pb::ScenarioRecord>(
      0,
      [&](TwinService& twin, Callback<pb::ScenarioRecord> done) {
        pb::ScenarioRequest request = create_request();
        get_scenarios(twin).submit_scenario(request, record_reply, "first");
        request.set_fork_time(kSimulationStart + kMillisecond);
        get_scenarios(twin).submit_scenario(request, std::move(done), "first");
      },
      record_reply);
  ASSERT_TRUE(environment_.run_until(
      3 * kSecond, [&] { return accepted_requests.size() == 2; }));

  for (const pb::ScenarioRequest& request : accepted_requests) {
    EXPECT_EQ(wait_until_done(request.id()).request().fork_time(),
              request.fork_time());
  }
  EXPECT_EQ(count_scenarios(), 1);
}

// Each round cuts off the scheduler at a later step of the first attempt.
TEST_F(ScenarioRequestTest, AnAttemptOfASchedulerThatIsCutOffDoesNotRunTwice) {
  constexpr int kRoundCount = 16;
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string request_id = std::to_string(round);
    const NodeIndex scheduler = find_scheduler_node();
    const auto is_abandoned = std::make_shared<bool>(false);
    cluster_.send_request<pb::ScenarioRecord>(
        scheduler,
        [=, this](TwinService& twin, Callback<pb::ScenarioRecord> done) {
          get_scenarios(twin).submit_scenario(
              create_request(), std::move(done), request_id, [is_abandoned] {
                return *is_abandoned ? absl::UnavailableError("abandoned")
                                     : absl::OkStatus();
              });
        },
        [](const auto&) {});
    environment_.run_for(round * round * 100 * kMicrosecond);
    const auto fault = isolate_node(scheduler);
    environment_.run_for(5 * kSecond);
    *is_abandoned = true;
    const std::string id = submit_with_request_id(request_id);
    cluster_.get_network().remove_fault(fault);
    environment_.run_for(20 * kSecond);

    ASSERT_EQ(submit_with_request_id(request_id), id);
    wait_until_done(id);
    ASSERT_EQ(count_scenarios(), round + 1);
  }
}

TEST_F(ScenarioRequestTest, ASubmissionThatArrivesInALaterEpochIsRefused) {
  constexpr NodeIndex kSender = 5;
  SimulatedNetwork& network = cluster_.get_network();
  std::optional<SimulatedNetwork::FaultId> cut;
  const RequestCheck check_and_abandon = [&] {
    if (cut) return absl::UnavailableError("abandoned");
    cut = network.add_fault(
        {[](NodeIndex sender, NodeIndex) { return sender == kSender; }, 0,
         Lane::kBulk});
    return absl::OkStatus();
  };
  cluster_.send_request<pb::ScenarioRecord>(
      kSender,
      [&](TwinService& twin, Callback<pb::ScenarioRecord> done) {
        get_scenarios(twin).submit_scenario(create_request(), std::move(done),
                                            "", check_and_abandon);
      },
      [](const auto&) {});
  ASSERT_TRUE(environment_.run_until(kSecond, [&] { return cut.has_value(); }));
  const std::uint64_t epoch = cluster_.find_newest_configuration().epoch();
  cluster_.send_request<pb::Settings>(
      0,
      [](TwinService& twin, Callback<pb::Settings> done) {
        pb::SettingsChange change;
        change.set_retention(kHour);
        twin.change_settings(change, std::move(done));
      },
      [](const auto&) {});
  ASSERT_TRUE(environment_.run_until(kSecond, [&] {
    return cluster_.get_machine(find_scheduler_node())
               .get_service()
               ->get_configuration()
               .epoch() > epoch;
  }));
  environment_.run_for(100 * kMillisecond);
  network.remove_fault(cut.value_or(0));
  environment_.run_for(5 * kSecond);
  EXPECT_EQ(count_scenarios(), 0);
}

}  // namespace
}  // namespace twinwarp::simulator
