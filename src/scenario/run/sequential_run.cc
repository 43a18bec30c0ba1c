#include "scenario/run/sequential_run.h"

#include <optional>
#include <utility>

#include "base/lifetime.h"
#include "rpc/message_codec.h"
#include "scenario/run/local_run.h"

namespace twinwarp {
namespace {

struct SequentialCore {
  void run_slice(bool cancels_recording) {
    const bool is_complete = run->run_slice();
    if (cancels_recording) run->cancel_recording();
    // The first slice loads the start state.
    if (!start_time) start_time = clock.get_monotonic_time();
    if (!is_complete) return;
    pb::RunResult completed = run->take_result();
    if (is_profiled) set_profile(completed);
    result = serialize_message(completed);
    recorded_baseline = run->take_baseline();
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
  StateUsage get_state_usage() const override { return state_usage_; }
  std::size_t get_recorded_bytes() const override { return recorded_bytes_; }
  void cancel_recording() override { cancels_recording_ = true; }

  void set_paused(bool is_paused) override {
    is_paused_ = is_paused;
    if (!is_paused && std::exchange(is_slice_due_, false)) submit_slice();
  }

 private:
  void start_program(RunProgram program) {
    const bool is_recorded = options_.on_recorded != nullptr;
    core_ = std::make_shared<SequentialCore>(SequentialCore{
        .run = std::make_unique<LocalRun>(std::move(program), options_.baseline,
                                          is_recorded),
        .clock = context_.clock,
        .node = context_.twin.get_node_index(),
        .is_profiled = !is_recorded && options_.baseline == nullptr});
    options_.baseline = nullptr;
    submit_slice();
  }

  void submit_slice() {
    context_.executor.submit_task(
        {std::bind_front(&SequentialCore::run_slice, core_,
                         std::exchange(cancels_recording_, false)),
         lifetime_.guard_callback([this] { complete_slice(); })});
  }

  void complete_slice() {
    if (core_->result) return complete_run();
    time_ = core_->run->get_time();
    state_usage_ = core_->run->get_state_usage();
    recorded_bytes_ = core_->run->get_recorded_bytes();
    if (!is_paused_) return submit_slice();
    is_slice_due_ = true;
    core_->is_profiled = false;
  }

  void complete_run() {
    recorded_bytes_ = 0;
    if (core_->recorded_baseline != nullptr) {
      options_.on_recorded(std::move(core_->recorded_baseline));
    }
    done_(*std::move(core_->result));
  }

  const ScenarioContext& context_;
  const Callback<std::string> done_;
  BaselineOptions options_;
  // Belongs to the executor while a task is in progress.
  std::shared_ptr<SequentialCore> core_;
  Time time_;
  StateUsage state_usage_;
  std::size_t recorded_bytes_ = 0;
  bool cancels_recording_ = false;
  bool is_paused_ = false;
  bool is_slice_due_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<RunDriver> start_sequential_run(
    const RunEnvironment& environment, BaselineOptions options) {
  return std::make_unique<SequentialRun>(environment, std::move(options));
}

}  // namespace twinwarp
