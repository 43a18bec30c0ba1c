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

}  // namespace
}  // namespace twinwarp::simulator
