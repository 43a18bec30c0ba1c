#include "scenario/run/sequential_run.h"

#include <optional>
#include <utility>

#include "base/lifetime.h"
#include "scenario/run/local_run.h"

namespace twinwarp {
namespace {

struct SequentialCore {
  void run_slice() {
    const bool is_complete = run->run_slice();
    // The first slice loads the start state.
    if (!start_time) start_time = clock.get_monotonic_time();
    if (!is_complete) return;
    pb::RunResult completed = run->take_result();
    if (is_profiled) set_profile(completed);
    result = completed.SerializeAsString();
    if (is_recorded) recorded_baseline = run->take_baseline();
    run.reset();
  }

  void set_profile(pb::RunResult& completed) const {
    pb::RunProfile& profile = *completed.mutable_profile();
    profile.set_duration(clock.get_monotonic_time() - *start_time);
    profile.set_event_count(completed.outcome().event_count());
    pb::RunProfile::Worker& worker = *profile.add_workers();
    worker.set_node(node);
    worker.set_busy_duration(profile.duration());
  }

  std::unique_ptr<LocalRun> run;
  const Clock& clock;
  NodeIndex node = 0;
  bool is_recorded = false;
  bool is_profiled = false;
  std::optional<Time> start_time;
  std::optional<std::string> result;
  SharedBaseline recorded_baseline;
};

class SequentialRun : public RunDriver {
 public:
  SequentialRun(const RunEnvironment& environment, BaselineOptions options)
      : context_(environment.context),
        done_(environment.done),
        options_(std::move(options)),
        time_(environment.inputs->start_time) {
    if (options_.baseline == nullptr) {
      environment.load_program(
          {}, std::bind_front(&SequentialRun::start_program, this));
      return;
    }
    start_program(create_kpi_program(environment.inputs, nullptr));
  }

  ~SequentialRun() override {
    release_in_task(context_.executor, std::move(core_));
  }

  Time get_time() const override { return time_; }

 private:
  void start_program(RunProgram program) {
    const bool is_recorded = options_.on_recorded != nullptr;
    core_ = std::make_shared<SequentialCore>(SequentialCore{
        .run = std::make_unique<LocalRun>(std::move(program), options_.baseline,
                                          is_recorded),
        .clock = context_.clock,
        .node = context_.twin.get_node_index(),
        .is_recorded = is_recorded,
        .is_profiled = !is_recorded && options_.baseline == nullptr});
    options_.baseline = nullptr;
    submit_slice();
  }

  void submit_slice() {
    const auto complete_slice = [this] {
      if (core_->recorded_baseline != nullptr) {
        options_.on_recorded(std::move(core_->recorded_baseline));
      }
      if (core_->result) return done_(*std::move(core_->result));
      time_ = core_->run->get_time();
      submit_slice();
    };
    context_.executor.submit_task({[core = core_] { core->run_slice(); },
                                   lifetime_.guard_callback(complete_slice)});
  }

  const ScenarioContext& context_;
  const Callback<std::string> done_;
  BaselineOptions options_;
  // Belongs to the executor while a task is in progress.
  std::shared_ptr<SequentialCore> core_;
  Time time_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<RunDriver> start_sequential_run(
    const RunEnvironment& environment, BaselineOptions options) {
  return std::make_unique<SequentialRun>(environment, std::move(options));
}

}  // namespace twinwarp
