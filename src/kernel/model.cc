#include "kernel/model.h"

#include <numeric>

#include "base/check.h"
#include "kernel/event_loop.h"

namespace twinwarp {

void Model::handle_events(EventLoop& loop) const {
  loop.handle_events([&](const Event& event) { handle_event(event, loop); });
}

Snapshot create_initial_snapshot(const Model& model, Time start_time,
                                 std::span<const ObjectIndex> objects) {
  Snapshot snapshot{.time = start_time};
  snapshot.objects.reserve(objects.size());
  EventContext context(model.get_object_count());
  StateBuffer state;
  for (const ObjectIndex object : objects) {
    state.resize_bytes(0);
    state.resize_bytes(kStateHeaderSize);
    context.begin_event({.time = start_time, .receiver = object}, state, 0);
    model.initialize_object(context);
    for (const Event& event : context.get_outputs()) {
      TWINWARP_CHECK(event.receiver == object && event.time > start_time);
      snapshot.pending_events.push_back(event);
    }
    snapshot.objects.push_back({object, std::string(state.get_bytes())});
  }
  return snapshot;
}

Snapshot create_initial_snapshot(const Model& model, Time start_time) {
  std::vector<ObjectIndex> objects(model.get_object_count());
  std::iota(objects.begin(), objects.end(), 0);
  return create_initial_snapshot(model, start_time, objects);
}

}  // namespace twinwarp
