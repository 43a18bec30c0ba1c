#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "kernel/batch_exchange.h"
#include "kernel/blocked_queue.h"
#include "kernel/execution_log.h"
#include "kernel/history_recorder.h"
#include "kernel/local_index_map.h"
#include "kernel/object_timeline.h"
#include "kernel/prefetcher.h"
#include "kernel/snapshot_index.h"
#include "kernel/straggler_cursor.h"
#include "kernel/time_warp_engine.h"

namespace twinwarp {

// Private to time_warp_engine.cc (the interface and forward execution),
// time_warp_rollback.cc (rollback, cancellation and the memory budget) and
// time_warp_restart.cc (restarts of other workers).
//
// Invariant: the cause of every held output is an uncancelled event in queue_.
// The earliest queued event therefore bounds the send times of held outputs,
// and GVT needs no other account of them.
class TimeWarpEngine::Implementation {
 public:
  Implementation(const Model& model, const Snapshot& snapshot,
                 std::shared_ptr<const std::vector<WorkerIndex>> owners,
                 WorkerIndex self, const TimeWarpOptions& options);

 private:
  friend class TimeWarpEngine;

  // The outputs of an undone execution that are not cancelled yet.
  using HeldOutputs = absl::InlinedVector<Transmission, 2>;

  // What is known about a queued event. Only events that took part in a
  // rollback or a cancellation have one.
  struct Annotation {
    bool is_cancelled = false;
    HeldOutputs held_outputs;
  };

  // The received events of one uncommitted instant that may be deferred.
  struct DeepInstant {
    std::uint32_t max_depth = 0;
    // Of the events that raised max_depth, which a re-execution does not.
    std::uint32_t arrival_count = 0;
    // The value of arrival_count when a deferred event was last queued.
    std::uint32_t last_deferral_count = 0;
    // Whether one has been received since then.
    bool has_anti_message = false;
  };

  // time_warp_engine.cc
  std::uint32_t get_local_index(ObjectIndex object) const;
  void add_external_event(const Event& event);
  void enqueue_transmission(const Transmission& transmission,
                            std::uint32_t index);
  std::size_t run_events(Time horizon, std::size_t event_limit);
  void execute_in_order(const Transmission& event, std::uint32_t index);
  ExecutionRecord& execute_handler(const Transmission& event,
                                   std::uint32_t index, RecordLink& link);
  void send_output(const Event& event, std::uint32_t sender_index,
                   Transmission& output);
  // Returns false if `event` must wait for the next GVT report.
  bool record_deep_arrival(const Event& event);
  void receive_transmission(const Transmission& transmission);
  Time prepare_gvt_report();
  void prefetch_upcoming(const QueueEntry* next);
  std::size_t get_memory_bytes() const;

  // time_warp_rollback.cc
  bool is_cancelled(const Transmission& event) const;
  const QueueEntry* find_first_uncancelled();
  void execute_with_rollback(Transmission event, std::uint32_t index);
  void verify_rollback(const Transmission& event, std::uint32_t index,
                       RecordLink link);
  Annotation take_annotation(const TransmissionId& id, ObjectTimeline& object);
  void requeue_undone_events(std::uint32_t index, bool holds_outputs);
  void cancel_output(const Transmission& output);
  void apply_anti_messages();
  void apply_anti_message(const AntiMessage& anti_message);
  void purge_cancelled_events();
  std::size_t get_log_allowance() const;
  bool reclaim_memory();
  // Returns false if that affects over `max_object_count` objects, and only so
  // many were rolled back.
  bool roll_back_after(Time time, std::size_t max_object_count = SIZE_MAX);

  // time_warp_restart.cc
  // Visits each uncommitted event that is not cancelled, with its outputs.
  void visit_uncommitted_events(
      absl::FunctionRef<void(const Transmission&,
                             std::span<const Transmission>)>
          visit);
  void cancel_inputs(WorkerPredicate is_sender);
  void resend_outputs(WorkerPredicate is_receiver);

  const Model& model_;
  std::shared_ptr<const std::vector<WorkerIndex>> owners_;
  const TimeWarpOptions options_;
  const LocalIndexMap local_indexes_;
  const Prefetcher prefetcher_;
  StateArena arena_;
  // Mutable because copying an earlier state rewinds and restores the current.
  mutable HugePageVector<ObjectTimeline> objects_;
  ExecutionLog log_;
  EventContext context_;
  BatchExchange exchange_;
  HistoryRecorder history_;
  SnapshotIndex snapshot_index_;

  Time committed_time_;
  // See reserve_memory.
  Time reserve_end_time_ = kMinTime;
  std::size_t reserve_bytes_ = 0;
  // Includes the uncommitted readings.
  std::uint64_t reading_digest_;
  std::uint64_t next_serial_ = 0;
  // Added to the serials from each worker. A restarted one counts from 0 again,
  // while events with its predecessor's serials are still queued here.
  absl::flat_hash_map<WorkerIndex, std::uint64_t> serial_offsets_;
  // For the workers that have no entry yet.
  std::uint64_t next_serial_offset_ = 0;
  std::uint64_t highest_received_serial_ = 0;
  // Of the last external events, whose states have yet to be prefetched.
  std::array<std::uint32_t, 8> recent_receivers_{};
  TimeWarpStatistics statistics_;

  // Never iterated, because its order differs between processes.
  absl::flat_hash_map<TransmissionId, Annotation> annotations_;
  // The number of cancelled events that are not yet dequeued.
  std::size_t cancelled_count_ = 0;
  // To local objects. Empty between calls of the interface.
  std::vector<AntiMessage> anti_messages_;
  // Scratch space for ObjectTimeline::rewind_state.
  std::vector<ExecutionRecord*> undone_;
  StragglerCursor straggler_cursor_;
  BlockedQueue queue_;
  // Received, and queued at the next GVT report.
  std::vector<Transmission> deferred_events_;
  std::map<Time, DeepInstant> deep_instants_;
};

[[gnu::always_inline]] inline void
TimeWarpEngine::Implementation::enqueue_transmission(
    const Transmission& transmission, std::uint32_t index) {
  queue_.push_item(transmission, index);
  if (options_.records_history) history_.add_transmission(transmission, index);
}

// Executes `event` on the current state, and inserts its record at `link`. The
// outputs are left in context_.
[[gnu::always_inline]] inline ExecutionRecord&
TimeWarpEngine::Implementation::execute_handler(const Transmission& event,
                                                std::uint32_t index,
                                                RecordLink& link) {
  log_.start_record(event, link);
  invoke_handler(model_, event, objects_[index].state,
                 link.time == event.time ? link.record->send_count : 0,
                 context_);
  ExecutionRecord& record = log_.finish_record(context_.get_outputs().size(),
                                               context_.get_send_count());
  link = {event.time, &record};
  if (options_.records_history && record.change_size > 0) {
    history_.add_state_change(record, index, objects_[index].state.get_bytes());
  }
  return record;
}

// Sends `event` as a new transmission, and stores that in `output`.
[[gnu::always_inline]] inline void TimeWarpEngine::Implementation::send_output(
    const Event& event, std::uint32_t sender_index, Transmission& output) {
  output = {event, next_serial_++};
  const std::uint32_t index = event.receiver == event.sender
                                  ? sender_index
                                  : local_indexes_.find_index(event.receiver);
  if (index != LocalIndexMap::kRemote) {
    enqueue_transmission(output, index);
  } else {
    ++statistics_.remote_event_count;
    exchange_.send_transmission((*owners_)[event.receiver], output);
  }
}

}  // namespace twinwarp
