#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "kernel/event_context.h"
#include "kernel/prefetcher.h"
#include "kernel/tiling.h"
#include "kernel/window_queue.h"

namespace twinwarp {

// The inner loop of TiledEngine: it executes the events of one window. A model
// can compile its handler into the loop; see Model::handle_events. As an
// EventContext it saves no state, and builds each event in the queue that will
// deliver it. See journal/plant-handler-speed.md.
class EventLoop final : public EventContext {
 public:
  // Set in Event::receiver of a marker, which only the engine can interpret.
  static constexpr ObjectIndex kMarkerFlag = 1U << 31;

  struct Object {
    StateBuffer state;
    Time last_time = kMinTime;
    // The number of events sent at last_time.
    std::uint32_t send_count = 0;
    TileIndex tile = 0;
  };

  // The part of a tile that every event accesses.
  struct TileHeader {
    std::uint64_t event_count = 0;
    std::uint32_t group = 0;
    bool is_active = false;
  };

  // The arguments must outlive the loop.
  EventLoop(std::span<Object> objects, std::span<TileHeader> headers,
            const Prefetcher& prefetcher)
      : EventContext(objects.size()),
        objects_(objects.data()),
        headers_(headers.data()),
        prefetcher_(prefetcher) {}

  // Calls handle(event), with this as the context, for each event.
  template <typename Handler>
  [[gnu::always_inline]] void handle_events(Handler handle) {
    const Event* event = std::exchange(resolved_event_, nullptr);
    if (event == nullptr) event = pop_event();
    for (; event != nullptr; event = pop_event()) {
      Object& object = objects_[object_ = event->receiver];
      --remaining_event_count_;
      ++headers_[tile_ = object.tile].event_count;
      const std::uint32_t send_count = object.send_count;
      send_count_ =
          std::exchange(object.last_time, time_) == time_ ? send_count : 0;
      state_ = &object.state;
      depth_ = event->depth;
      if (!has_failed()) [[likely]] {
        handle(*event);
      }
      finish_event(object);
    }
  }

  // These hide functions of EventContext that have the same effect.
  static void declare_modified(const void* /*bytes*/, std::size_t /*size*/) {}
  [[gnu::always_inline]] Payload& emplace_event(ObjectIndex receiver,
                                                Duration delay) {
    Time time = time_;
    if (send_count_ >= kMaxSendsPerInstant || receiver >= object_count_)
        [[unlikely]] {
      return emplace_output(receiver, delay);
    }
    if (delay == 0) {
      if (objects_[receiver].tile == tile_ && !instants_.is_full() &&
          depth_ < kMaxZeroDelayDepth) [[likely]] {
        return fill_header(instants_.emplace_event(depth_ + 1, object_), time,
                           depth_ + 1, receiver);
      }
    } else if (delay > 0 && !__builtin_add_overflow(time_, delay, &time))
        [[likely]] {
      if (time > end_time_) {
        return fill_header(outbox_.emplace_event(), time, 0, receiver);
      }
      if (receiver == object_) [[likely]] {
        return fill_header(queue_.emplace_event(time), time, 0, receiver);
      }
    }
    return emplace_output(receiver, delay);
  }

  // The rest is for the engine.

  // Requires: is_empty().
  void begin_window(Time start_time, Time end_time) {
    queue_.begin_window(start_time, end_time);
    end_time_ = end_time;
  }
  Time get_end_time() const { return end_time_; }
  // Requires: `event` is within the window.
  void push_event(const Event& event) {
    queue_.emplace_event(event.time) = event;
  }
  bool is_empty() const { return instants_.is_empty() && queue_.is_empty(); }
  // Removes the earliest event. Returns null if there is none.
  const Event* pop_earliest();

  // Executes `resolved_event`, unless it is null, and then the queued events.
  // Stops at a marker, a reading or an event for an inactive tile, which it
  // removes and returns. Returns null if it is empty, if `event_budget`, which
  // it reduces, is spent, or if has_urgent_output().
  const Event* run_events(const Model& model, const Event* resolved_event,
                          std::int64_t& event_budget);

  // The outputs for other tiles and for later windows.
  std::span<const Event> get_outbox() const { return outbox_.get_events(); }
  // Whether one of them is within the window.
  bool has_urgent_output() const { return has_urgent_output_; }
  void clear_outbox() {
    outbox_.clear_events();
    has_urgent_output_ = false;
  }

  // The loop prefetches `rate` of `objects` for each delayed event.
  void set_upcoming_objects(std::span<const ObjectIndex> objects,
                            std::size_t rate = 1) {
    upcoming_objects_ = objects;
    prefetch_rate_ = rate;
  }
  // For so many of them, the caller has called Prefetcher::prefetch_addresses.
  static constexpr std::size_t kAddressPrefetchDistance = 8;

 private:
  [[gnu::always_inline]] const Event* pop_event() {
    if (!instants_.is_empty() && !has_queued_tie_) {
      return &instants_.pop_first();
    }
    if (remaining_event_count_ <= 0 || has_urgent_output_) return nullptr;
    const Event* event = nullptr;
    if (instants_.is_empty()) [[likely]] {
      instants_.reclaim_space();
      if (!upcoming_objects_.empty()) prefetch_upcoming_objects();
      event = queue_.pop_first();
    } else {
      event = pop_earliest();
    }
    if (event == nullptr) return nullptr;
    if (event->receiver >= kMarkerFlag || event->is_reading() ||
        !headers_[objects_[event->receiver].tile].is_active) [[unlikely]] {
      unresolved_event_ = event;
      return nullptr;
    }
    time_ = event->time;
    has_queued_tie_ = queue_.find_first_at(time_) != nullptr;
    return event;
  }

  [[gnu::always_inline]] void finish_event(Object& object) {
    object.send_count = send_count_;
    if (!outputs_.is_empty()) [[unlikely]] {
      route_outputs();
    }
  }

  void prefetch_upcoming_objects();
  [[gnu::cold]] Payload& emplace_output(ObjectIndex receiver, Duration delay);
  // Moves the events that were sent through EventContext to their queues.
  void route_outputs();

  Object* objects_;
  TileHeader* headers_;
  // Of the current object.
  TileIndex tile_ = 0;
  // Whether an event outside instants_ may have the current time.
  bool has_queued_tie_ = false;
  bool has_urgent_output_ = false;
  std::int64_t remaining_event_count_ = 0;
  Time end_time_ = kMinTime;
  const Event* resolved_event_ = nullptr;
  const Event* unresolved_event_ = nullptr;
  const Prefetcher& prefetcher_;
  std::span<const ObjectIndex> upcoming_objects_;
  std::size_t prefetch_rate_ = 1;
  EventBuffer outbox_;
  InstantQueue instants_;
  WindowQueue queue_;
};

}  // namespace twinwarp
