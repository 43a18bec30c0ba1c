#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "kernel/gvt.h"
#include "kernel/model.h"
#include "kernel/reading.h"
#include "kernel/snapshot.h"

namespace twinwarp {

// Identifies a thread or node that runs a TimeWarpEngine. Need not be dense.
using WorkerIndex = std::uint32_t;
using WorkerPredicate = absl::FunctionRef<bool(WorkerIndex)>;

// Receives the history that TimeWarpEngine::commit_through makes final.
class CommitSink {
 public:
  virtual ~CommitSink() = default;

  // The state of `object` after all its events at `time`. Called only if that
  // instant modified it, and in time order for each object.
  virtual void record_state(Time time, ObjectIndex object,
                            std::string_view state) = 0;

  // An uncancelled event to a local object with send_time in the committed
  // interval and time > send_time, whenever it is due.
  virtual void record_event(const Event& event) = 0;
};

// Receives history that a rollback may still change.
class TentativeSink : public CommitSink {
 public:
  // The recorded states of `object` at or after `time` are void, and so are the
  // recorded events that were sent to it then.
  virtual void revoke_history(Time time, ObjectIndex object) = 0;
};

class ExecutionObserver;

struct TimeWarpOptions {
  // Bounds saved states, queues and unsent messages. At the budget only the
  // earliest work runs, and later work is undone to free memory for it.
  // Readings and batches are never refused: the caller applies backpressure.
  std::size_t memory_budget_bytes = std::size_t{128} << 20;
  // Bounds the objects that one call exports, or rolls back to free memory. The
  // caller must repeat export_history and run_events to handle the others.
  std::size_t max_step_object_count = SIZE_MAX;
  // Required in order to pass a CommitSink.
  bool records_history = false;
  // Sorted times at which take_snapshot need not undo the later events. Each
  // costs a copy of every state, from its execution until its commit.
  std::vector<Time> snapshot_times;
  // If not empty, the block of every object of the model: a few dozen objects
  // that send mostly to each other. While memory allows, one block runs through
  // the horizon before the next, which keeps its states and events in the
  // cache.
  std::vector<std::uint32_t> object_blocks;
  // Cancels the outputs of an undone event at once, instead of waiting for its
  // re-execution. This stops wrong events sooner: turn it on for a model in
  // which a straggler changes nearly every later output. It is off because on
  // the plant it sends at least twice the anti-messages and is no faster. See
  // journal/cancellation.md.
  bool cancels_aggressively = false;
  // Executes, undoes and re-executes every event, and aborts if a state or an
  // output differs. Finds writes that bypass modify_state, and nondeterminism.
  // It is off because it runs each handler three times; turn it on to test a
  // model. See journal/state-saving.md.
  bool verifies_rollback = false;
};

struct TimeWarpStatistics {
  void merge(const TimeWarpStatistics& other);

  std::uint64_t executed_count = 0;
  // Counted when history is freed, so it trails commit_through. Exact once the
  // committed time has reached every horizon passed to run_events.
  std::uint64_t committed_count = 0;
  std::uint64_t rolled_back_count = 0;
  std::uint64_t remote_event_count = 0;
  std::uint64_t remote_anti_message_count = 0;
  std::size_t memory_bytes = 0;
};

// One worker of an optimistic simulation, with per-object rollback. Performs no
// I/O and reads no clock. Not thread-safe. The caller delivers each batch
// exactly once, in order for each pair of workers.
class TimeWarpEngine {
 public:
  // Simulates the objects of `snapshot`. `owners` gives the worker of every
  // object of the model. `model` must outlive the engine.
  TimeWarpEngine(const Model& model, Snapshot snapshot,
                 std::shared_ptr<const std::vector<WorkerIndex>> owners,
                 WorkerIndex self, const TimeWarpOptions& options);
  ~TimeWarpEngine();

  // May roll the receiver back. Requires: a local receiver, an identity not
  // added before, and a time after the committed time. The caller caps its GVT
  // reports at the earliest time at which it may still add a reading.
  void add_reading(const Reading& reading);

  // Events deep in a zero-delay chain may wait for the next GVT report.
  void receive_batch(WorkerIndex sender, std::string_view batch);

  // Executes at most `event_limit` events at or before `horizon`. Returns the
  // number executed; 0 means that nothing can run now.
  std::size_t run_events(Time horizon, std::size_t event_limit);

  // Returns the receiver of the event that was executed last.
  ObjectIndex get_last_receiver() const;

  // Passes the unsent events and anti-messages to `send`, batched by worker.
  void flush_batches(absl::FunctionRef<void(WorkerIndex, std::string)> send);
  // The same without a copy. Each batch is valid only during its `send`.
  void flush_batch_views(
      absl::FunctionRef<void(WorkerIndex, std::string_view)> send);

  // Reports at most `limit`, and ignores the batches that were sent from then
  // on. Waves may overlap. Requires: `wave` counts from 1, its `limit` is the
  // same on all workers and not below the previous wave's, and flush_batches
  // was called after the last receive_batch and run_events.
  GvtReport report_gvt(std::uint64_t wave, Time limit = kMaxTime);

  // Makes `wave` + 1 the next wave of report_gvt. The workers may have reported
  // different numbers of the waves through `wave`.
  void skip_waves(std::uint64_t wave);

  // The workers that match `is_restarted` have ended, and new ones continue
  // from their snapshots at the committed time. Cancels the later events from
  // the old workers, and sends those for their objects again. No batch of an
  // old worker may be received afterwards.
  // Requires: `owners` moves objects only among those workers.
  void restart_workers(WorkerPredicate is_restarted,
                       std::shared_ptr<const std::vector<WorkerIndex>> owners);

  // Replaces report_gvt if the workers exchange all flushed batches at a
  // barrier. The minimum of all workers' results is GVT once those batches have
  // been received; it counts them at their due time, so it does not lag.
  Time report_barrier_gvt();

  // Updates `sink` to the history that has been executed so far, through `time`
  // or the latest time of an earlier call. Requires: records_history.
  void export_history(Time time, TentativeSink& sink);
  // Undoes all uncommitted events, and passes the history through `time` to
  // `observer`, which must live until that is committed. It counts as exported.
  // Requires: records_history, and no exported history is uncommitted.
  void observe_history(Time time, ExecutionObserver& observer);
  // The exported history equals the executed history before the returned time.
  // A caller of export_history caps its GVT reports there.
  Time get_unexported_time() const;
  // Returns an instant after the last export that has changed more than
  // max_step_object_count objects, usually the first, or kMaxTime.
  Time find_large_instant() const;
  // Events through `time` may use `bytes` more than memory_budget_bytes.
  void reserve_memory(Time time, std::size_t bytes);
  // Undoes the events after `time`. Requires: time >= the committed time.
  void roll_back_after(Time time);
  // After run_events(horizon) has run nothing: whether that is for lack of
  // memory.
  bool has_pending_event(Time horizon);
  // The time of the earliest local event that has yet to be executed.
  Time get_pending_time();

  // Frees the history at or before `time`, after passing what is not exported
  // to `sink` unless that is null. Requires: time < GVT, and not below an
  // earlier call's. At the memory budget, progress requires that `time` reaches
  // GVT - 1.
  void commit_through(Time time, CommitSink* sink);

  // Returns the state of a local object after the events at or before `time`
  // that have been executed so far. Requires: time >= the committed time.
  std::string copy_state(ObjectIndex object, Time time) const;

  // Returns the cut of the local objects at the committed time.
  Snapshot take_snapshot() const;

  // Returns the size of the saved states, as a share of the size at which
  // speculation stops.
  double get_log_usage() const;

  // Of the current states. Takes time linear in the number of objects.
  std::size_t count_state_bytes() const;
  // Likewise. Returns 0 without objects.
  ObjectIndex find_largest_object() const;

  // Takes constant time.
  TimeWarpStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinwarp
