#include "scenario/run/time_warp_run.h"

#include "rpc/message_codec.h"
#include "scenario/run/distributed_worker.h"
#include "scenario/run/timed_executor.h"

namespace twinwarp {
namespace {

struct PlantWorkerOptions {
  // Its start state holds the LPs of worker `self`.
  RunProgram program;
  std::shared_ptr<const std::vector<LpIndex>> object_lps;
  std::vector<WorkerIndex> lp_workers;
  WorkerIndex self = 0;
  NodeIndex node = 0;
  TimedExecutor::Total busy_duration;
};

// The results are serialized pb::RunResult messages.
class PlantWorker : public WorkerProgram {
 public:
  explicit PlantWorker(PlantWorkerOptions options)
      : options_(std::move(options)) {}

  std::unique_ptr<TimeWarpEngine> create_engine() override {
    auto [snapshot, readings] = options_.program.load_start_state();
    auto owners = std::make_shared<std::vector<WorkerIndex>>();
    for (const LpIndex lp : *options_.object_lps) {
      owners->push_back(options_.lp_workers[lp]);
    }
    auto engine = std::make_unique<TimeWarpEngine>(
        options_.program.inputs->model, std::move(snapshot), std::move(owners),
        options_.self,
        TimeWarpOptions{.memory_budget_bytes = kSpeculationBudgetBytes});
    for (const Reading& reading : readings) engine->add_reading(reading);
    return engine;
  }

  void record_sample(const TimeWarpEngine& engine) override {
    options_.program.recorder->record_sample(engine.take_snapshot());
    statistics_ = engine.get_statistics();
  }

  std::string merge_results(std::vector<std::string> child_results) override {
    std::vector<pb::RunResult> parts;
    pb::RunResult& own =
        parts.emplace_back(options_.program.recorder->take_result());
    own.mutable_outcome()->set_event_count(statistics_.committed_count);
    own.set_rolled_back_count(statistics_.rolled_back_count);
    own.set_remote_event_count(statistics_.remote_event_count);
    own.set_remote_anti_message_count(statistics_.remote_anti_message_count);
    pb::RunResult::Worker& worker = *own.add_workers();
    worker.set_node(options_.node);
    worker.set_busy_duration(*options_.busy_duration);
    worker.set_executed_count(statistics_.executed_count);
    for (const std::string& child_result : child_results) {
      parts.push_back(parse_message<pb::RunResult>(child_result));
    }
    pb::RunResult merged = merge_run_results(std::move(parts));
    if (options_.self == 0) {
      complete_run_result(options_.program.inputs->model.get_definition(),
                          merged);
    }
    return merged.SerializeAsString();
  }

 private:
  PlantWorkerOptions options_;
  TimeWarpStatistics statistics_;
};

DistributedRunPlan plan_plant_run(const RunInputs& inputs,
                                  WorkerIndex worker_count) {
  return {.worker_count = worker_count,
          .start_time = inputs.start_time,
          .sample_times = inputs.sample_times,
          .pacing = {.initial_step = 4 * kMinute,
                     .max_step = 4 * kMinute,
                     .target_rollback_ratio = 0.1},
          .max_grid_extent = kMaxGridExtent};
}

class TimeWarpRun : public RunDriver {
 public:
  TimeWarpRun(const RunEnvironment& environment, const LpAssignment& assignment)
      : executor_(environment.context.executor, environment.context.clock),
        worker_(plan_plant_run(*environment.inputs,
                               environment.specification.nodes_size()),
                environment.self, executor_, environment.send_message,
                environment.done) {
    PlantWorkerOptions options = {
        .object_lps = assignment.share_object_lps(),
        .lp_workers =
            assignment.assign_lps(environment.specification.nodes_size()),
        .self = environment.self,
        .node = environment.context.twin.get_node_index(),
        .busy_duration = executor_.get_shared_total()};
    std::vector<LpIndex> lps;
    for (LpIndex lp = 0; lp < options.lp_workers.size(); ++lp) {
      if (options.lp_workers[lp] == options.self) lps.push_back(lp);
    }
    environment.load_program(
        std::move(lps), [this, options](RunProgram program) mutable {
          options.program = std::move(program);
          worker_.start(std::make_shared<PlantWorker>(std::move(options)));
        });
  }

  Time get_time() const override { return worker_.get_gvt(); }

  void handle_message(WorkerIndex sender, std::string_view message) override {
    worker_.handle_message(sender, message);
  }

 private:
  TimedExecutor executor_;
  DistributedWorker worker_;
};

}  // namespace

std::unique_ptr<RunDriver> start_time_warp_run(
    const RunEnvironment& environment, const LpAssignment& assignment) {
  return std::make_unique<TimeWarpRun>(environment, assignment);
}

}  // namespace twinwarp
