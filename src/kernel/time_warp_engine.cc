#include "kernel/time_warp_engine.h"

#include <utility>

#include "base/check.h"
#include "base/cooperative_yield.h"
#include "kernel/time_warp_implementation.h"

namespace twinwarp {
namespace {

// A received event below this zero-delay depth is never deferred.
constexpr std::uint32_t kDeferredDepth = 128;
// Deeper chains of one instant wait for a GVT report after this many arrivals.
// They then wait at each arrival while anti-messages follow them, and otherwise
// after as many again, or a quarter more.
constexpr std::uint32_t kMinUndeferredArrivalCount = 64;

// Set in the serial numbers that a receiver gives to readings and to the events
// of its snapshot, to keep them apart from those that senders give.
constexpr std::uint64_t kExternalSerialFlag = std::uint64_t{1} << 63;

}  // namespace

void TimeWarpStatistics::merge(const TimeWarpStatistics& other) {
  executed_count += other.executed_count;
  committed_count += other.committed_count;
  rolled_back_count += other.rolled_back_count;
  remote_event_count += other.remote_event_count;
  remote_anti_message_count += other.remote_anti_message_count;
  memory_bytes += other.memory_bytes;
}

TimeWarpEngine::Implementation::Implementation(
    const Model& model, const Snapshot& snapshot,
    std::shared_ptr<const std::vector<WorkerIndex>> owners, WorkerIndex self,
    const TimeWarpOptions& options)
    : model_(model),
      owners_(std::move(owners)),
      options_(options),
      local_indexes_(model.get_object_count(), snapshot.objects),
      prefetcher_(model, snapshot.objects),
      arena_(snapshot.objects),
      log_(!options.object_blocks.empty()),
      context_(model.get_object_count(), &log_),
      history_(snapshot.time, options.max_step_object_count),
      snapshot_index_(options.snapshot_times, snapshot.objects.size()),
      committed_time_(snapshot.time),
      reading_digest_(snapshot.reading_digest),
      queue_(options.object_blocks, snapshot.objects) {
  TWINWARP_CHECK(owners_->size() == model.get_object_count());
  objects_.reserve(snapshot.objects.size());
  for (const ObjectState& state : snapshot.objects) {
    TWINWARP_CHECK((*owners_)[state.object] == self);
    objects_.push_back(
        {.state = arena_.add_state(state.bytes), .object = state.object});
  }
  queue_.reserve_items(2 * snapshot.pending_events.size());
  for (const Event& event : snapshot.pending_events) add_external_event(event);
}

std::uint32_t TimeWarpEngine::Implementation::get_local_index(
    ObjectIndex object) const {
  TWINWARP_CHECK(object < owners_->size());
  const std::uint32_t index = local_indexes_.find_index(object);
  TWINWARP_CHECK(index != LocalIndexMap::kRemote);
  return index;
}

void TimeWarpEngine::Implementation::add_external_event(const Event& event) {
  TWINWARP_CHECK(event.time > committed_time_);
  const std::uint32_t index = get_local_index(event.receiver);
  // Most readings are stragglers, which the Prefetcher does not see.
  const std::uint32_t earlier_index = std::exchange(
      recent_receivers_[next_serial_ % recent_receivers_.size()], index);
  __builtin_prefetch(&objects_[index]);
  __builtin_prefetch(objects_[earlier_index].state.get_data());
  queue_.push_item({event, next_serial_++ | kExternalSerialFlag}, index);
}

[[gnu::always_inline]] inline void
TimeWarpEngine::Implementation::execute_in_order(const Transmission& event,
                                                 std::uint32_t index) {
  ObjectTimeline& object = objects_[index];
  snapshot_index_.add_execution(index, event, object.latest.time, object.state);
  ExecutionRecord& record = execute_handler(event, index, object.latest);
  Transmission* output = record.get_outputs().data();
  for (const Event& sent : context_.get_outputs()) {
    send_output(sent, index, *output++);
  }
}

[[gnu::always_inline]] inline void
TimeWarpEngine::Implementation::prefetch_upcoming(const QueueEntry* next) {
  if (!queue_.is_blocked()) {
    return prefetcher_.prefetch_events(queue_.get_ordered_queue(), next,
                                       objects_.data());
  }
  std::span<const std::uint32_t>& upcoming = queue_.get_upcoming_objects();
  if (upcoming.empty()) return;
  if (upcoming.size() > 2) __builtin_prefetch(&objects_[upcoming[2]]);
  prefetcher_.prefetch_whole_object(upcoming[0], objects_.data());
  upcoming = upcoming.subspan(1);
}

std::size_t TimeWarpEngine::Implementation::run_events(
    Time horizon, std::size_t event_limit) {
  const std::uint64_t initial_count = statistics_.executed_count;
  // Below this size of the log, no event needs the exact test of the budget.
  const std::size_t unchecked_log_bytes =
      get_log_allowance() / 4 * (queue_.is_blocked() ? 3 : 1);
  while (statistics_.executed_count - initial_count < event_limit) {
    const QueueEntry* first = queue_.find_next(horizon);
    if (first == nullptr) break;
    if (log_.get_memory_bytes() > unchecked_log_bytes) [[unlikely]] {
      first = reclaim_memory() ? queue_.find_next(horizon) : nullptr;
      if (first == nullptr) break;
    }
    prefetch_upcoming(first);
    const std::uint32_t index = first->object;
    const ObjectTimeline& object = objects_[index];
    const Transmission& event = queue_.pop_first(first);
    if (object.latest.is_after(event) || options_.verifies_rollback ||
        (object.annotation_count > 0 && annotations_.contains(event.get_id())))
        [[unlikely]] {
      execute_with_rollback(event, index);
    } else {
      execute_in_order(event, index);
      ++statistics_.executed_count;
    }
  }
  return statistics_.executed_count - initial_count;
}

// A wrong zero-delay chain can traverse a cycle of workers up to
// kMaxZeroDelayDepth, with its anti-messages behind it in the same batches.
// They catch up only if the chain waits. Depth alone is no sign of a cycle, and
// a wait in every deep chain would make GVT advance by one chain in each wave.
bool TimeWarpEngine::Implementation::record_deep_arrival(const Event& event) {
  DeepInstant& instant = deep_instants_[event.time];
  if (event.depth <= instant.max_depth) return true;
  const std::uint32_t deferral_count =
      instant.has_anti_message ? 0 : instant.last_deferral_count;
  if (instant.arrival_count - deferral_count >=
      std::max(kMinUndeferredArrivalCount, deferral_count / 4)) {
    return false;
  }
  instant.max_depth = event.depth;
  ++instant.arrival_count;
  return true;
}

inline void TimeWarpEngine::Implementation::receive_transmission(
    const Transmission& transmission) {
  if (transmission.depth < kDeferredDepth || record_deep_arrival(transmission))
      [[likely]] {
    return enqueue_transmission(transmission,
                                get_local_index(transmission.receiver));
  }
  deferred_events_.push_back(transmission);
  if (options_.records_history) {
    history_.add_transmission(transmission,
                              get_local_index(transmission.receiver));
  }
}

// Returns the time of the earliest pending event.
Time TimeWarpEngine::Implementation::prepare_gvt_report() {
  for (const Transmission& event : deferred_events_) {
    queue_.push_item(event, get_local_index(event.receiver));
    DeepInstant& instant = deep_instants_[event.time];
    instant.last_deferral_count = instant.arrival_count;
    instant.has_anti_message = false;
  }
  deferred_events_.clear();
  queue_.set_blocked(log_.get_memory_bytes() < get_log_allowance() / 4 * 3);
  const QueueEntry* first = find_first_uncancelled();
  return first == nullptr ? kMaxTime : first->time;
}

std::size_t TimeWarpEngine::Implementation::get_memory_bytes() const {
  return log_.get_memory_bytes() + queue_.get_memory_bytes() +
         exchange_.get_unsent_bytes() + history_.get_memory_bytes() +
         snapshot_index_.get_memory_bytes() +
         annotations_.size() * sizeof(decltype(annotations_)::value_type);
}

TimeWarpEngine::TimeWarpEngine(
    const Model& model, Snapshot snapshot,
    std::shared_ptr<const std::vector<WorkerIndex>> owners, WorkerIndex self,
    const TimeWarpOptions& options)
    : implementation_(std::make_unique<Implementation>(
          model, snapshot, std::move(owners), self, options)) {}

TimeWarpEngine::~TimeWarpEngine() = default;

void TimeWarpEngine::add_reading(const Reading& reading) {
  Implementation& engine = *implementation_;
  engine.reading_digest_ += hash_reading(reading);
  engine.add_external_event(convert_to_event(
      reading, engine.model_.get_reading_receiver(reading.sensor)));
}

void TimeWarpEngine::receive_batch(WorkerIndex sender, std::string_view batch) {
  Implementation& engine = *implementation_;
  const BatchContents contents = engine.exchange_.decode_batch(sender, batch);
  const std::uint64_t serial_offset =
      engine.serial_offsets_.try_emplace(sender, engine.next_serial_offset_)
          .first->second;
  BatchContents::visit_messages<Transmission>(
      contents.transmissions, [&](Transmission transmission) {
        TWINWARP_CHECK(transmission.send_time > engine.committed_time_);
        transmission.serial += serial_offset;
        engine.highest_received_serial_ =
            std::max(engine.highest_received_serial_, transmission.serial);
        engine.receive_transmission(transmission);
      });
  // Queuing executes nothing, so the anti-messages still take effect first.
  BatchContents::visit_messages<AntiMessage>(
      contents.anti_messages, [&](AntiMessage anti_message) {
        anti_message.serial += serial_offset;
        engine.anti_messages_.push_back(anti_message);
        const auto instant = engine.deep_instants_.find(anti_message.time);
        if (instant != engine.deep_instants_.end()) {
          instant->second.has_anti_message = true;
        }
      });
  engine.apply_anti_messages();
}

std::size_t TimeWarpEngine::run_events(Time horizon, std::size_t event_limit) {
  return implementation_->run_events(horizon, event_limit);
}

ObjectIndex TimeWarpEngine::get_last_receiver() const {
  return implementation_->context_.get_object();
}

void TimeWarpEngine::flush_batches(
    absl::FunctionRef<void(WorkerIndex, std::string)> send) {
  flush_batch_views([&](WorkerIndex worker, std::string_view batch) {
    send(worker, std::string(batch));
  });
}

void TimeWarpEngine::flush_batch_views(
    absl::FunctionRef<void(WorkerIndex, std::string_view)> send) {
  implementation_->exchange_.flush_batches(send);
}

GvtReport TimeWarpEngine::report_gvt(std::uint64_t wave, Time limit) {
  return implementation_->exchange_.report_gvt(
      wave, implementation_->prepare_gvt_report(), limit);
}

void TimeWarpEngine::skip_waves(std::uint64_t wave) {
  implementation_->exchange_.skip_waves(wave);
}

Time TimeWarpEngine::report_barrier_gvt() {
  return std::min(implementation_->prepare_gvt_report(),
                  implementation_->exchange_.take_minimum_due_time());
}

void TimeWarpEngine::export_history(Time time, TentativeSink& sink) {
  Implementation& engine = *implementation_;
  TWINWARP_CHECK(engine.options_.records_history);
  engine.history_.export_tentatively(
      std::max(time, engine.history_.get_exported_time()), engine.objects_,
      sink);
}

Time TimeWarpEngine::find_large_instant() const {
  return implementation_->history_.find_large_instant();
}

Time TimeWarpEngine::get_pending_time() {
  const QueueEntry* first = implementation_->find_first_uncancelled();
  Time time = first == nullptr ? kMaxTime : first->time;
  for (const Transmission& event : implementation_->deferred_events_) {
    time = std::min(time, event.time);
  }
  return time;
}

void TimeWarpEngine::observe_history(Time time, ExecutionObserver& observer) {
  Implementation& engine = *implementation_;
  TWINWARP_CHECK(engine.options_.records_history &&
                 engine.history_.get_exported_time() == engine.committed_time_);
  engine.roll_back_after(engine.committed_time_);
  engine.history_.observe_through(time, observer);
}

Time TimeWarpEngine::get_unexported_time() const {
  return implementation_->history_.get_unexported_time();
}

void TimeWarpEngine::commit_through(Time time, CommitSink* sink) {
  Implementation& engine = *implementation_;
  const QueueEntry* first = engine.find_first_uncancelled();
  TWINWARP_CHECK(time >= engine.committed_time_);
  TWINWARP_CHECK(first == nullptr || first->time > time);
  TWINWARP_CHECK(sink == nullptr || engine.options_.records_history);
  if (engine.options_.records_history) {
    if (time > engine.history_.get_exported_time()) {
      engine.history_.export_through(time, engine.objects_, sink);
    }
    engine.history_.release_through(time);
  }
  engine.committed_time_ = time;
  engine.deep_instants_.erase(engine.deep_instants_.begin(),
                              engine.deep_instants_.upper_bound(time));
  engine.snapshot_index_.release_through(time);
  engine.statistics_.committed_count += engine.log_.release_through(time);
}

std::string TimeWarpEngine::copy_state(ObjectIndex object, Time time) const {
  const Implementation& engine = *implementation_;
  TWINWARP_CHECK(time >= engine.committed_time_);
  return engine.objects_[engine.get_local_index(object)].copy_state(time);
}

Snapshot TimeWarpEngine::take_snapshot() const {
  const Implementation& engine = *implementation_;
  Snapshot snapshot{.time = engine.committed_time_,
                    .reading_digest = engine.reading_digest_};
  const auto add_uncommitted_event = [&](const Event& event) {
    if (event.is_reading()) {
      snapshot.reading_digest -= hash_reading(convert_to_reading(event));
    } else if (event.send_time <= snapshot.time) {
      snapshot.pending_events.push_back(event);
    }
  };
  snapshot.objects.reserve(engine.objects_.size());
  const bool is_indexed = engine.snapshot_index_.contains_time(snapshot.time);
  std::vector<std::string_view> indexed_states;
  if (is_indexed) {
    indexed_states.resize(engine.objects_.size());
    engine.snapshot_index_.visit_executions(
        snapshot.time,
        [&](std::uint32_t index, const Event& event, std::string_view state) {
          add_uncommitted_event(event);
          if (!state.empty()) indexed_states[index] = state;
        });
  }
  for (std::uint32_t index = 0; index < engine.objects_.size(); ++index) {
    count_work_steps(2);
    ObjectTimeline& object = engine.objects_[index];
    if (is_indexed) {
      snapshot.objects.push_back(
          {object.object,
           std::string(indexed_states[index].empty() ? object.state.get_bytes()
                                                     : indexed_states[index])});
      continue;
    }
    snapshot.objects.push_back(
        {object.object, object.copy_state(snapshot.time)});
    for (RecordLink link = object.latest; link.time > snapshot.time;
         link = link.record->previous) {
      add_uncommitted_event(link.record->event);
    }
  }
  for (const QueueEntry& entry : engine.queue_.list_entries()) {
    const Transmission& event = engine.queue_.get_item(entry);
    if (!engine.is_cancelled(event)) add_uncommitted_event(event);
  }
  return snapshot;
}

void TimeWarpEngine::reserve_memory(Time time, std::size_t bytes) {
  implementation_->reserve_end_time_ = time;
  implementation_->reserve_bytes_ = bytes;
}

void TimeWarpEngine::roll_back_after(Time time) {
  implementation_->roll_back_after(time);
}

bool TimeWarpEngine::has_pending_event(Time horizon) {
  const QueueEntry* first = implementation_->queue_.find_first();
  return first != nullptr && first->time <= horizon;
}

double TimeWarpEngine::get_log_usage() const {
  return static_cast<double>(implementation_->log_.get_memory_bytes()) /
         (0.75 * static_cast<double>(implementation_->get_log_allowance() + 1));
}

std::size_t TimeWarpEngine::count_state_bytes() const {
  return sum_state_sizes(implementation_->objects_);
}

ObjectIndex TimeWarpEngine::find_largest_object() const {
  const auto& objects = implementation_->objects_;
  if (objects.empty()) return 0;
  return std::ranges::max_element(
             objects, {},
             [](const auto& object) { return object.state.get_size(); })
      ->object;
}

TimeWarpStatistics TimeWarpEngine::get_statistics() const {
  TimeWarpStatistics statistics = implementation_->statistics_;
  statistics.memory_bytes = implementation_->get_memory_bytes();
  return statistics;
}

}  // namespace twinwarp
