#include "scenario/run/sequential_run.h"

#include <algorithm>

#include "base/lifetime.h"
#include "kernel/sequential_engine.h"

namespace twinwarp {
namespace {

constexpr std::uint64_t kSliceEventCount = 20'000;
// Bounds the slice in which an idle plant resumes production.
constexpr Duration kMaxStep = kMinute;

struct SequentialCore {
  void run_slice() {
    if (engine == nullptr) return create_engine();
    const std::vector<Time>& sample_times = program.inputs->sample_times;
    if (!run_toward(sample_times[sample_count])) return;
    program.recorder->record_sample(engine->take_snapshot());
    if (++sample_count == sample_times.size()) complete_result();
  }

  void create_engine() {
    auto [snapshot, readings] = program.load_start_state();
    engine = std::make_unique<SequentialEngine>(program.inputs->model,
                                                std::move(snapshot));
    for (const Reading& reading : readings) engine->add_reading(reading);
    start_time = clock.get_monotonic_time();
  }

  // Executes about kSliceEventCount events. Returns whether the engine has
  // reached `end_time`.
  bool run_toward(Time end_time) {
    const std::uint64_t end_count =
        engine->get_event_count() + kSliceEventCount;
    while (engine->get_time() < end_time &&
           engine->get_event_count() < end_count) {
      const std::uint64_t start_count = engine->get_event_count();
      engine->run_until(std::min(end_time, engine->get_time() + step));
      const bool is_step_short =
          engine->get_event_count() - start_count < kSliceEventCount / 4;
      step = std::clamp(is_step_short ? step * 2 : step / 2, kMillisecond,
                        kMaxStep);
    }
    return engine->get_time() >= end_time;
  }

  void complete_result() {
    pb::RunResult completed = program.recorder->take_result();
    completed.mutable_outcome()->set_event_count(engine->get_event_count());
    complete_run_result(program.inputs->model.get_definition(), completed);
    pb::RunProfile& profile = *completed.mutable_profile();
    profile.set_duration(clock.get_monotonic_time() - start_time);
    profile.set_event_count(engine->get_event_count());
    pb::RunProfile::Worker& worker = *profile.add_workers();
    worker.set_node(node);
    worker.set_busy_duration(profile.duration());
    result = completed.SerializeAsString();
    engine.reset();
  }

  RunProgram program;
  const Clock& clock;
  NodeIndex node = 0;
  Time start_time = 0;
  std::unique_ptr<SequentialEngine> engine;
  Duration step = kSecond;
  std::size_t sample_count = 0;
  std::optional<std::string> result;
};

class SequentialRun : public RunDriver {
 public:
  explicit SequentialRun(const RunEnvironment& environment)
      : executor_(environment.context.executor),
        done_(environment.done),
        time_(environment.inputs->start_time) {
    environment.load_program(
        {}, [this, &context = environment.context](RunProgram program) {
          core_ = std::make_shared<SequentialCore>(
              SequentialCore{.program = std::move(program),
                             .clock = context.clock,
                             .node = context.twin.get_node_index()});
          submit_slice();
        });
  }

  ~SequentialRun() override { release_in_task(executor_, std::move(core_)); }

  Time get_time() const override { return time_; }

 private:
  void submit_slice() {
    const auto complete_slice = [this] {
      if (core_->result) return done_(*std::move(core_->result));
      time_ = core_->engine->get_time();
      submit_slice();
    };
    executor_.submit_task({[core = core_] { core->run_slice(); },
                           lifetime_.guard_callback(complete_slice)});
  }

  Executor& executor_;
  const Callback<std::string> done_;
  // Belongs to the executor while a task is in progress.
  std::shared_ptr<SequentialCore> core_;
  Time time_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<RunDriver> start_sequential_run(
    const RunEnvironment& environment) {
  return std::make_unique<SequentialRun>(environment);
}

}  // namespace twinwarp
