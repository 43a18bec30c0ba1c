#include "scenario/statistics/result_aggregator.h"

#include <gtest/gtest.h>

#include "plant/file/plant_file.h"
#include "plant/generator/generator.h"
#include "scenario/request.h"
#include "scenario/run/oracle_run.h"
#include "scenario/store/result_reader.h"

namespace twinwarp {
namespace {

TEST(ResultAggregatorTest, ContinuesASavedComparison) {
  const SharedDefinition definition =
      plant::parse_plant(
          plant::generate_plant({.object_count = 40, .lp_count = 1}).value())
          .value();
  pb::ScenarioRequest request;
  request.set_horizon(10 * kMinute);
  request.set_extension(2 * kMinute);
  request.set_includes_baseline(true);
  request.set_rank_kpi("job_count");
  request.add_alternatives()->set_changes("[]");
  request.add_alternatives()->set_changes(
      R"([{"type": "station", "stop_for": "1m"}])");
  apply_request_defaults(*definition, 1, request);
  const Fork fork = compress_fork(create_initial_snapshot(
      plant::PlantModel(definition, 1, plant::Mode::kLive), 0));

  ResultAggregator uninterrupted(definition, request);
  pb::ScenarioRecord saved;
  for (std::uint32_t replication = 0; replication < 4; ++replication) {
    std::vector<pb::RunResult> runs;
    while (runs.size() < 3) {
      runs.push_back(run_oracle(create_kpi_program(
          std::make_shared<RunInputs>(
              definition, specify_run(request, 3 * replication + runs.size())),
          fork)));
    }
    uninterrupted.add_replication(replication, runs);
    ResultAggregator restored(definition, request);
    if (replication > 0) restored.restore_state(saved);
    restored.add_replication(replication, runs);
    restored.encode_result(saved, /*includes_state=*/true);
  }
  pb::ScenarioRecord expected;
  uninterrupted.encode_result(expected, /*includes_state=*/false);
  EXPECT_EQ(saved.result(), expected.result());
  EXPECT_EQ(decode_result(saved).later_alternatives(0).scenario_runs_size(), 4);
}

}  // namespace
}  // namespace twinwarp
