#include "scenario/statistics/result_collector.h"

#include <gtest/gtest.h>

#include "plant/file/plant_file.h"
#include "plant/generator/generator.h"
#include "scenario/request.h"
#include "scenario/run/oracle_run.h"
#include "scenario/store/result_reader.h"

namespace twinwarp {
namespace {

TEST(ResultCollectorTest, HasNoResultUntilAReplicationCounts) {
  const SharedDefinition definition =
      plant::parse_plant(
          plant::generate_plant({.object_count = 40, .lp_count = 1}).value())
          .value();
  pb::ScenarioRecord record;
  pb::ScenarioRequest& request = *record.mutable_request();
  request.set_horizon(kMinute);
  apply_request_defaults(*definition, 1, request);
  request.set_replication_count(2 * kFirstReplicationCount);
  request.mutable_precision();
  const Fork fork = compress_fork(create_initial_snapshot(
      plant::PlantModel(definition, 1, plant::Mode::kLive), 0));
  ResultCollector collector(record);
  const auto add_replication = [&](std::uint32_t index) {
    const pb::RunResult run = run_oracle(create_kpi_program(
        std::make_shared<RunInputs>(definition, specify_run(request, index)),
        fork));
    ResultCollector::Replications replications;
    replications[index].push_back(
        std::make_shared<const std::string>(run.SerializeAsString()));
    return collector
        .add_replications(definition, replications, /*saves_progress=*/false)
        .record;
  };

  EXPECT_TRUE(add_replication(kFirstReplicationCount).result().empty());
  EXPECT_EQ(decode_result(add_replication(1)).scenario_runs_size(), 1);
}

}  // namespace
}  // namespace twinwarp
