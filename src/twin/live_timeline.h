#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "clock/cluster_clock.h"
#include "kernel/time_warp_engine.h"
#include "replication/log_writer.h"
#include "twin/bulk_recorder.h"
#include "twin/catch_up_window.h"
#include "twin/event_links.h"
#include "twin/lp_projector.h"
#include "twin/problem_recorder.h"
#include "twin/twin.pb.h"

namespace twinwarp {

// Simulates the LPs of which this node is the primary, for one term, a little
// ahead of wall-clock. The readings stay in the replicas' tails, and enter the
// engine, oldest first, only when the horizon reaches them and it has room.
class LiveTimeline {
 public:
  // Starts from `snapshot`, the committed state of the installed replicas.
  LiveTimeline(const NodeContext& context,
               const pb::Configuration& configuration,
               const ReplicaStore& replicas, const ClusterClock& clock,
               EventLinks& links, CatchUpWindow& window, Snapshot snapshot);

  // Whether the term can continue in an epoch that starts at `commit_time`.
  bool can_continue(Time commit_time) const;
  // Call for each epoch of the term, also the first. Reopens the time after its
  // commit time. `is_restarted` is from EventLinks::start_epoch.
  void start_epoch(const pb::Directive& recover,
                   const std::vector<bool>& is_restarted);

  // Call with the readings that were added to the tails since the last call.
  void add_readings(const ReadingSet& readings);
  // No further reading at or before `time` will be added.
  // `is_bulk` is that of the wave.
  void close_time(Time time, bool is_bulk);
  // See Wave.bulk_split_time.
  void split_bulk_step(Time time) {
    if (!lps_.empty()) recorder_.value().split_step(time);
  }
  Time get_final_time() const { return final_time_; }
  std::uint64_t get_bulk_step_count() const { return bulk_step_count_; }
  // The monotonic time during which bulk steps had work for this node.
  Duration get_bulk_busy_time() const { return bulk_busy_time_; }
  bool is_bulk() const { return bulk_begin_time_.has_value(); }

  void receive_batch(NodeIndex sender, const pb::EventBatch& batch);
  // Executes about a millisecond of events and sends their messages. Returns
  // whether more can be executed.
  bool run_slice();

  // Writes a history batch if the written history is about to limit the commit
  // point. Call it before report_gvt.
  void write_needed_history(LogWriter& writer);
  // Writes a history batch if that may save one later. Call it when the batch
  // can share the packets and the sync of other writes.
  void write_history_ahead(LogWriter& writer);
  // Writes a history batch if history through `time` has yet to be written.
  void write_history_through(Time time, LogWriter& writer);

  // Everything before this time is executed and in the written batches.
  Time get_unfinished_time() {
    if (is_bulk()) return replicas_.get_commit_time() + 1;
    return std::min({engine_.get_pending_time(), get_unbatched_time(),
                     get_postponed_time()});
  }
  // Writes what a bulk step has finished, or the next part of a history batch.
  // Call it after each slice.
  void write_spans(LogWriter& writer);
  // See Report.unwritten_time.
  std::optional<Time> get_unwritten_time() const;

  // Nothing before the reported time is missing from the written batches,
  // except for the spans of bulk steps.
  // Requires: no event was received or added since the last run_slice.
  GvtReport report_gvt(std::uint64_t wave, Time close_time);
  // Frees the history through `time`, which is final. Returns whether that
  // time has advanced.
  bool release_through(Time time);

  bool has_object(ObjectIndex object) const {
    return object < model_->object_lps.size();
  }
  // Requires: this node is the primary of `object`.
  // Fails with kUnavailable while LpProjector needs further calls.
  absl::StatusOr<pb::SpeculativeReply> read_state(ObjectIndex object);
  TimeWarpStatistics get_statistics() const { return engine_.get_statistics(); }
  // The memory for bulk steps, including that of this node's replicas.
  std::size_t get_bulk_bytes() const;
  void add_problems(Time commit_time, pb::Report& report) {
    problems_.add_problems(commit_time, report);
  }

  // Whether GVT trails wall-clock too far for history to be written ahead.
  bool has_backlog() const;

 private:
  // Both return whether work remains at the monotonic `end_time`.
  bool pack_history(Time end_time);
  bool execute_events(Time end_time);
  // Does nothing until the history before the step is final.
  void start_bulk_step();
  // The time through which the history of a bulk step can be recorded.
  Time get_bulk_limit() const;
  bool is_memory_short() const;
  // Lets the events through `time` exceed the engine's budget.
  void extend_reserve(Time time);
  void send_batches();
  // The next epoch executes the readings after a switch.
  bool is_executable(const Reading& reading) const {
    return reading.time <= get_version_end_time(context_.genesis, version_);
  }
  // Whether the engine has its share of readings, or more.
  bool is_engine_full() const;
  // Lowers loaded_time_ to before `readings`, which stay in the tails.
  void postpone_readings(const ReadingSet& readings);
  // A lower bound on the times of postponed readings; kMaxTime without any.
  Time get_postponed_time() const {
    return loaded_time_ < horizon_ ? loaded_time_ + 1 : kMaxTime;
  }
  // Returns `max_time`, or less if a step from loaded_time_ to it would have
  // too many readings.
  Time limit_step_end(Time max_time) const;
  // Adds the readings through `time` to the engine, and returns their number.
  std::size_t load_readings(Time time);
  // Adds one step of postponed readings to the engine, if it has room.
  bool load_postponed_readings();
  // Adds one step of readings to the engine, if it may run that far.
  bool advance_horizon();
  // The time through which events may be executed now.
  Time get_execution_limit() const;
  // The earliest time for which a history batch has yet to be written.
  Time get_unbatched_time() const;
  // Whether the engine trails `now` although it has finished the closed time,
  // as when it has no memory for a long hold.
  bool needs_projection(Time now);
  // If no source held the commit point.
  Time get_closable_time() const;
  // Returns an instant whose many batches should start now, or kMinTime.
  Time find_due_large_instant() const;
  // The time to which the next history batch extends.
  Time get_batch_end_time() const;
  void write_batch(LogWriter& writer);

  const NodeContext& context_;
  const VersionIndex version_;
  const SharedModel model_;
  const std::vector<LpIndex> lps_;
  const ReplicaStore& replicas_;
  const ClusterClock& clock_;
  EventLinks& links_;
  // The engine has freed its history through this time.
  Time final_time_;
  Time closed_time_;
  Time reserve_end_time_ = kMinTime;
  pb::EarlierWaves earlier_waves_;
  // The end of the last history batch, or of the bulk step being recorded.
  Time covered_time_;
  // The earliest reading since the last history batch.
  Time unbatched_reading_time_ = kMaxTime;
  // How far the timeline has been extended. It never falls.
  Time horizon_;
  // The engine has every reading through this time, which is at most horizon_.
  Time loaded_time_;
  // The readings after loaded_time_ that the engine has.
  ReadingSet preloaded_readings_;
  // The earlier horizons after covered_time_, with the events executed in each.
  std::deque<std::pair<Time, std::uint64_t>> steps_;
  std::uint64_t step_start_count_ = 0;
  std::size_t step_reading_count_ = 0;
  CatchUpWindow& window_;
  ProblemRecorder problems_;
  // Of the bulk step that ends at closed_time_.
  std::optional<Time> bulk_begin_time_;
  std::optional<BulkRecorder> recorder_;
  std::uint64_t bulk_step_count_ = 0;
  Duration bulk_busy_time_ = 0;
  // The end of the last slice of a bulk step, if work remained after it.
  std::optional<Time> busy_slice_time_;
  TimeWarpEngine engine_;
  LpProjector projector_{*model_->model, context_.clock};
  // Whether the last slice ended with work left.
  bool is_executing_ = false;
  // Whether the last history batch has left out some objects.
  bool has_partial_batch_ = false;
};

}  // namespace twinwarp
