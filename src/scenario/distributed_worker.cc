#include "scenario/distributed_worker.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/trailer.h"

namespace twinwarp {
namespace {

struct MessageTrailer {
  std::uint32_t type = 0;
  // The number of earlier messages between the same two workers.
  std::uint32_t sequence = 0;
};

// The parts of `lead` by which a clock advances.
constexpr Duration kClockStepsPerLead = 16;
// The ticks without an advance of its clock after which worker 0 starts a wave.
constexpr std::size_t kStallTickCount = 3;

// Returns min(time + duration, limit) without overflow.
Time add_with_limit(Time time, Duration duration, Time limit) {
  return time < limit && duration < limit - time ? time + duration : limit;
}

struct WaveRequest {
  std::uint64_t wave = 0;
  Time gvt = 0;
};

template <typename Body>
std::string encode_body(const Body& body) {
  std::string encoded;
  append_trailer(body, encoded);
  return encoded;
}

template <typename Body>
Body decode_body(std::string_view encoded) {
  const std::optional<Body> body = remove_trailer<Body>(encoded);
  TWINWARP_CHECK(body.has_value());
  return *body;
}

}  // namespace

std::vector<WorkerIndex> get_tree_children(const DistributedRunPlan& plan,
                                           WorkerIndex worker) {
  std::vector<WorkerIndex> children;
  const WorkerIndex end =
      std::min(plan.worker_count, (worker + 1) * plan.fan_out + 1);
  for (WorkerIndex child = worker * plan.fan_out + 1; child < end; ++child) {
    children.push_back(child);
  }
  return children;
}

// The engine, and the inputs and outputs of its next task.
struct DistributedWorker::Core {
  void run_slice() {
    if (engine == nullptr) engine = program->create_engine();
    for (const auto& [sender, batch] : received_batches) {
      engine->receive_batch(sender, batch);
    }
    commit_before_gvt();
    run_events();
    outgoing_batches.clear();
    engine->flush_batches([this](WorkerIndex receiver, std::string batch) {
      outgoing_batches.emplace_back(receiver, std::move(batch));
    });
    report.reset();
    if (report_wave != 0) report = engine->report_gvt(report_wave);
  }

  void run_events() {
    const Duration step = plan.lead / kClockStepsPerLead + 1;
    executed_count = 0;
    do {
      is_waiting_for_memory =
          clock >= gvt &&
          engine->get_statistics().memory_bytes > plan.memory_threshold_bytes;
      const Time target =
          is_waiting_for_memory ? clock : add_with_limit(clock, step, horizon);
      executed_count +=
          engine->run_events(target, plan.slice_event_count - executed_count);
      if (executed_count == plan.slice_event_count) return;
      clock = target;
    } while (clock < horizon && !is_waiting_for_memory);
  }

  void commit_before_gvt() {
    const std::vector<Time>& times = plan.sample_times;
    for (; sample_count < times.size() && times[sample_count] < gvt;
         ++sample_count) {
      committed_time = times[sample_count];
      engine->commit_through(committed_time, nullptr);
      program->record_sample(*engine);
    }
    if (sample_count < times.size() && gvt - 1 > committed_time) {
      committed_time = gvt - 1;
      engine->commit_through(committed_time, nullptr);
    }
  }

  DistributedRunPlan plan;
  std::shared_ptr<WorkerProgram> program;
  std::unique_ptr<TimeWarpEngine> engine;
  Time committed_time = 0;
  std::size_t sample_count = 0;

  Time gvt = 0;
  // 0 if no report is due.
  std::uint64_t report_wave = 0;
  Time clock = 0;
  // Not before `clock`.
  Time horizon = 0;
  // Each thread frees only the batches that it allocated. Otherwise the
  // protocol thread could wait for an allocator lock that a preempted executor
  // thread holds.
  std::vector<std::pair<WorkerIndex, std::string>> received_batches;
  std::vector<std::pair<WorkerIndex, std::string>> outgoing_batches;
  bool is_waiting_for_memory = false;
  std::size_t executed_count = 0;
  std::optional<GvtReport> report;
  std::vector<std::string> child_results;
  std::string result;
};

DistributedWorker::DistributedWorker(DistributedRunPlan plan, WorkerIndex self,
                                     Executor& executor, SendFunction send,
                                     Callback<std::string> done)
    : plan_(std::move(plan)),
      self_(self),
      children_(get_tree_children(plan_, self)),
      executor_(executor),
      send_(std::move(send)),
      done_(std::move(done)),
      clock_(plan_.start_time),
      sent_counts_(plan_.worker_count),
      received_counts_(plan_.worker_count),
      gvt_(plan_.start_time) {
  for (const WorkerIndex neighbor : plan_.neighbors) {
    neighbor_clocks_[neighbor] = plan_.start_time;
  }
}

DistributedWorker::~DistributedWorker() {
  release_in_task(executor_, std::move(core_));
}

void DistributedWorker::start(std::shared_ptr<WorkerProgram> program) {
  core_ = std::make_shared<Core>(Core{.plan = plan_,
                                      .program = std::move(program),
                                      .committed_time = plan_.start_time,
                                      .clock = plan_.start_time});
  if (self_ == 0) start_wave(1, gvt_);
  submit_next_task();
}

void DistributedWorker::handle_message(WorkerIndex sender,
                                       std::string_view message) {
  if (is_finished_) return;
  const auto trailer = remove_trailer<MessageTrailer>(message);
  if (!trailer || sender >= plan_.worker_count ||
      trailer->sequence != received_counts_[sender]++) {
    is_finished_ = true;
    done_(absl::UnavailableError(fmt::format(
        "a message from worker {} to worker {} was lost", sender, self_)));
    return;
  }
  switch (static_cast<MessageType>(trailer->type)) {
    case MessageType::kBatch: {
      const Time clock = remove_trailer<Time>(message).value();
      if (neighbor_clocks_.contains(sender)) neighbor_clocks_[sender] = clock;
      if (!message.empty()) received_batches_.emplace_back(sender, message);
      break;
    }
    case MessageType::kWave: {
      const auto request = decode_body<WaveRequest>(message);
      start_wave(request.wave, request.gvt);
      break;
    }
    case MessageType::kReport:
      merge_report(decode_body<GvtReport>(message));
      break;
    case MessageType::kResult:
      child_results_.emplace_back(message);
      break;
  }
  submit_next_task();
}

void DistributedWorker::tick() {
  if (is_finished_) return;
  ++ticks_since_advance_;
  start_next_wave();
  submit_next_task();
}

void DistributedWorker::send_message(WorkerIndex receiver, MessageType type,
                                     std::string body) {
  append_trailer(MessageTrailer{static_cast<std::uint32_t>(type),
                                sent_counts_[receiver]++},
                 body);
  send_(receiver, std::move(body));
}

// A wave whose GVT is past the end only announces that.
void DistributedWorker::start_wave(std::uint64_t wave, Time gvt) {
  wave_ = wave;
  gvt_ = gvt;
  is_own_report_due_ = !has_reached_end();
  missing_report_count_ = children_.size() + 1;
  merged_report_ = {};
  for (const WorkerIndex child : children_) {
    send_message(child, MessageType::kWave,
                 encode_body(WaveRequest{wave, gvt}));
  }
}

void DistributedWorker::start_next_wave() {
  const bool is_due = events_since_wave_ >= plan_.wave_event_count ||
                      ticks_since_advance_ >= kStallTickCount ||
                      is_waiting_for_memory_ ||
                      clock_ == plan_.sample_times.back() || has_reached_end();
  if (!is_between_waves_ || !is_due) return;
  is_between_waves_ = false;
  events_since_wave_ = 0;
  ticks_since_advance_ = 0;
  start_wave(wave_ + 1, gvt_);
}

void DistributedWorker::merge_report(const GvtReport& report) {
  merged_report_.merge(report);
  if (--missing_report_count_ > 0) return;
  if (self_ == 0) {
    gvt_ = std::max(gvt_, merged_report_.get_gvt().value_or(gvt_));
    is_between_waves_ = true;
    start_next_wave();
  } else {
    send_message(get_parent(), MessageType::kReport,
                 encode_body(merged_report_));
  }
}

// A step shorter than half of the lead is not worth its messages. The slowest
// worker always has the whole lead, so the run cannot deadlock.
Time DistributedWorker::compute_horizon() const {
  const Time limit =
      add_with_limit(gvt_, plan_.window, plan_.sample_times.back());
  Time horizon = limit;
  for (const auto& [neighbor, clock] : neighbor_clocks_) {
    horizon = add_with_limit(clock, plan_.lead, horizon);
  }
  const bool is_step_short =
      horizon < limit && horizon - clock_ < plan_.lead / 2;
  return is_step_short && !is_slice_truncated_ ? clock_
                                               : std::max(horizon, clock_);
}

void DistributedWorker::submit_next_task() {
  if (core_ == nullptr || is_task_in_progress_ || is_finished_) return;
  if (has_reached_end()) {
    if (child_results_.size() == children_.size()) submit_merge();
    return;
  }
  const bool can_advance =
      compute_horizon() > clock_ && !is_waiting_for_memory_;
  // While neighbors are behind, their batches wait for the next step.
  const bool needs_batches =
      plan_.neighbors.empty() || clock_ == plan_.sample_times.back();
  if (can_advance || is_slice_truncated_ || is_own_report_due_ ||
      (needs_batches && !received_batches_.empty())) {
    submit_slice();
  }
}

void DistributedWorker::submit_slice() {
  is_task_in_progress_ = true;
  core_->gvt = gvt_;
  core_->horizon = compute_horizon();
  core_->report_wave = std::exchange(is_own_report_due_, false) ? wave_ : 0;
  core_->received_batches.swap(received_batches_);
  executor_.submit_task(
      {[core = core_] { core->run_slice(); },
       lifetime_.guard_callback([this] { complete_slice(); })});
}

void DistributedWorker::complete_slice() {
  is_task_in_progress_ = false;
  core_->received_batches.clear();
  if (is_finished_) return;
  const bool has_advanced = std::exchange(clock_, core_->clock) < core_->clock;
  is_slice_truncated_ = core_->executed_count == plan_.slice_event_count;
  is_waiting_for_memory_ = core_->is_waiting_for_memory;
  events_since_wave_ += core_->executed_count;
  if (has_advanced) ticks_since_advance_ = 0;
  send_batches(has_advanced);
  if (core_->report) merge_report(*core_->report);
  start_next_wave();
  submit_next_task();
}

// Every batch carries the clock, which neighbors get even without events.
void DistributedWorker::send_batches(bool has_advanced) {
  std::vector<WorkerIndex> silent_neighbors;
  if (has_advanced) silent_neighbors = plan_.neighbors;
  const auto send_batch = [this](WorkerIndex receiver, std::string batch) {
    append_trailer(clock_, batch);
    send_message(receiver, MessageType::kBatch, std::move(batch));
  };
  for (const auto& [receiver, batch] : core_->outgoing_batches) {
    std::erase(silent_neighbors, receiver);
    send_batch(receiver, batch);
  }
  for (const WorkerIndex neighbor : silent_neighbors) send_batch(neighbor, {});
}

void DistributedWorker::submit_merge() {
  is_task_in_progress_ = true;
  core_->gvt = gvt_;
  core_->child_results = std::move(child_results_);
  const auto merge_results = [core = core_] {
    core->commit_before_gvt();
    core->result = core->program->merge_results(std::move(core->child_results));
    core->engine.reset();
  };
  const auto deliver_result = [this] {
    if (std::exchange(is_finished_, true)) return;
    if (self_ != 0) {
      send_message(get_parent(), MessageType::kResult, core_->result);
    }
    done_(std::move(core_->result));
  };
  executor_.submit_task(
      {merge_results, lifetime_.guard_callback(deliver_result)});
}

}  // namespace twinwarp
