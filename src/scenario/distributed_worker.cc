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
    for (const auto& [sender, batch] : batches) {
      engine->receive_batch(sender, batch);
    }
    batches.clear();
    commit_before_gvt();
    const Time end_time = plan.sample_times.back();
    const Time horizon =
        gvt < end_time - plan.window ? gvt + plan.window : end_time;
    executed_count = engine->run_events(horizon, plan.slice_event_count);
    engine->flush_batches([this](WorkerIndex receiver, std::string batch) {
      batches.emplace_back(receiver, std::move(batch));
    });
    report.reset();
    if (report_wave != 0) report = engine->report_gvt(report_wave);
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
  // Received batches before a slice; batches to send after it.
  std::vector<std::pair<WorkerIndex, std::string>> batches;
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
      sent_counts_(plan_.worker_count),
      received_counts_(plan_.worker_count),
      gvt_(plan_.start_time) {}

DistributedWorker::~DistributedWorker() {
  release_in_task(executor_, std::move(core_));
}

void DistributedWorker::start(std::shared_ptr<WorkerProgram> program) {
  core_ = std::make_shared<Core>(Core{.plan = plan_,
                                      .program = std::move(program),
                                      .committed_time = plan_.start_time});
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
    case MessageType::kBatch:
      received_batches_.emplace_back(sender, message);
      has_work_ = true;
      break;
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
  has_work_ = true;
  is_own_report_due_ = !has_reached_end();
  missing_report_count_ = children_.size() + 1;
  merged_report_ = {};
  for (const WorkerIndex child : children_) {
    send_message(child, MessageType::kWave,
                 encode_body(WaveRequest{wave, gvt}));
  }
}

void DistributedWorker::merge_report(const GvtReport& report) {
  merged_report_.merge(report);
  if (--missing_report_count_ > 0) return;
  if (self_ == 0) {
    start_wave(wave_ + 1,
               std::max(gvt_, merged_report_.get_gvt().value_or(gvt_)));
  } else {
    send_message(get_parent(), MessageType::kReport,
                 encode_body(merged_report_));
  }
}

void DistributedWorker::submit_next_task() {
  if (core_ == nullptr || is_task_in_progress_ || is_finished_) return;
  if (has_reached_end()) {
    if (child_results_.size() == children_.size()) submit_merge();
  } else if (has_work_) {
    submit_slice();
  }
}

void DistributedWorker::submit_slice() {
  is_task_in_progress_ = true;
  has_work_ = false;
  core_->gvt = gvt_;
  core_->report_wave = std::exchange(is_own_report_due_, false) ? wave_ : 0;
  core_->batches.swap(received_batches_);
  executor_.submit_task(
      {[core = core_] { core->run_slice(); },
       lifetime_.guard_callback([this] { complete_slice(); })});
}

void DistributedWorker::complete_slice() {
  is_task_in_progress_ = false;
  if (is_finished_) return;
  for (auto& [receiver, batch] : core_->batches) {
    send_message(receiver, MessageType::kBatch, std::move(batch));
  }
  core_->batches.clear();
  has_work_ = has_work_ || core_->executed_count > 0;
  if (core_->report) merge_report(*core_->report);
  submit_next_task();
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
