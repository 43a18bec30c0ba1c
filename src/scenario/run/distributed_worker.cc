#include "scenario/run/distributed_worker.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record_codec.h"

namespace twinwarp {
namespace {

struct MessageTrailer {
  std::uint32_t type = 0;
  // The number of earlier messages between the same two workers.
  std::uint32_t sequence = 0;
};

// Bounds how long a task keeps other runs on its thread waiting.
constexpr std::size_t kWorkerSliceEventCount = 30'000;

}  // namespace

// The engine, and the inputs and outputs of a round.
struct DistributedWorker::Core {
  void run_slice() {
    if (engine == nullptr) engine = program->create_engine();
    if (std::exchange(is_round_new, false)) receive_batches();
    const std::size_t count =
        engine->run_events(horizon, kWorkerSliceEventCount);
    // The limit keeps a burst of events from delaying GVT indefinitely.
    is_round_complete =
        count < kWorkerSliceEventCount ||
        engine->get_statistics().executed_count - statistics.executed_count >
            2 * plan.pacing.round_event_count;
    if (is_round_complete) complete_round();
  }

  void receive_batches() {
    for (const RoutedBatch& batch : received_batches) {
      engine->receive_batch(batch.sender, batch.bytes);
    }
    commit_before_gvt();
  }

  void complete_round() {
    outgoing_batches.clear();
    engine->flush_batches([this](WorkerIndex receiver, std::string batch) {
      outgoing_batches.push_back({self, receiver, std::move(batch)});
    });
    const TimeWarpStatistics previous =
        std::exchange(statistics, engine->get_statistics());
    const std::uint64_t executed_count =
        statistics.executed_count - previous.executed_count;
    report = {.gvt = engine->report_barrier_gvt(),
              .executed_count = executed_count,
              .rolled_back_count =
                  statistics.rolled_back_count - previous.rolled_back_count,
              .max_executed_count = executed_count};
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
  WorkerIndex self = 0;
  std::shared_ptr<WorkerProgram> program;
  std::unique_ptr<TimeWarpEngine> engine;
  Time committed_time = 0;
  std::size_t sample_count = 0;
  // At the end of the previous round.
  TimeWarpStatistics statistics;

  Time gvt = 0;
  Time horizon = 0;
  bool is_round_new = false;
  bool is_round_complete = false;
  // Each thread frees only the batches that it allocated. Otherwise the
  // protocol thread could wait for an allocator lock that a preempted executor
  // thread holds.
  std::vector<RoutedBatch> received_batches;
  std::vector<RoutedBatch> outgoing_batches;
  RoundReport report;
  std::string result;
};

DistributedWorker::DistributedWorker(DistributedRunPlan plan, WorkerIndex self,
                                     Executor& executor, SendFunction send,
                                     Callback<std::string> done)
    : plan_(std::move(plan)),
      grid_(plan_.create_grid()),
      self_(self),
      executor_(executor),
      send_(std::move(send)),
      done_(std::move(done)),
      exchange_(grid_, self,
                [this](WorkerIndex peer, std::string message) {
                  send_message(peer, MessageType::kExchange,
                               std::move(message));
                }),
      pacer_(plan_.pacing, plan_.start_time, plan_.sample_times),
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
  core_ = std::make_shared<Core>(Core{.plan = plan_,
                                      .self = self_,
                                      .program = std::move(program),
                                      .committed_time = plan_.start_time});
  start_round();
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
  advance_run();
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
  core_->is_round_new = true;
  submit_slice();
}

void DistributedWorker::submit_slice() {
  executor_.submit_task(
      {[core = core_] { core->run_slice(); },
       lifetime_.guard_callback([this] { complete_slice(); })});
}

void DistributedWorker::complete_slice() {
  if (is_failed_) return;
  if (!core_->is_round_complete) return submit_slice();
  exchange_.start_exchange(core_->outgoing_batches, core_->report);
  advance_run();
}

void DistributedWorker::advance_run() {
  if (!exchange_.advance_exchange()) return;
  pacer_.record_round(exchange_.get_report());
  if (!has_reached_end()) return start_round();
  child_results_.await_parts(
      grid_.list_children(self_).size(),
      std::bind_front(&DistributedWorker::submit_merge, this));
}

void DistributedWorker::submit_merge(std::vector<std::string> child_results) {
  core_->received_batches = exchange_.take_batches();
  const auto merge_results = [core = core_, gvt = get_gvt(),
                              child_results = std::move(child_results)] {
    core->gvt = gvt;
    core->receive_batches();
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
