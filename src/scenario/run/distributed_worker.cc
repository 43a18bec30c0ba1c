#include "scenario/run/distributed_worker.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "base/record_codec.h"
#include "scenario/run/state_meter.h"

namespace twinwarp {
namespace {

struct MessageTrailer {
  std::uint32_t type = 0;
  // The number of earlier messages between the same two workers.
  std::uint32_t sequence = 0;
};

// Bounds how long a task keeps other runs on its thread waiting.
constexpr std::size_t kWorkerSliceEventCount = 8'000;
// Keeps a burst of events from delaying GVT indefinitely.
constexpr std::uint64_t kMaxRoundEventCount = 200'000;

}  // namespace

// The engine, and the inputs and outputs of a round.
struct DistributedWorker::Core {
  Core(DistributedRunPlan plan, WorkerIndex self, const Clock& clock,
       std::shared_ptr<WorkerProgram> program)
      : plan(std::move(plan)),
        self(self),
        clock(clock),
        program(std::move(program)) {}

  void run_round_slice() {
    if (engine == nullptr) engine = program->create_engine();
    if (std::exchange(is_round_new, false)) {
      receive_batches();
      commit_before_sample();
    }
    has_reached_horizon = run_events(horizon, deadline);
    can_exchange =
        has_reached_horizon || (clock.get_monotonic_time() >= deadline &&
                                run_events(required_time, kMaxTime));
    can_exchange |=
        engine->get_statistics().executed_count - statistics.executed_count >
        kMaxRoundEventCount;
    if (can_exchange) prepare_exchange();
  }

  void run_exchange_slice() {
    commit_before_gvt();
    has_reached_horizon = run_events(horizon, kMaxTime);
  }

  // Returns whether no event at or before `end_time` can run.
  bool run_events(Time end_time, Time clock_deadline) {
    state_meter.record_slice(*engine);
    for (std::size_t count = 0; count < kWorkerSliceEventCount;
         count += kTimedEventStride) {
      engine->run_events(end_time, kTimedEventStride - 1);
      const Time start_time = clock.get_monotonic_time();
      if (engine->run_events(end_time, 1) == 0) return true;
      program->record_event_duration(engine->get_last_receiver(),
                                     clock.get_monotonic_time() - start_time);
      if (start_time >= clock_deadline || is_interrupted) break;
    }
    return false;
  }

  void receive_batches() {
    for (const RoutedBatch& batch : received_batches) {
      engine->receive_batch(batch.sender, batch.bytes);
    }
  }

  void prepare_exchange() {
    outgoing_batches.clear();
    engine->flush_batches([this](WorkerIndex receiver, std::string batch) {
      outgoing_batches.push_back({self, receiver, std::move(batch)});
    });
    const TimeWarpStatistics previous =
        std::exchange(statistics, engine->get_statistics());
    report = {.gvt = engine->report_barrier_gvt(),
              .max_executed_count =
                  statistics.executed_count - previous.executed_count,
              .max_rolled_back_count =
                  statistics.rolled_back_count - previous.rolled_back_count,
              .max_log_usage = engine->get_log_usage()};
  }

  bool is_sample_due() const {
    return sample_count < plan.sample_times.size() &&
           plan.sample_times[sample_count] < gvt;
  }

  void commit_before_gvt() {
    for (; is_sample_due(); ++sample_count) {
      committed_time = plan.sample_times[sample_count];
      engine->commit_through(committed_time, nullptr);
      program->record_sample(*engine);
    }
    commit_before_sample();
  }

  void commit_before_sample() {
    if (sample_count == plan.sample_times.size()) return;
    committed_time =
        std::clamp(gvt - 1, committed_time, plan.sample_times[sample_count]);
    engine->commit_through(committed_time, nullptr);
  }

  DistributedRunPlan plan;
  WorkerIndex self = 0;
  const Clock& clock;
  std::shared_ptr<WorkerProgram> program;
  std::unique_ptr<TimeWarpEngine> engine;
  StateMeter state_meter;
  Time committed_time = plan.start_time;
  std::size_t sample_count = 0;
  // At the end of the previous round.
  TimeWarpStatistics statistics;

  Time gvt = 0;
  Time horizon = 0;
  bool is_round_new = false;
  Time required_time = 0;
  // On the monotonic clock.
  Time deadline = 0;
  bool has_reached_horizon = false;
  bool can_exchange = false;
  // Set by the protocol thread to end the task in progress early.
  std::atomic<bool> is_interrupted = false;
  // Each thread frees only the batches that it allocated. Otherwise the
  // protocol thread could wait for an allocator lock that a preempted executor
  // thread holds.
  std::vector<RoutedBatch> received_batches;
  std::vector<RoutedBatch> outgoing_batches;
  RoundReport report;
  std::string result;
};

DistributedWorker::DistributedWorker(DistributedRunPlan plan, WorkerIndex self,
                                     Executor& executor, const Clock& clock,
                                     SendFunction send,
                                     Callback<std::string> done)
    : plan_(std::move(plan)),
      grid_(plan_.create_grid()),
      self_(self),
      executor_(executor),
      clock_(clock),
      send_(std::move(send)),
      done_(std::move(done)),
      exchange_(grid_, self,
                [this](WorkerIndex peer, std::string message) {
                  send_message(peer, MessageType::kExchange,
                               std::move(message));
                }),
      pacer_(plan_.pacing, plan_.start_time, plan_.sample_times.back()),
      sent_counts_(plan_.worker_count),
      received_counts_(plan_.worker_count),
      // They are merged on the executor, because that takes long.
      child_results_([](std::vector<std::string>& results, std::string result) {
        results.push_back(std::move(result));
      }) {}

DistributedWorker::~DistributedWorker() {
  release_in_task(executor_, std::move(core_));
}

void DistributedWorker::start(std::shared_ptr<WorkerProgram> program) {
  core_ = std::make_shared<Core>(plan_, self_, clock_, std::move(program));
  start_round();
}

StateUsage DistributedWorker::get_state_usage() const {
  return core_ != nullptr ? core_->state_meter.get_usage() : StateUsage();
}

void DistributedWorker::handle_message(WorkerIndex sender,
                                       std::string_view message) {
  if (is_failed_) return;
  const auto trailer = remove_trailer<MessageTrailer>(message);
  if (!trailer || sender >= plan_.worker_count ||
      trailer->sequence != received_counts_[sender]++) {
    is_failed_ = true;
    return done_(absl::UnavailableError(fmt::format(
        "a message from worker {} to worker {} was lost", sender, self_)));
  }
  if (static_cast<MessageType>(trailer->type) == MessageType::kResult) {
    return child_results_.add_part(std::string(message));
  }
  exchange_.add_message(sender, message);
  advance_exchange();
}

void DistributedWorker::send_message(WorkerIndex receiver, MessageType type,
                                     std::string body) {
  append_record(body, MessageTrailer{static_cast<std::uint32_t>(type),
                                     sent_counts_[receiver]++});
  send_(receiver, std::move(body));
}

void DistributedWorker::start_round() {
  core_->gvt = pacer_.get_gvt();
  core_->horizon = pacer_.get_horizon();
  core_->received_batches = exchange_.take_batches();
  core_->required_time = pacer_.get_required_time();
  core_->deadline =
      clock_.get_monotonic_time() + pacer_.get_execution_timeout();
  core_->is_round_new = true;
  core_->can_exchange = false;
  core_->is_interrupted = false;
  phase_ = Phase::kExecuting;
  submit_slice();
}

void DistributedWorker::submit_slice() {
  has_task_ = true;
  const auto run_slice = phase_ == Phase::kExecuting
                             ? &Core::run_round_slice
                             : &Core::run_exchange_slice;
  executor_.submit_task(
      {std::bind_front(run_slice, core_),
       lifetime_.guard_callback([this,
                                 start_time = clock_.get_monotonic_time()] {
         has_task_ = false;
         if (timing_.round_count > 0) {
           timing_.busy_duration += clock_.get_monotonic_time() - start_time;
           timing_.total_duration =
               clock_.get_monotonic_time() - timing_start_time_;
         }
         if (!is_failed_) complete_slice();
       })});
}

void DistributedWorker::complete_slice() {
  if (phase_ == Phase::kExchanged) return complete_round();
  if (!core_->can_exchange) return submit_slice();
  if (phase_ == Phase::kExchanging) {
    if (!core_->has_reached_horizon) submit_slice();
    return;
  }
  const WorkerTiming previous = std::exchange(reported_timing_, timing_);
  RoundReport report = core_->report;
  report.round_duration_sum = timing_.total_duration - previous.total_duration;
  report.max_busy_duration = timing_.busy_duration - previous.busy_duration;
  report.busy_duration_sum = report.max_busy_duration;
  exchange_.start_exchange(core_->outgoing_batches, report);
  phase_ = Phase::kExchanging;
  if (core_->is_sample_due() || !core_->has_reached_horizon) submit_slice();
  advance_exchange();
}

void DistributedWorker::advance_exchange() {
  if (!exchange_.advance_exchange()) return;
  phase_ = Phase::kExchanged;
  core_->is_interrupted = true;
  if (!has_task_) complete_round();
}

void DistributedWorker::complete_round() {
  if (timing_.round_count++ == 0)
    timing_start_time_ = clock_.get_monotonic_time();
  pacer_.record_round(exchange_.get_report());
  if (!has_reached_end()) return start_round();
  phase_ = Phase::kMerging;
  child_results_.await_parts(
      grid_.list_children(self_).size(),
      std::bind_front(&DistributedWorker::submit_merge, this));
}

void DistributedWorker::submit_merge(std::vector<std::string> child_results) {
  core_->received_batches = exchange_.take_batches();
  const auto merge_results = [core = core_, gvt = get_gvt(), timing = timing_,
                              child_results = std::move(child_results)] {
    core->gvt = gvt;
    core->receive_batches();
    core->commit_before_gvt();
    core->program->record_timing(timing);
    core->result = core->program->merge_results(child_results);
  };
  const auto deliver_result = [this] {
    std::string result = core_->result;
    release_in_task(executor_, std::move(core_));
    if (self_ != 0)
      send_message(grid_.find_parent(self_), MessageType::kResult, result);
    done_(std::move(result));
  };
  executor_.submit_task(
      {merge_results, lifetime_.guard_callback(deliver_result)});
}

}  // namespace twinwarp
