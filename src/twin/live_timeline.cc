#include "twin/live_timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "history/codec.h"
#include "placement/placement.h"
#include "placement/terms.h"

namespace twinwarp {
namespace {

// Each reading undoes up to this much of its object's future.
constexpr Duration kLead = kSecond;
constexpr Duration kUnboundedLead = kMinute;
// The horizon moves in steps, so that a peer gets few and large batches.
constexpr Duration kHorizonStep = 100 * kMillisecond;
// In a bulk step, while the previous one had fewer readings than this.
constexpr Duration kLongHorizonStep = kSecond;
constexpr std::size_t kMaxLongStepReadingCount = 1000;
// A step ends early if an LP has more readings in it than this, and than its
// share of the engine's budget holds.
constexpr std::size_t kMinStepReadingCount = 2048;
// With the records of its execution, and the unused capacity of their queues.
constexpr std::size_t kBytesPerQueuedReading = 512;

// History is written this far past the time that could be closed now, so that a
// wave finds it durable. See journal/write-ahead-commit.md.
constexpr Duration kWriteAhead = 200 * kMillisecond;
// The same for an instant that takes many batches.
constexpr Duration kLargeWriteAhead = 800 * kMillisecond;
// With more lag than this, only waves write history, and only what they need.
// Late readings and rollbacks would revoke the rest many times.
constexpr Duration kMaxWriteAheadLag = 2 * kLead;

// A history batch is built in one piece, which must take far less than the
// failure timeout.
constexpr std::uint64_t kMaxBatchEventCount = 20000;
// An inventory changes all objects in one instant. Exporting or undoing this
// many takes about 10 ms.
constexpr std::size_t kMaxStepObjectCount = 1024;

constexpr Duration kSliceDuration = kMillisecond;
constexpr std::size_t kMaxSliceEventCount = 4096;
// In a bulk step the clock is read once for this many events.
constexpr std::size_t kBulkRunEventCount = 16;

std::size_t get_engine_budget(const NodeContext& context) {
  return context.memory_budget_bytes / 8;
}

class ProblemRecordingSink : public TentativeSink {
 public:
  ProblemRecordingSink(ProblemRecorder& problems, TentativeSink& next)
      : problems_(problems), next_(next) {}

  void revoke_history(Time time, ObjectIndex object) override {
    problems_.revoke_history(time, object);
    next_.revoke_history(time, object);
  }
  void record_state(Time time, ObjectIndex object,
                    std::string_view state) override {
    problems_.record_state(time, object, state);
    next_.record_state(time, object, state);
  }
  void record_event(const Event& event) override { next_.record_event(event); }

 private:
  ProblemRecorder& problems_;
  TentativeSink& next_;
};

std::shared_ptr<const std::vector<WorkerIndex>> list_owners(
    const PartitionedModel& model, const pb::Configuration& configuration) {
  const std::vector<NodeIndex> primaries = list_lp_primaries(configuration);
  auto owners =
      std::make_shared<std::vector<WorkerIndex>>(model.object_lps.size());
  std::ranges::transform(model.object_lps, owners->begin(),
                         [&](LpIndex lp) { return primaries[lp]; });
  return owners;
}

}  // namespace

LiveTimeline::LiveTimeline(const NodeContext& context,
                           const pb::Configuration& configuration,
                           const ReplicaStore& replicas,
                           const ClusterClock& clock, EventLinks& links,
                           CatchUpWindow& window, Snapshot snapshot)
    : context_(context),
      version_(find_version(context.genesis, snapshot.time + 1)),
      model_(context.get_model_at(snapshot.time + 1)),
      lps_(list_primary_lps(configuration, context.get_index())),
      replicas_(replicas),
      clock_(clock),
      links_(links),
      final_time_(snapshot.time),
      closed_time_(snapshot.time),
      covered_time_(snapshot.time),
      horizon_(snapshot.time),
      loaded_time_(snapshot.time),
      window_(window),
      problems_(*model_->model, snapshot),
      engine_(*model_->model, std::move(snapshot),
              list_owners(*model_, configuration), context.get_index(),
              {.memory_budget_bytes = get_engine_budget(context),
               .max_step_object_count = std::min(
                   kMaxStepObjectCount, context.memory_budget_bytes >> 16),
               .records_history = true,
               .cancels_aggressively = context.has_unbounded_optimism}) {
  window.start_engine();
}

bool LiveTimeline::can_continue(Time commit_time) const {
  return !is_bulk() && final_time_ <= commit_time &&
         version_ == find_version(context_.genesis, commit_time + 1);
}

void LiveTimeline::start_epoch(const pb::Directive& recover,
                               const std::vector<bool>& is_restarted) {
  release_through(recover.commit_time());
  closed_time_ = final_time_;
  earlier_waves_ = recover.recover().earlier_waves();
  engine_.skip_waves(earlier_waves_.count());
  const pb::Configuration& next = recover.recover().next();
  if (!is_term_continued(next, context_.get_index())) return;
  engine_.restart_workers([&](NodeIndex node) { return is_restarted[node]; },
                          list_owners(*model_, next));
}

void LiveTimeline::add_readings(const ReadingSet& readings) {
  const Time first_time = readings.begin()->time;
  if (first_time <= loaded_time_ && is_engine_full())
    postpone_readings(readings);
  for (const Reading& reading : get_readings_through(readings, loaded_time_)) {
    if (is_executable(reading)) engine_.add_reading(reading);
  }
  unbatched_reading_time_ = std::min(unbatched_reading_time_, first_time);
  if (!projector_.has_snapshots()) return;
  for (const Reading& reading : readings)
    projector_.record_reading(context_.model.get_sensor_lp(reading.sensor),
                              reading.time);
}

bool LiveTimeline::is_engine_full() const {
  if (!is_memory_short()) return false;
  std::size_t count = preloaded_readings_.size();
  for (const LpIndex lp : lps_) {
    const ReadingSet& readings = replicas_.find_replica(lp)->tail.readings;
    count += readings.count_before(find_reading_after(readings, loaded_time_)) -
             readings.count_before(find_reading_after(readings, final_time_));
  }
  return count * kBytesPerQueuedReading > get_engine_budget(context_);
}

void LiveTimeline::postpone_readings(const ReadingSet& readings) {
  const Time time = readings.begin()->time - 1;
  for (const LpIndex lp : lps_) {
    for (const Reading& reading :
         get_readings_after(replicas_.find_replica(lp)->tail.readings, time)) {
      if (reading.time > loaded_time_) break;
      if (!readings.contains(reading)) preloaded_readings_.insert(reading);
    }
  }
  loaded_time_ = time;
  // Each postponed reading would otherwise traverse all later executions.
  engine_.roll_back_after(time);
}

// A reading needs a later batch even if it changes no history, because only the
// batch count tells recovery that an old disk lacks it.
Time LiveTimeline::get_unbatched_time() const {
  // Grants advance the commit point without a node that has no LPs.
  if (lps_.empty()) return kMaxTime;
  return std::min(engine_.get_unexported_time(), unbatched_reading_time_);
}

void LiveTimeline::close_time(Time time, bool is_bulk) {
  if (!is_bulk || lps_.empty()) {
    TWINWARP_CHECK(!recorder_ || !recorder_->get_unwritten_time());
    bulk_begin_time_.reset();
    recorder_.reset();
  } else if (time > closed_time_) {
    // The same on all nodes, and not before any node's covered_time_.
    bulk_begin_time_ = closed_time_ + (recorder_ ? 0 : kLead + kWriteAhead);
    TWINWARP_CHECK(covered_time_ <= bulk_begin_time_ &&
                   bulk_begin_time_ < time);
  }
  closed_time_ = std::max(closed_time_, time);
  // Speculation, and the records of its rollbacks, may have filled the engine.
  extend_reserve(closed_time_);
}

void LiveTimeline::extend_reserve(Time time) {
  reserve_end_time_ = std::max(reserve_end_time_, time);
  // MemoryAccount keeps a quarter for the work that advances the commit point.
  engine_.reserve_memory(reserve_end_time_, context_.memory_budget_bytes / 4);
}

void LiveTimeline::start_bulk_step() {
  if (final_time_ != bulk_begin_time_ || covered_time_ == closed_time_) return;
  if (!recorder_) {
    recorder_.emplace(context_, lps_, problems_, engine_.take_snapshot());
  }
  ++bulk_step_count_;
  recorder_->add_step(final_time_, closed_time_);
  engine_.observe_history(closed_time_, *recorder_);
  covered_time_ = closed_time_;
  // The last batch of the step follows all of its readings.
  unbatched_reading_time_ = std::max(unbatched_reading_time_, closed_time_ + 1);
  steps_.clear();
}

Time LiveTimeline::get_bulk_limit() const {
  return std::max(bulk_begin_time_.value_or(kMaxTime), covered_time_);
}

bool LiveTimeline::is_memory_short() const {
  const std::size_t budget = get_engine_budget(context_);
  return engine_.get_statistics().memory_bytes > budget / 2 ||
         (recorder_ && recorder_->get_buffered_bytes() > budget);
}

Time LiveTimeline::limit_step_end(Time max_time) const {
  const std::size_t max_count =
      std::max(kMinStepReadingCount, get_engine_budget(context_) /
                                         kBytesPerQueuedReading / lps_.size());
  for (const LpIndex lp : lps_) {
    const ReadingSet& readings = replicas_.find_replica(lp)->tail.readings;
    if (readings.size() <= max_count) continue;
    std::size_t count = 0;
    for (const Reading& reading : get_readings_after(readings, loaded_time_)) {
      if (reading.time >= max_time) break;
      if (++count == max_count) max_time = reading.time;
    }
  }
  return max_time;
}

std::size_t LiveTimeline::load_readings(Time time) {
  std::size_t total_count = 0;
  for (std::size_t position = 0; position < lps_.size(); ++position) {
    std::size_t count = 0;
    for (const Reading& reading : get_readings_after(
             replicas_.find_replica(lps_[position])->tail.readings,
             loaded_time_)) {
      if (reading.time > time || !is_executable(reading)) break;
      if (!preloaded_readings_.contains(reading)) engine_.add_reading(reading);
      ++count;
    }
    total_count += count;
    if (recorder_ && count > 0) recorder_->count_readings(position, count);
  }
  if (!preloaded_readings_.empty()) {
    preloaded_readings_.erase_prefix(
        find_reading_after(preloaded_readings_, time));
  }
  loaded_time_ = time;
  return total_count;
}

bool LiveTimeline::load_postponed_readings() {
  // No reading can precede those of a closed time, so their commit frees
  // memory.
  const Time max_time =
      is_engine_full() ? std::min(closed_time_, horizon_) : horizon_;
  if (max_time <= loaded_time_) return false;
  load_readings(limit_step_end(max_time));
  return true;
}

// The engine's queue so holds one step's readings, however long the backlog.
bool LiveTimeline::advance_horizon() {
  // More queued readings would leave even less memory for executing them.
  if (lps_.empty() || engine_.has_pending_event(loaded_time_)) return false;
  if (loaded_time_ < horizon_) return load_postponed_readings();
  if (horizon_ >= get_bulk_limit()) return false;
  const Time now = clock_.get_time();
  const Time limit =
      now + (context_.has_unbounded_optimism ? kUnboundedLead : kLead);
  Time target =
      horizon_ + (recorder_ && step_reading_count_ < kMaxLongStepReadingCount
                      ? kLongHorizonStep
                      : kHorizonStep);
  if ((horizon_ >= closed_time_ && target > limit) ||
      (horizon_ > final_time_ + kLead && is_memory_short())) {
    return false;
  }
  target = limit_step_end(target);
  // A step that starts with free memory may finish. The rest of a large one,
  // such as an inventory, would otherwise run only when commit waits for it.
  if (!is_bulk() && !is_memory_short()) extend_reserve(target);
  step_reading_count_ = load_readings(target);
  const std::uint64_t executed_count = engine_.get_statistics().executed_count;
  if (horizon_ >= covered_time_) {
    steps_.emplace_back(horizon_, executed_count - step_start_count_);
  }
  step_start_count_ = executed_count;
  horizon_ = target;
  return true;
}

Time LiveTimeline::get_execution_limit() const {
  const Time limit = std::min(loaded_time_, get_bulk_limit());
  // Without a rollback storm, only memory limits speculation.
  const bool is_window_open =
      !is_bulk() && window_.get_width() >= CatchUpWindow::kMaxWidth;
  return context_.has_unbounded_optimism || is_window_open
             ? limit
             : std::min(limit, final_time_ + window_.get_width());
}

Time LiveTimeline::get_closable_time() const {
  return clock_.get_time() - context_.get_settings().lateness();
}

bool LiveTimeline::has_backlog() const {
  return get_closable_time() > final_time_ + kMaxWriteAheadLag;
}

Time LiveTimeline::find_due_large_instant() const {
  const Time time = engine_.find_large_instant();
  return time <= get_closable_time() + kLargeWriteAhead ? time : kMinTime;
}

Time LiveTimeline::get_batch_end_time() const {
  const Time large_time = find_due_large_instant();
  const Time closable_time =
      std::clamp(std::max(get_closable_time(), large_time), closed_time_,
                 closed_time_ + (has_backlog() ? 0 : kLead));
  Time target = std::clamp(closable_time + kWriteAhead, covered_time_,
                           std::min(horizon_, get_bulk_limit()));
  // The objects that a batch leaves out keep GVT at the end of the one before.
  if (large_time > covered_time_ + 1) target = std::min(target, large_time - 1);
  std::uint64_t event_count = 0;
  for (const auto& [end_time, count] : steps_) {
    if (end_time >= target) break;
    event_count += count;
    if (end_time > covered_time_ && event_count > kMaxBatchEventCount) {
      return end_time;
    }
  }
  return target;
}

void LiveTimeline::receive_batch(NodeIndex sender,
                                 const pb::EventBatch& batch) {
  if (const auto messages = links_.accept_batch(sender, batch)) {
    engine_.receive_batch(sender, *messages);
  }
}

bool LiveTimeline::run_slice() {
  const Time start_time = context_.clock.get_monotonic_time();
  start_bulk_step();
  const bool has_work = pack_history(start_time + kSliceDuration) ||
                        execute_events(start_time + kSliceDuration);
  // In a bulk step, the packets of each slice would cost as much as its events.
  if (!recorder_ || !has_work) send_batches();
  if (recorder_) {
    const Time now = context_.clock.get_monotonic_time();
    bulk_busy_time_ += now - busy_slice_time_.value_or(start_time);
    busy_slice_time_ = now;
  }
  if (!recorder_ || !has_work) busy_slice_time_.reset();
  is_executing_ = has_work;
  return has_work;
}

bool LiveTimeline::pack_history(Time end_time) {
  for (std::size_t count = 1; recorder_ && recorder_->pack_next_lp(final_time_);
       ++count) {
    if (count == kMaxSliceEventCount ||
        context_.clock.get_monotonic_time() >= end_time) {
      return true;
    }
  }
  return false;
}

bool LiveTimeline::execute_events(Time end_time) {
  bool has_work = true;
  const std::size_t run_count = recorder_ ? kBulkRunEventCount : 1;
  // The clock is read for each event: a few slow handlers in one slice would
  // make the node look slow, and its relief would only move them to the next.
  for (std::size_t count = 0; has_work && count < kMaxSliceEventCount &&
                              context_.clock.get_monotonic_time() < end_time;
       count += run_count) {
    has_work = engine_.run_events(get_execution_limit(), run_count) > 0 ||
               advance_horizon();
  }
  return has_work;
}

void LiveTimeline::send_batches() {
  engine_.flush_batches([this](WorkerIndex receiver, std::string messages) {
    links_.send_batch(receiver, std::move(messages));
  });
}

void LiveTimeline::write_spans(LogWriter& writer) {
  if (recorder_) recorder_->write_spans(writer);
  if (has_partial_batch_) write_history_through(covered_time_, writer);
}

// Delaying the next commit for the sealing of the last bounds the memory.
std::optional<Time> LiveTimeline::get_unwritten_time() const {
  if (!recorder_) return std::nullopt;
  const Time commit_time = replicas_.get_commit_time();
  return replicas_.has_span_through(commit_time)
             ? commit_time
             : recorder_->get_unwritten_time();
}

std::size_t LiveTimeline::get_bulk_bytes() const {
  return recorder_ ? recorder_->get_memory_bytes() + replicas_.get_span_bytes()
                   : 0;
}

void LiveTimeline::write_needed_history(LogWriter& writer) {
  write_history_through(
      std::max(closed_time_ + kWriteAhead / 2,
               std::min(find_due_large_instant(), closed_time_ + kLead)),
      writer);
}

void LiveTimeline::write_history_ahead(LogWriter& writer) {
  if (has_backlog()) return;
  // After deep rollbacks, each batch repeats most of the previous one.
  if (writer.get_undurable_bytes() > context_.memory_budget_bytes / 256) return;
  write_history_through(get_batch_end_time() - kWriteAhead / 4, writer);
}

void LiveTimeline::write_history_through(Time time, LogWriter& writer) {
  const Time first_time = get_unbatched_time();
  if (recorder_ || first_time > time) return;
  // No batch can advance GVT past an instant that is still being executed, and
  // each would repeat the export of that whole instant.
  if (is_executing_ && engine_.has_pending_event(first_time)) return;
  // Pings would wait behind the parts that the members have yet to apply.
  if (has_partial_batch_ &&
      writer.get_durable_batch_count() < writer.get_batch_count()) {
    return;
  }
  write_batch(writer);
}

void LiveTimeline::write_batch(LogWriter& writer) {
  const Time first_time = get_unbatched_time();
  covered_time_ = get_batch_end_time();
  if (first_time > covered_time_) return;
  TWINWARP_CHECK(first_time > final_time_);
  ProblemRecordingSink sink(problems_, writer);
  engine_.export_history(covered_time_, sink);
  has_partial_batch_ = engine_.get_unexported_time() <= covered_time_;
  writer.write_batch(first_time, covered_time_);
  unbatched_reading_time_ = kMaxTime;
  while (!steps_.empty() && steps_.front().first <= covered_time_) {
    steps_.pop_front();
  }
}

GvtReport LiveTimeline::report_gvt(std::uint64_t wave, Time close_time) {
  TWINWARP_CHECK(close_time <= closed_time_ &&
                 (recorder_ || covered_time_ <= horizon_));
  send_batches();
  // A peer may have counted a batch under the limit of an earlier epoch.
  const Time limit =
      earlier_waves_.has_close_time()
          ? std::max<Time>(close_time, earlier_waves_.close_time())
          : close_time;
  GvtReport report =
      engine_.report_gvt(earlier_waves_.count() + wave, limit + 1);
  report.merge({.minimum_time = close_time + 1});
  report.merge({.minimum_time = get_unbatched_time()});
  if (recorder_) report.merge({.minimum_time = horizon_ + 1});
  report.merge({.minimum_time = get_postponed_time()});
  return report;
}

bool LiveTimeline::release_through(Time time) {
  if (time == final_time_) return false;
  TWINWARP_CHECK(time < get_unbatched_time());
  engine_.commit_through(time, nullptr);
  projector_.release_through(time);
  final_time_ = time;
  return true;
}

bool LiveTimeline::needs_projection(Time now) {
  return (get_execution_limit() < now || engine_.has_pending_event(now)) &&
         closed_time_ + kMaxWriteAheadLag < now &&
         final_time_ + kLead >= closed_time_ && !is_bulk() &&
         !replicas_.has_span_through(kMaxTime) &&
         now <= get_version_end_time(context_.genesis, version_);
}

absl::StatusOr<pb::SpeculativeReply> LiveTimeline::read_state(
    ObjectIndex object) {
  const PartitionedModel& model = context_.model;
  const LpIndex lp = model.object_lps[object];
  const Segment& tail = replicas_.find_replica(lp)->tail;
  Time time = clock_.get_time();
  pb::SpeculativeReply reply;
  if (needs_projection(time) && tail.packed_history.empty()) {
    const Time commit_time =
        std::max(replicas_.get_commit_time(), tail.checkpoint.snapshot.time);
    const std::optional<std::string> state =
        projector_.project_state(lp, tail, object, commit_time, time);
    if (!state) {
      return absl::UnavailableError(
          fmt::format("node {} is still simulating LP {} from commit_point={}",
                      context_.get_index(), lp, format_time(commit_time)));
    }
    reply.set_state(*state);
    reply.set_may_omit_other_lps(model.lp_count > 1);
  } else {
    time = std::clamp(time, final_time_,
                      std::max(final_time_, get_execution_limit()));
    reply.set_state(engine_.copy_state(object, time));
    // Another primary may have stopped, or have no memory to come this far.
    reply.set_may_omit_other_lps(lps_.size() < model.lp_count &&
                                 time - final_time_ > kMaxWriteAheadLag);
  }
  reply.set_time(time);
  reply.set_version(version_);
  const auto is_own_sensor = [&](SensorIndex sensor) {
    return model.model->get_reading_receiver(sensor) == object;
  };
  for (const Reading& reading :
       restore_last_readings(tail, time, is_own_sensor))
    append_reading(reading, *reply.mutable_last_readings());
  return reply;
}

}  // namespace twinwarp
