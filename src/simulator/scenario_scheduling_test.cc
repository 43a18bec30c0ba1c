#include <gtest/gtest.h>

#include "base/compression.h"
#include "rpc/message_codec.h"
#include "scenario/membership.h"
#include "simulator/scenario_fixture.h"

namespace twinwarp::simulator {
namespace {

class ScenarioSchedulingTest : public ScenarioFixture {
 protected:
  static pb::ScenarioRequest create_paired_request(
      std::uint32_t replication_count) {
    pb::ScenarioRequest request = create_request();
    request.set_horizon(kMinute);
    request.set_replication_count(replication_count);
    request.set_includes_baseline(true);
    request.set_changes(R"([{"object": "weld", "stop_for": "1s"}])");
    return request;
  }

  // As a request without "at" and "seed".
  pb::ScenarioRequest create_default_request(std::uint32_t replication_count) {
    pb::ScenarioRequest request = create_paired_request(replication_count);
    request.set_fork_time(
        cluster_.wait_for_result<Time>(kSecond, request_commit_point).value());
    request.set_allows_earlier_fork(true);
    return request;
  }

  pb::ScenarioRecord wait_for_record(const std::string& id,
                                     const auto& is_expected) {
    for (const Time deadline = environment_.get_time() + 2 * kMinute;
         environment_.get_time() < deadline;) {
      const auto record = cluster_.wait_for_result<pb::ScenarioRecord>(
          kSecond,
          [this, id](TwinService& twin, Callback<pb::ScenarioRecord> done) {
            get_scenarios(twin).read_scenario(id, pb::ScenarioRead::RESULT,
                                              std::move(done));
          });
      if (record.ok() && is_expected(*record)) return *record;
    }
    throw Violation("scenario {} did not reach the expected state", id);
  }

  pb::ScenarioRecord wait_until_done(const std::string& id) {
    return wait_for_record(id, [](const pb::ScenarioRecord& record) {
      return record.state() == pb::ScenarioRecord::DONE;
    });
  }

  pb::ScenarioRecord run_scenario(const pb::ScenarioRequest& request) {
    return wait_until_done(submit_scenario(request));
  }

  static int count_replications(const pb::ScenarioRecord& record) {
    if (record.result().empty()) return 0;
    return parse_message<pb::ScenarioResult>(
               decompress_bytes(record.result()).value())
        .scenario_runs_size();
  }

  void kill_scheduler() {
    cluster_
        .get_machine(find_scheduler(cluster_.find_newest_configuration(),
                                    cluster_.get_node_count()))
        .begin_outage(Machine::StopMode::kKill);
  }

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

}  // namespace
}  // namespace twinwarp::simulator
