#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "base/status.h"
#include "kernel/time_warp_engine.h"
#include "scenario/executor.h"

namespace twinwarp {

// Equal on all workers of a run.
struct DistributedRunPlan {
  WorkerIndex worker_count = 1;
  Time start_time = 0;
  // Increasing, not empty and not before start_time. The last one ends the run.
  std::vector<Time> sample_times;
  // How far past GVT events may execute.
  Duration window = 4 * kMinute;
  // Bounds the delay of outgoing messages and GVT reports.
  std::size_t slice_event_count = 2000;
  // The maximum number of children in the tree of GVT waves and results.
  WorkerIndex fan_out = 6;
};

// Returns the children of `worker` in the tree whose root is worker 0.
std::vector<WorkerIndex> get_tree_children(const DistributedRunPlan& plan,
                                           WorkerIndex worker);

// What one worker simulates and reports. All calls are within executor tasks,
// one at a time.
class WorkerProgram {
 public:
  virtual ~WorkerProgram() = default;

  virtual std::unique_ptr<TimeWarpEngine> create_engine() = 0;

  // Called for each sample time in order; `engine` is committed through it.
  virtual void record_sample(const TimeWarpEngine& engine) = 0;

  // Returns the result of this worker's subtree, given those of its children.
  virtual std::string merge_results(std::vector<std::string> child_results) = 0;
};

// One worker of a Time Warp run of any model over several processes. GVT waves
// and then the results are reduced over a tree. It performs no I/O and reads no
// clock, and all calls and callbacks are on the protocol thread.
//
// Messages between two workers must arrive in order. After a loss the run fails
// or stalls, and its owner starts a new one.
class DistributedWorker {
 public:
  using SendFunction = std::function<void(WorkerIndex receiver, std::string)>;

  // `done` receives the result of this worker's subtree, which on worker 0 is
  // that of the run. It may not destroy the worker.
  DistributedWorker(DistributedRunPlan plan, WorkerIndex self,
                    Executor& executor, SendFunction send,
                    Callback<std::string> done);
  ~DistributedWorker();

  // Messages that arrive before this call are buffered.
  void start(std::shared_ptr<WorkerProgram> program);

  void handle_message(WorkerIndex sender, std::string_view message);

  // The highest GVT known here.
  Time get_gvt() const { return gvt_; }

 private:
  enum class MessageType : std::uint32_t { kBatch, kWave, kReport, kResult };
  struct Core;

  void send_message(WorkerIndex receiver, MessageType type, std::string body);
  void start_wave(std::uint64_t wave, Time gvt);
  void merge_report(const GvtReport& report);
  void submit_next_task();
  void submit_slice();
  void complete_slice();
  void submit_merge();
  WorkerIndex get_parent() const { return (self_ - 1) / plan_.fan_out; }
  bool has_reached_end() const { return gvt_ > plan_.sample_times.back(); }

  const DistributedRunPlan plan_;
  const WorkerIndex self_;
  const std::vector<WorkerIndex> children_;
  Executor& executor_;
  const SendFunction send_;
  const Callback<std::string> done_;

  // Belongs to the executor while a task is in progress.
  std::shared_ptr<Core> core_;
  bool is_task_in_progress_ = false;
  bool is_finished_ = false;
  // Whether a slice may be able to execute an event or record a sample.
  bool has_work_ = true;
  std::vector<std::pair<WorkerIndex, std::string>> received_batches_;
  // Indexed by worker.
  std::vector<std::uint32_t> sent_counts_;
  std::vector<std::uint32_t> received_counts_;

  Time gvt_;
  std::uint64_t wave_ = 0;
  bool is_own_report_due_ = false;
  // Of this worker and its children, in the current wave.
  std::size_t missing_report_count_ = 0;
  GvtReport merged_report_;
  std::vector<std::string> child_results_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
