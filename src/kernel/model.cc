#include "kernel/model.h"

#include <numeric>

#include "base/check.h"

namespace twinwarp {

Snapshot create_initial_snapshot(const Model& model, Time start_time,
                                 std::span<const ObjectIndex> objects) {
  Snapshot snapshot{.time = start_time};
  snapshot.objects.reserve(objects.size());
  EventContext context(model.get_object_count());
  for (const ObjectIndex object : objects) {
    ObjectStorage storage{std::string(kStateHeaderSize, '\0')};
    context.begin_event(storage, object, start_time, 0);
    model.initialize_object(context);
    for (const Event& event : context.get_outputs()) {
      TWINWARP_CHECK(event.receiver == object && event.time > start_time);
      snapshot.pending_events.push_back(event);
    }
    snapshot.objects.push_back({object, std::move(storage.bytes)});
  }
  return snapshot;
}

Snapshot create_initial_snapshot(const Model& model, Time start_time) {
  std::vector<ObjectIndex> objects(model.get_object_count());
  std::iota(objects.begin(), objects.end(), 0);
  return create_initial_snapshot(model, start_time, objects);
}

}  // namespace twinwarp
