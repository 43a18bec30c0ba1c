// The part of TimeWarpEngine that lets other workers restart.

#include <utility>

#include "kernel/time_warp_implementation.h"

namespace twinwarp {

void TimeWarpEngine::Implementation::visit_uncommitted_events(
    absl::FunctionRef<void(const Transmission&, std::span<const Transmission>)>
        visit) {
  for (const ObjectTimeline& object : objects_) {
    for (RecordLink link = object.latest; link.time > committed_time_;
         link = link.record->previous) {
      visit(link.record->event, link.record->get_outputs());
    }
  }
  const auto visit_pending_event = [&](const Transmission& event) {
    const auto entry = annotations_.find(event.get_id());
    if (entry == annotations_.end()) return visit(event, {});
    if (!entry->second.is_cancelled) visit(event, entry->second.held_outputs);
  };
  for (const QueueEntry& entry : queue_.list_entries())
    visit_pending_event(queue_.get_item(entry));
  for (const Transmission& event : deferred_events_) visit_pending_event(event);
}

void TimeWarpEngine::Implementation::cancel_inputs(WorkerPredicate is_sender) {
  visit_uncommitted_events([&](const Transmission& event, auto /*outputs*/) {
    if (event.send_time > committed_time_ && !event.is_reading() &&
        is_sender((*owners_)[event.sender])) {
      anti_messages_.push_back(AntiMessage::from_transmission(event));
    }
  });
  apply_anti_messages();
}

void TimeWarpEngine::Implementation::resend_outputs(
    WorkerPredicate is_receiver) {
  visit_uncommitted_events([&](const Transmission& /*event*/, auto outputs) {
    for (const Transmission& output : outputs) {
      if (const WorkerIndex owner = (*owners_)[output.receiver];
          is_receiver(owner))
        exchange_.send_transmission(owner, output);
    }
  });
}

void TimeWarpEngine::restart_workers(
    WorkerPredicate is_restarted,
    std::shared_ptr<const std::vector<WorkerIndex>> owners) {
  Implementation& engine = *implementation_;
  if (absl::erase_if(engine.serial_offsets_, [&](const auto& entry) {
        return is_restarted(entry.first);
      }) > 0) {
    engine.next_serial_offset_ = engine.highest_received_serial_ + 1;
    engine.cancel_inputs(is_restarted);
  }
  engine.owners_ = std::move(owners);
  if (engine.exchange_.forget_workers(is_restarted))
    engine.resend_outputs(is_restarted);
}

}  // namespace twinwarp
