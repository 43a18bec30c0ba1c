#include "scenario/run/time_warp_run.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/lifetime.h"
#include "rpc/message_codec.h"
#include "scenario/run/distributed_worker.h"
#include "scenario/run/object_placement.h"

namespace twinwarp {
namespace {

// An event that takes longer was probably preempted.
constexpr Duration kMaxTimedEventDuration = 20 * kMicrosecond;

struct PlantWorkerOptions {
  // Sets `placement` and `lps`.
  void place_worker(const plant::PlantDefinition& definition,
                    std::size_t max_group_size) {
    placement = place_objects(definition, lp_workers, max_group_size);
    std::vector<bool> has_object(lp_workers.size());
    for (ObjectIndex object = 0; object < placement.owners.size(); ++object) {
      if (placement.owners[object] == self)
        has_object[definition.objects[object].lp] = true;
    }
    for (LpIndex lp = 0; lp < lp_workers.size(); ++lp) {
      if (has_object[lp] || lp_workers[lp] == self) lps.push_back(lp);
    }
  }

  // Its start state has a part for each of `lps`, or is a checkpoint.
  RunProgram program;
  // The worker that counts the readings of each LP in its digest.
  std::vector<WorkerIndex> lp_workers;
  ObjectPlacement placement;
  std::vector<LpIndex> lps;
  WorkerIndex self = 0;
  NodeIndex node = 0;
  std::size_t memory_budget_bytes = 0;
};

// The results are serialized pb::RunResult messages.
class PlantWorker : public WorkerProgram {
 public:
  explicit PlantWorker(PlantWorkerOptions options)
      : options_(std::move(options)) {}

  std::unique_ptr<TimeWarpEngine> create_engine() override {
    auto [snapshot, readings] = options_.program.load_start_state(
        std::bind_front(&PlantWorker::remove_remote_objects, this));
    auto owners = std::make_shared<std::vector<WorkerIndex>>(
        std::move(options_.placement.owners));
    auto engine = std::make_unique<TimeWarpEngine>(
        options_.program.inputs->model, std::move(snapshot), std::move(owners),
        options_.self,
        TimeWarpOptions{.memory_budget_bytes = options_.memory_budget_bytes,
                        .snapshot_times = options_.program.inputs->sample_times,
                        .object_blocks = std::move(options_.placement.blocks)});
    for (const Reading& reading : readings) engine->add_reading(reading);
    return engine;
  }

  void record_sample(const TimeWarpEngine& engine) override {
    options_.program.recorder->record_sample(engine.take_snapshot());
    statistics_ = engine.get_statistics();
  }

  void record_event_duration(ObjectIndex receiver, Duration duration) override {
    const auto bounded_duration = static_cast<double>(
        std::clamp<Duration>(duration, 1, kMaxTimedEventDuration));
    lp_durations_[get_definition().objects[receiver].lp] += bounded_duration;
    log_duration_sum_ += std::log(bounded_duration);
    ++timed_event_count_;
  }

  void record_timing(const WorkerTiming& timing) override { timing_ = timing; }

  std::string merge_results(std::vector<std::string> child_results) override {
    std::vector<pb::RunResult> parts;
    pb::RunResult& own =
        parts.emplace_back(options_.program.recorder->take_result());
    own.mutable_outcome()->set_event_count(statistics_.committed_count);
    own.set_rolled_back_count(statistics_.rolled_back_count);
    own.set_remote_event_count(statistics_.remote_event_count);
    own.set_remote_anti_message_count(statistics_.remote_anti_message_count);
    *own.mutable_profile() = create_profile();
    for (const std::string& child_result : child_results) {
      parts.push_back(parse_message<pb::RunResult>(child_result));
    }
    pb::RunResult merged = merge_run_results(std::move(parts));
    if (options_.self == 0) {
      merged.mutable_profile()->set_round_count(timing_.round_count);
      merged.mutable_profile()->set_duration(timing_.total_duration);
      merged.mutable_profile()->set_event_count(merged.outcome().event_count());
      complete_run_result(get_definition(), merged);
    }
    return serialize_message(merged);
  }

 private:
  const plant::PlantDefinition& get_definition() const {
    return options_.program.inputs->model.get_definition();
  }

  void remove_remote_objects(std::size_t part_index, Snapshot& part) const {
    const auto is_remote = [this](ObjectIndex object) {
      return options_.placement.owners[object] != options_.self;
    };
    std::erase_if(part.objects,
                  [&](const auto& state) { return is_remote(state.object); });
    std::erase_if(part.pending_events,
                  [&](const auto& event) { return is_remote(event.receiver); });
    if (options_.lp_workers[options_.lps[part_index]] != options_.self)
      part.reading_digest = 0;
  }

  pb::RunProfile create_profile() const {
    pb::RunProfile profile;
    profile.set_is_regrouped(options_.placement.is_regrouped);
    pb::RunProfile::Worker& worker = *profile.add_workers();
    worker.set_node(options_.node);
    worker.set_busy_duration(timing_.busy_duration);
    for (const auto& [lp, duration] : lp_durations_) {
      const double typical_duration =
          std::exp(log_duration_sum_ / timed_event_count_);
      const double cost = kTimedEventStride * duration / typical_duration;
      (*profile.mutable_lp_costs())[lp] = cost;
      worker.set_cost(worker.cost() + cost);
    }
    return profile;
  }

  PlantWorkerOptions options_;
  TimeWarpStatistics statistics_;
  WorkerTiming timing_;
  // These three sum the timed events.
  std::map<LpIndex, double> lp_durations_;
  double log_duration_sum_ = 0;
  double timed_event_count_ = 0;
};

DistributedRunPlan plan_plant_run(const RunInputs& inputs,
                                  WorkerIndex worker_count) {
  return {.worker_count = worker_count,
          .start_time = inputs.start_time,
          .sample_times = inputs.sample_times,
          .pacing = kPlantPacing,
          .max_grid_extent = kMaxGridExtent};
}

class TimeWarpRun : public RunDriver {
 public:
  explicit TimeWarpRun(const RunEnvironment& environment)
      : worker_(plan_plant_run(*environment.inputs,
                               environment.specification.nodes_size()),
                environment.self, environment.context.executor,
                environment.context.clock, environment.send_message,
                environment.done) {
    const auto options = std::make_shared<PlantWorkerOptions>();
    options->self = environment.self;
    options->node = environment.context.twin.get_node_index();
    options->memory_budget_bytes =
        environment.context.get_speculation_budget_bytes();
    WorkerIndex worker = 0;
    for (const LpIndex lp_count : environment.specification.lp_counts()) {
      options->lp_workers.insert(options->lp_workers.end(), lp_count, worker++);
    }
    const auto start_worker = [this, options](RunProgram program) {
      options->program = std::move(program);
      worker_.start(std::make_shared<PlantWorker>(std::move(*options)));
    };
    environment.context.executor.submit_task(
        {[options, inputs = environment.inputs,
          max_size = environment.specification.max_group_size()] {
           options->place_worker(inputs->model.get_definition(), max_size);
         },
         lifetime_.guard_callback(
             [options, start_worker, load_program = environment.load_program] {
               load_program(options->lps, start_worker);
             })});
  }

  Time get_time() const override { return worker_.get_gvt(); }

  StateUsage get_state_usage() const override {
    return worker_.get_state_usage();
  }

  void handle_message(WorkerIndex sender, std::string_view message) override {
    worker_.handle_message(sender, message);
  }

 private:
  DistributedWorker worker_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<RunDriver> start_time_warp_run(
    const RunEnvironment& environment) {
  return std::make_unique<TimeWarpRun>(environment);
}

}  // namespace twinwarp
