#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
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

// Equal on all workers of a run, apart from `neighbors`.
struct DistributedRunPlan {
  WorkerIndex worker_count = 1;
  Time start_time = 0;
  // Increasing, not empty and not before start_time. The last one ends the run.
  std::vector<Time> sample_times;
  // How far past GVT events may execute.
  Duration window = kMaxTime;
  // How far a worker may run past the clock of its slowest neighbor. Positive.
  Duration lead = kMaxTime;
  // The workers with which this one exchanges clocks. The relation must be
  // symmetric. It only limits optimism: events may go to any worker.
  std::vector<WorkerIndex> neighbors;
  // A worker sends its messages when it must wait, or after this many events.
  std::size_t slice_event_count = 2000;
  // Worker 0 executes this many events from one GVT wave to the next, unless it
  // must wait. A positive value requires calls of DistributedWorker::tick.
  std::size_t wave_event_count = 0;
  // A worker whose engine uses more than this waits for GVT.
  std::size_t memory_threshold_bytes = SIZE_MAX;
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
// A worker's clock is the time through which it has executed every event that
// it knew of. Pacing by the neighbors' clocks costs one message latency for
// each step, where a window above GVT costs two waves. See
// journal/distributed-what-if.md.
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

  // Lets worker 0 notice that the run waits for GVT. Call it every few
  // milliseconds.
  void tick();

  // The highest GVT known here.
  Time get_gvt() const { return gvt_; }

 private:
  enum class MessageType : std::uint32_t { kBatch, kWave, kReport, kResult };
  struct Core;

  void send_message(WorkerIndex receiver, MessageType type, std::string body);
  void start_wave(std::uint64_t wave, Time gvt);
  void start_next_wave();
  void merge_report(const GvtReport& report);
  Time compute_horizon() const;
  void submit_next_task();
  void submit_slice();
  void complete_slice();
  void send_batches(bool has_advanced);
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
  // Whether the last slice stopped at its limit of events, or of memory.
  bool is_slice_truncated_ = false;
  bool is_waiting_for_memory_ = false;
  Time clock_;
  std::map<WorkerIndex, Time> neighbor_clocks_;
  std::vector<std::pair<WorkerIndex, std::string>> received_batches_;
  // Indexed by worker.
  std::vector<std::uint32_t> sent_counts_;
  std::vector<std::uint32_t> received_counts_;

  Time gvt_;
  std::uint64_t wave_ = 0;
  // Of worker 0: whether the last wave has completed.
  bool is_between_waves_ = false;
  std::size_t events_since_wave_ = 0;
  std::size_t ticks_since_advance_ = 0;
  bool is_own_report_due_ = false;
  // Of this worker and its children, in the current wave.
  std::size_t missing_report_count_ = 0;
  GvtReport merged_report_;
  std::vector<std::string> child_results_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
