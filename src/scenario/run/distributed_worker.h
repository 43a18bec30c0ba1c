#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/lifetime.h"
#include "base/status.h"
#include "kernel/time_warp_engine.h"
#include "rpc/reduction.h"
#include "scenario/executor.h"
#include "scenario/run/round_exchange.h"
#include "scenario/run/round_pacer.h"
#include "scenario/run/state_meter.h"

namespace twinwarp {

// Equal on all workers of a run.
struct DistributedRunPlan {
  WorkerGrid create_grid() const { return {worker_count, max_grid_extent}; }

  WorkerIndex worker_count = 1;
  Time start_time = 0;
  // Increasing, not empty and not before start_time. The last one ends the run.
  std::vector<Time> sample_times;
  PacingOptions pacing;
  // A greater extent means more messages in fewer phases.
  WorkerIndex max_grid_extent = 8;
};

// How one worker spent its time, from the end of the first round. That round
// executes nothing, and ends when all workers have started.
struct WorkerTiming {
  std::uint64_t round_count = 0;
  Duration total_duration = 0;
  // From the submission to the completion of its tasks.
  Duration busy_duration = 0;
};

// One in this many events is timed.
inline constexpr std::size_t kTimedEventStride = 127;

// What one worker simulates and reports. All calls are within executor tasks,
// one at a time.
class WorkerProgram {
 public:
  virtual ~WorkerProgram() = default;

  virtual std::unique_ptr<TimeWarpEngine> create_engine() = 0;

  // Called for each sample time in order; `engine` is committed through it.
  virtual void record_sample(const TimeWarpEngine& engine) = 0;

  virtual void record_event_duration(ObjectIndex /*receiver*/,
                                     Duration /*duration*/) {}
  // Called once, before merge_results.
  virtual void record_timing(const WorkerTiming& /*timing*/) {}

  // Returns the result of this worker's subtree, given those of its children.
  virtual std::string merge_results(std::vector<std::string> child_results) = 0;
};

// One worker of a Time Warp run of any model over several processes. The run
// proceeds in rounds: all workers execute through a common horizon, then
// exchange events and reduce GVT over a grid. The horizon does not wait for
// GVT, so late events cause rollbacks. During an exchange a worker takes its
// samples, and catches up if it is late. See journal/distributed-what-if.md.
//
// It performs no I/O, and all calls and callbacks are on the protocol thread.
// Messages between two workers must arrive in order. After a loss the run fails
// or stalls, and its owner starts a new one.
class DistributedWorker {
 public:
  using SendFunction = std::function<void(WorkerIndex receiver, std::string)>;

  // `done` receives the result of this worker's subtree, which on worker 0 is
  // that of the run. It may not destroy the worker. Tasks read `clock` too.
  DistributedWorker(DistributedRunPlan plan, WorkerIndex self,
                    Executor& executor, const Clock& clock, SendFunction send,
                    Callback<std::string> done);
  ~DistributedWorker();

  // Messages that arrive before this call are buffered.
  void start(std::shared_ptr<WorkerProgram> program);

  void handle_message(WorkerIndex sender, std::string_view message);

  Time get_gvt() const { return pacer_.get_gvt(); }
  // See StateMeter.
  StateUsage get_state_usage() const;

 private:
  enum class MessageType : std::uint32_t { kExchange, kResult };
  enum class Phase : std::uint8_t {
    kExecuting,
    kExchanging,
    // The exchange is complete; a task may still be in progress.
    kExchanged,
    kMerging,
  };
  struct Core;

  void send_message(WorkerIndex receiver, MessageType type, std::string body);
  void start_round();
  void submit_slice();
  void complete_slice();
  void advance_exchange();
  void complete_round();
  void submit_merge(std::vector<std::string> child_results);
  bool has_reached_end() const { return get_gvt() > plan_.sample_times.back(); }

  const DistributedRunPlan plan_;
  const WorkerGrid grid_;
  const WorkerIndex self_;
  Executor& executor_;
  const Clock& clock_;
  const SendFunction send_;
  const Callback<std::string> done_;

  RoundExchange exchange_;
  RoundPacer pacer_;
  // Belongs to the executor while a task is in progress.
  std::shared_ptr<Core> core_;
  Phase phase_ = Phase::kExecuting;
  bool has_task_ = false;
  bool is_failed_ = false;
  Time timing_start_time_ = 0;
  WorkerTiming timing_;
  // At the previous report.
  WorkerTiming reported_timing_;
  // Indexed by worker.
  std::vector<std::uint32_t> sent_counts_;
  std::vector<std::uint32_t> received_counts_;
  Reduction<std::vector<std::string>, std::string> child_results_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
