#include <algorithm>
#include <numeric>
#include <string>
#include <utility>

#include "base/check.h"
#include "kernel/time_warp_implementation.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMinPurgedEventCount = 64;

}  // namespace

bool TimeWarpEngine::Implementation::is_cancelled(
    const Transmission& event) const {
  if (cancelled_count_ == 0) return false;
  const auto entry = annotations_.find(event.get_id());
  return entry != annotations_.end() && entry->second.is_cancelled;
}

const QueueEntry* TimeWarpEngine::Implementation::find_first_uncancelled() {
  const QueueEntry* first = queue_.find_first();
  while (first != nullptr && is_cancelled(queue_.get_item(*first))) {
    ObjectTimeline& object = objects_[first->object];
    take_annotation(queue_.pop_first(first).get_id(), object);
    first = queue_.find_first();
  }
  return first;
}

TimeWarpEngine::Implementation::Annotation
TimeWarpEngine::Implementation::take_annotation(const TransmissionId& id,
                                                ObjectTimeline& object) {
  if (object.annotation_count == 0) return {};
  const auto entry = annotations_.find(id);
  if (entry == annotations_.end()) return {};
  Annotation annotation = std::move(entry->second);
  annotations_.erase(entry);
  --object.annotation_count;
  if (annotation.is_cancelled) --cancelled_count_;
  return annotation;
}

// Handles a dequeued event that may be cancelled, be a straggler or have held
// outputs.
void TimeWarpEngine::Implementation::execute_with_rollback(
    Transmission event, std::uint32_t index) {
  ObjectTimeline& object = objects_[index];
  prefetch_bytes<kTypicalRecordSize>(object.latest.record);
  Annotation annotation = take_annotation(event.get_id(), object);
  if (annotation.is_cancelled) return;

  RecordLink& first_undone =
      straggler_cursor_.skip_unchanged_records(object, event);
  RecordLink& link = object.rewind_state_from(
      &first_undone,
      [&](const RecordLink& later) { return later.is_after(event); }, undone_);
  if (options_.verifies_rollback) verify_rollback(event, index, link);
  snapshot_index_.add_execution(index, event, link.time, object.state);
  ExecutionRecord& record = execute_handler(event, index, link);
  ++statistics_.executed_count;
  if (record.change_size == 0 && record.output_count == 0) {
    // The later executions would repeat exactly, so they stay valid.
    object.restore_state(undone_);
  } else {
    const auto undone_count = std::ssize(undone_);
    object.rewind_state(
        [&](const RecordLink& later) { return &later != &first_undone; },
        undone_);
    std::rotate(undone_.begin(), undone_.begin() + undone_count, undone_.end());
    object.latest = link;
    requeue_undone_events(index, !options_.cancels_aggressively);
  }

  HeldOutputs& held_outputs = annotation.held_outputs;
  Transmission* output = record.get_outputs().data();
  for (const Event& sent : context_.get_outputs()) {
    auto* held = std::find(held_outputs.begin(), held_outputs.end(), sent);
    if (held == held_outputs.end()) {
      send_output(sent, index, *output++);
    } else {
      *output++ = std::exchange(*held, held_outputs.back());
      held_outputs.pop_back();
    }
  }
  for (const Transmission& held : held_outputs) cancel_output(held);
  apply_anti_messages();
}

// Leaves the state as it was. `link` is a copy, so no record stays linked.
void TimeWarpEngine::Implementation::verify_rollback(const Transmission& event,
                                                     std::uint32_t index,
                                                     RecordLink link) {
  StateBuffer& state = objects_[index].state;
  const std::string state_before(state.get_bytes());
  const auto execute_and_undo = [&] {
    RecordLink scratch_link = link;
    ExecutionRecord& record = execute_handler(event, index, scratch_link);
    const auto outputs = context_.get_outputs();
    std::pair result(std::string(state.get_bytes()),
                     std::vector(outputs.begin(), outputs.end()));
    undo_changes(record, state);
    ExecutionLog::discard_record(record);
    const bool undo_restored_state = state.get_bytes() == state_before;
    TWINWARP_CHECK(undo_restored_state);
    return result;
  };
  const auto first_result = execute_and_undo();
  const bool handler_is_deterministic = execute_and_undo() == first_result;
  TWINWARP_CHECK(handler_is_deterministic);
}

// Completes the rollback of the records in undone_, which are unlinked.
void TimeWarpEngine::Implementation::requeue_undone_events(std::uint32_t index,
                                                           bool holds_outputs) {
  for (ExecutionRecord* record : undone_) {
    const std::span<Transmission> outputs = record->get_outputs();
    if (!holds_outputs) {
      for (const Transmission& output : outputs) cancel_output(output);
    } else if (!outputs.empty()) {
      annotations_[record->event.get_id()].held_outputs.assign(outputs.begin(),
                                                               outputs.end());
      ++objects_[index].annotation_count;
    }
    if (options_.records_history && record->change_size > 0) {
      history_.undo_state_change(record->event, index);
    }
    queue_.push_item(record->event, index);
    snapshot_index_.remove_execution(index, record->event);
    ExecutionLog::discard_record(*record);
  }
  straggler_cursor_.invalidate_object(objects_[index]);
  statistics_.rolled_back_count += undone_.size();
  undone_.clear();
}

void TimeWarpEngine::Implementation::cancel_output(const Transmission& output) {
  const AntiMessage anti_message = AntiMessage::from_transmission(output);
  if (local_indexes_.find_index(output.receiver) != LocalIndexMap::kRemote) {
    anti_messages_.push_back(anti_message);
  } else {
    ++statistics_.remote_anti_message_count;
    exchange_.send_anti_message((*owners_)[output.receiver], anti_message);
  }
}

void TimeWarpEngine::Implementation::apply_anti_messages() {
  while (!anti_messages_.empty()) {
    const AntiMessage anti_message = anti_messages_.back();
    anti_messages_.pop_back();
    apply_anti_message(anti_message);
  }
  if (cancelled_count_ >= kMinPurgedEventCount &&
      cancelled_count_ > queue_.get_size() / 2) {
    purge_cancelled_events();
  }
}

// Returns the event to the queue if it was executed, and marks it cancelled.
void TimeWarpEngine::Implementation::apply_anti_message(
    const AntiMessage& anti_message) {
  TWINWARP_CHECK(anti_message.send_time > committed_time_);
  const std::uint32_t index = get_local_index(anti_message.receiver);
  ObjectTimeline& object = objects_[index];
  prefetch_bytes<kTypicalRecordSize>(object.latest.record);
  for (RecordLink link = object.latest; link.time >= anti_message.time;
       link = link.record->previous) {
    if (link.record->event.get_id() != anti_message.get_id()) continue;
    object.latest = object.rewind_state(
        [&](const RecordLink& /*later*/) {
          return undone_.empty() || undone_.back() != link.record;
        },
        undone_);
    requeue_undone_events(index, !options_.cancels_aggressively);
    break;
  }

  const auto [entry, is_new] = annotations_.try_emplace(anti_message.get_id());
  if (is_new) ++object.annotation_count;
  Annotation& annotation = entry->second;
  annotation.is_cancelled = true;
  ++cancelled_count_;
  // No re-execution will confirm or cancel these outputs.
  for (const Transmission& held : annotation.held_outputs) cancel_output(held);
  annotation.held_outputs.clear();
  if (options_.records_history) {
    history_.cancel_transmission(anti_message, index);
  }
}

// Cancelled events that are due in the far future would otherwise accumulate.
void TimeWarpEngine::Implementation::purge_cancelled_events() {
  queue_.erase_items_if([this](const Transmission& event, std::uint32_t index) {
    return is_cancelled(event) &&
           take_annotation(event.get_id(), objects_[index]).is_cancelled;
  });
}

// The log keeps a share of the budget however long the queue is, because only
// executing events can shorten the queue.
std::size_t TimeWarpEngine::Implementation::get_log_allowance() const {
  const std::size_t budget = options_.memory_budget_bytes;
  const std::size_t other_bytes = get_memory_bytes() - log_.get_memory_bytes();
  return std::max(budget - std::min(budget, other_bytes), budget / 8);
}

// Returns whether the earliest event may run, after undoing later events if
// that is needed to free memory.
bool TimeWarpEngine::Implementation::reclaim_memory() {
  queue_.set_blocked(false);
  const Time time = queue_.find_next(kMaxTime)->time;
  const std::size_t reserve = time <= reserve_end_time_ ? reserve_bytes_ : 0;
  while (time < log_.get_max_time() &&
         log_.get_memory_bytes() >= get_log_allowance() + reserve) {
    if (!roll_back_after(std::midpoint(time, log_.get_max_time()),
                         options_.max_step_object_count))
      return false;
  }
  // Events at GVT always run. A quarter of the allowance is reserved for
  // stragglers, so that few of them cause a rollback here.
  const std::size_t allowance = get_log_allowance() + reserve;
  return time - 1 <= committed_time_ ||
         log_.get_memory_bytes() <
             (time < log_.get_max_time() ? allowance : allowance / 4 * 3);
}

bool TimeWarpEngine::Implementation::roll_back_after(
    Time time, std::size_t max_object_count) {
  // A model's broadcasts tend to start at low indexes. Undoing their senders
  // first would undo all receivers in one step.
  std::size_t count = 0;
  for (std::uint32_t index = objects_.size(); index-- > 0;) {
    ObjectTimeline& object = objects_[index];
    if (object.latest.time > time && ++count > max_object_count) break;
    object.latest = object.rewind_state(
        [&](const RecordLink& link) { return link.time > time; }, undone_);
    requeue_undone_events(index, /*holds_outputs=*/false);
  }
  apply_anti_messages();
  if (count > max_object_count) return false;
  log_.release_discarded_after(time);
  return true;
}

}  // namespace twinwarp
