#include "kernel/event_loop.h"

#include <algorithm>
#include <stdexcept>

namespace twinwarp {

const Event* EventLoop::pop_earliest() {
  if (!instants_.is_empty()) {
    const Event& instant = instants_.get_first();
    const Event* const tie = queue_.find_first_at(instant.time);
    if (tie == nullptr || instant.get_key() < tie->get_key()) {
      return &instants_.pop_first();
    }
  }
  return queue_.pop_first();
}

const Event* EventLoop::run_events(const Model& model,
                                   const Event* resolved_event,
                                   std::int64_t& event_budget) {
  resolved_event_ = resolved_event;
  if (resolved_event != nullptr) time_ = resolved_event->time;
  if (instants_.is_empty()) instants_.reclaim_space();
  has_queued_tie_ = queue_.find_first_at(time_) != nullptr;
  remaining_event_count_ = event_budget;
  try {
    model.handle_events(*this);
  } catch (const std::logic_error&) {
    fail_object(kHandlerFailure);
    finish_event(objects_[object_]);
  }
  event_budget = remaining_event_count_;
  return std::exchange(unresolved_event_, nullptr);
}

void EventLoop::prefetch_upcoming_objects() {
  std::span objects = upcoming_objects_;
  for (std::size_t count = std::min(prefetch_rate_, objects.size()); count > 0;
       --count, objects = objects.subspan(1)) {
    if (objects.size() > kAddressPrefetchDistance) {
      prefetcher_.prefetch_addresses(objects[kAddressPrefetchDistance],
                                     objects_);
    }
    prefetcher_.prefetch_whole_object(objects[0], objects_);
  }
  upcoming_objects_ = objects;
}

Payload& EventLoop::emplace_output(ObjectIndex receiver, Duration delay) {
  return EventContext::emplace_event(receiver, delay);
}

void EventLoop::route_outputs() {
  for (const Event& output : get_outputs()) {
    if (output.time > end_time_) {
      outbox_.emplace_event() = output;
    } else if (objects_[output.receiver].tile != tile_) {
      outbox_.emplace_event() = output;
      has_urgent_output_ = has_queued_tie_ = true;
    } else if (output.depth > 0 && !instants_.is_full()) {
      instants_.push_event(output);
    } else {
      push_event(output);
      has_queued_tie_ |= output.depth > 0;
    }
  }
  outputs_.clear_events();
}

}  // namespace twinwarp
