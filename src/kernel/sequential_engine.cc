#include "kernel/sequential_engine.h"

#include <algorithm>

#include "base/check.h"
#include "base/cooperative_yield.h"
#include "kernel/event_queue.h"
#include "kernel/prefetcher.h"
#include "kernel/state_buffer.h"

namespace twinwarp {

class SequentialEngine::Implementation {
 public:
  Implementation(const Model& model, const Snapshot& snapshot)
      : model_(model),
        context_(model.get_object_count()),
        time_(snapshot.time),
        reading_digest_(snapshot.reading_digest),
        arena_(snapshot.objects),
        prefetcher_(model, snapshot.objects) {
    TWINWARP_CHECK(snapshot.objects.size() == model.get_object_count());
    objects_.reserve(snapshot.objects.size());
    for (const ObjectState& state : snapshot.objects) {
      count_work_steps();
      objects_.push_back({arena_.add_state(state.bytes)});
    }
    queue_.reserve_items(2 * snapshot.pending_events.size());
    for (const Event& event : snapshot.pending_events) push_event(event);
  }

 private:
  friend class SequentialEngine;

  struct Object {
    StateBuffer state;
    Time last_time = kMinTime;
    // The number of events sent at last_time.
    std::uint32_t send_count = 0;
  };

  void push_event(const Event& event) {
    queue_.push_item(event, event.receiver);
  }

  void execute_event(const Event& event, Object& object) {
    ++event_count_;
    if (event.is_reading()) {
      reading_digest_ += hash_reading(convert_to_reading(event));
    }
    invoke_handler(model_, event, object.state,
                   object.last_time == event.time ? object.send_count : 0,
                   context_);
    object.last_time = event.time;
    object.send_count = context_.get_send_count();
    for (const Event& output : context_.get_outputs()) push_event(output);
  }

  const Model& model_;
  EventContext context_;
  Time time_;
  std::uint64_t reading_digest_;
  std::uint64_t event_count_ = 0;
  StateArena arena_;
  const Prefetcher prefetcher_;
  HugePageVector<Object> objects_;
  EventQueue<Event> queue_;
};

SequentialEngine::SequentialEngine(const Model& model, Snapshot snapshot)
    : implementation_(std::make_unique<Implementation>(model, snapshot)) {}

SequentialEngine::~SequentialEngine() = default;

void SequentialEngine::add_reading(const Reading& reading) {
  TWINWARP_CHECK(reading.time > get_time());
  implementation_->push_event(convert_to_event(
      reading, implementation_->model_.get_reading_receiver(reading.sensor)));
}

void SequentialEngine::run_until(Time end_time) {
  Implementation& engine = *implementation_;
  for (const QueueEntry* first = engine.queue_.find_first();
       first != nullptr && first->time <= end_time;
       first = engine.queue_.find_first()) {
    engine.prefetcher_.prefetch_events(engine.queue_, first,
                                       engine.objects_.data());
    Implementation::Object& object = engine.objects_[first->object];
    engine.execute_event(engine.queue_.pop_first(first), object);
  }
  engine.time_ = std::max(engine.time_, end_time);
}

Time SequentialEngine::get_time() const { return implementation_->time_; }

std::uint64_t SequentialEngine::get_event_count() const {
  return implementation_->event_count_;
}

std::string_view SequentialEngine::get_state(ObjectIndex object) const {
  return implementation_->objects_[object].state.get_bytes();
}

Snapshot SequentialEngine::take_snapshot() const {
  const Implementation& engine = *implementation_;
  Snapshot snapshot{.time = engine.time_,
                    .reading_digest = engine.reading_digest_};
  snapshot.objects.reserve(engine.objects_.size());
  for (ObjectIndex object = 0; object < engine.objects_.size(); ++object) {
    count_work_steps();
    snapshot.objects.push_back({object, std::string(get_state(object))});
  }
  for (const QueueEntry& entry : engine.queue_.list_entries()) {
    count_work_steps();
    const Event& event = engine.queue_.get_item(entry);
    if (!event.is_reading()) snapshot.pending_events.push_back(event);
  }
  return snapshot;
}

}  // namespace twinwarp
