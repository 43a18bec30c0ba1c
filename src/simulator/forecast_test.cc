#include <gtest/gtest.h>

#include <optional>

#include "cluster/settings.h"
#include "scenario/forecast/forecaster.h"
#include "simulator/scenario_fixture.h"
#include "simulator/simulated_cluster.h"

namespace twinwarp::simulator {
namespace {

Parameters create_parameters() {
  return {.node_count = 1,
          .uses_plant = true,
          .runs_scenarios = true,
          .forecast_horizon = kHour,
          .settings = get_default_settings(),
          .memory_budget_bytes = std::size_t{512} << 20,
          .tick_interval = TwinNode::kTickInterval,
          .max_sync_duration = kMillisecond};
}

TEST(ForecastTest, RefusesForecastThatAloneExceedsTheMemoryForRuns) {
  Environment environment(0);
  Parameters parameters = create_parameters();
  const TestModel model =
      create_plant_model(parameters.lp_count, environment.get_random());
  // The run would fit only with the quarter that is meant for checkpoints.
  parameters.scenario_memory_budget_bytes =
      model.partitioned.object_lps.size() * kRunBytesPerObject * 8 / 7;
  SimulatedCluster cluster(environment, parameters, model);
  cluster.create_cluster();
  environment.run_for(3 * kSecond);

  std::optional<absl::Status> status;
  cluster.get_machine(0).get_scenarios().read_forecast(
      pb::ScenarioRead::HEADER,
      [&](const auto& forecast) { status = forecast.status(); });
  environment.run_until(kMinute, [&] { return status.has_value(); });
  EXPECT_TRUE(absl::IsResourceExhausted(status.value())) << status.value();
}

TEST(ForecastTest, AnswersReadThatSimulatesLongerThanOneCall) {
  Environment environment(0);
  const Parameters parameters = create_parameters();
  const TestModel model =
      create_plant_model(parameters.lp_count, environment.get_random());
  std::optional<absl::StatusOr<pb::ForecastAnswer>> answer;
  SimulatedCluster cluster(environment, parameters, model);
  cluster.create_cluster();
  Machine& machine = cluster.get_machine(0);
  machine.set_scenario_task_interval(2 * kSecond);
  const auto forecast = cluster.wait_for_result<pb::ScenarioRecord>(
      10 * kMinute, [&](TwinService&, Callback<pb::ScenarioRecord> done) {
        machine.get_scenarios().read_forecast(pb::ScenarioRead::HEADER,
                                              std::move(done));
      });
  ASSERT_TRUE(forecast.ok()) << forecast.status();

  machine.get_scenarios().register_forecast_function(
      "time", [](const PlantVersion&, const Snapshot& snapshot,
                 std::string_view) { return format_time(snapshot.time); });
  pb::ForecastQuery query;
  query.set_function("time");
  query.set_time(forecast->request().fork_time() + kHour - kSecond);
  const Time start_time = environment.get_time();
  machine.get_scenarios().query_forecast(
      query, [&](const auto& result) { answer = result; });
  environment.run_until(10 * kMinute, [&] { return answer.has_value(); });
  ASSERT_TRUE(answer.value().ok()) << answer.value().status();
  EXPECT_EQ(answer.value()->values(0), format_time(query.time()));
  EXPECT_GT(environment.get_time() - start_time, kForecastQueryTimeout);

  // A read that is much slower than the forecast still times out.
  answer.reset();
  machine.set_scenario_task_interval(kHour);
  machine.get_scenarios().query_forecast(
      query, [&](const auto& result) { answer = result; });
  environment.run_until(10 * kMinute, [&] { return answer.has_value(); });
  EXPECT_TRUE(absl::IsUnavailable(answer.value().status()));
}

TEST(ForecastTest, StaysCurrentWithALargeLateness) {
  Environment environment(0);
  Parameters parameters = create_parameters();
  parameters.forecast_horizon = kSecond;
  parameters.settings.set_lateness(45 * kSecond);
  const TestModel model =
      create_plant_model(parameters.lp_count, environment.get_random());
  SimulatedCluster cluster(environment, parameters, model);
  cluster.create_cluster();
  environment.run_for(55 * kSecond);

  for (int second = 0; second < 15; ++second) {
    environment.run_for(kSecond);
    const auto forecast =
        cluster.get_machine(0).get_scenarios().read_local_forecast(
            [](const pb::ScenarioRecord&) { return true; });
    ASSERT_TRUE(forecast.has_value());
    ASSERT_LE(environment.get_time() - forecast->request().fork_time(),
              kMinute);
  }
}

// The memory of its node fits one run, also with the forecast's extension.
class SingleRunMemoryTest : public ScenarioFixture {
 protected:
  SingleRunMemoryTest()
      : ScenarioFixture({.node_count = 1,
                         .memory_budget_bytes = 30 * kRunBytesPerObject,
                         .forecast_horizon = kHour}) {}
};

TEST_F(SingleRunMemoryTest, RequestsRunBetweenTwoLongForecasts) {
  ScenarioService& scenarios = cluster_.get_machine(0).get_scenarios();
  set_task_intervals(5 * kSecond);
  environment_.run_until(kMinute, [&] {
    return scenarios.get_statistics().active_worker_count > 0;
  });
  environment_.run_for(18 * kSecond);
  const Time submit_time =
      cluster_.wait_for_result<Time>(kSecond, request_commit_point).value();
  for (int planner = 0; planner < 5; ++planner) {
    pb::ScenarioRequest request = create_request();
    request.set_planner(std::to_string(planner));
    submit_scenario(request);
  }

  set_task_intervals(kMillisecond);

  const auto read_fork_time = [&] {
    const auto is_needed = [](const pb::ScenarioRecord&) { return true; };
    return scenarios.read_local_forecast(is_needed)->request().fork_time();
  };
  environment_.run_until(kMinute,
                         [&] { return read_fork_time() > submit_time; });
  // The forecast that follows the long one has ended after those requests.
  EXPECT_GT(read_fork_time(), submit_time);
  EXPECT_EQ(scenarios.get_statistics().unfinished_scenario_count, 0);
}

}  // namespace
}  // namespace twinwarp::simulator
