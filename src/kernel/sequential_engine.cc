#include "kernel/sequential_engine.h"

#include <algorithm>
#include <stdexcept>

#include "base/check.h"

namespace twinwarp {
namespace {

struct LaterEvent {
  bool operator()(const Event& left, const Event& right) const {
    return left.get_key() > right.get_key();
  }
};

}  // namespace

class SequentialEngine::Implementation {
 public:
  Implementation(const Model& model, Snapshot snapshot)
      : model_(model),
        context_(model.get_object_count()),
        time_(snapshot.time),
        reading_digest_(snapshot.reading_digest),
        heap_(std::move(snapshot.pending_events)) {
    TWINWARP_CHECK(snapshot.objects.size() == model.get_object_count());
    for (ObjectState& state : snapshot.objects) {
      objects_.push_back({std::move(state.bytes)});
    }
    std::make_heap(heap_.begin(), heap_.end(), LaterEvent());
  }

  void push_event(const Event& event) {
    heap_.push_back(event);
    std::push_heap(heap_.begin(), heap_.end(), LaterEvent());
  }

  void run_until(Time end_time) {
    while (!heap_.empty() && heap_.front().time <= end_time) {
      std::pop_heap(heap_.begin(), heap_.end(), LaterEvent());
      const Event event = heap_.back();
      heap_.pop_back();
      ++event_count_;
      if (event.is_reading()) {
        reading_digest_ += hash_reading(convert_to_reading(event));
      }
      ObjectStorage& storage = objects_[event.receiver];
      if (get_failure_code(storage.bytes) != 0) continue;
      context_.begin_event(storage, event.receiver, event.time, event.depth);
      try {
        model_.handle_event(event, context_);
      } catch (const std::logic_error&) {
        context_.fail_object(kHandlerFailure);
      }
      for (const Event& output : context_.get_outputs()) push_event(output);
    }
    time_ = std::max(time_, end_time);
  }

  const Model& model_;
  EventContext context_;
  Time time_;
  std::uint64_t reading_digest_;
  std::uint64_t event_count_ = 0;
  std::vector<Event> heap_;
  std::vector<ObjectStorage> objects_;
};

SequentialEngine::SequentialEngine(const Model& model, Snapshot snapshot)
    : implementation_(
          std::make_unique<Implementation>(model, std::move(snapshot))) {}

SequentialEngine::~SequentialEngine() = default;

void SequentialEngine::add_reading(const Reading& reading) {
  TWINWARP_CHECK(reading.time > get_time());
  implementation_->push_event(convert_to_event(
      reading, implementation_->model_.get_reading_receiver(reading.sensor)));
}

void SequentialEngine::run_until(Time end_time) {
  implementation_->run_until(end_time);
}

Time SequentialEngine::get_time() const { return implementation_->time_; }

std::uint64_t SequentialEngine::get_event_count() const {
  return implementation_->event_count_;
}

std::string_view SequentialEngine::get_state(ObjectIndex object) const {
  return implementation_->objects_[object].bytes;
}

Snapshot SequentialEngine::take_snapshot() const {
  Snapshot snapshot{.time = get_time(),
                    .reading_digest = implementation_->reading_digest_};
  for (const ObjectStorage& storage : implementation_->objects_) {
    snapshot.objects.push_back(
        {static_cast<ObjectIndex>(snapshot.objects.size()), storage.bytes});
  }
  for (const Event& event : implementation_->heap_) {
    if (!event.is_reading()) snapshot.pending_events.push_back(event);
  }
  return snapshot;
}

}  // namespace twinwarp
