#include "twin/lp_projector.h"

#include <algorithm>
#include <vector>

#include "kernel/event_queue.h"
#include "kernel/state_buffer.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMaxProjectedEventCount = 10000;
// Slow handlers must not make the node look silent.
constexpr Duration kMaxProjectionDuration = 10 * kMillisecond;
// A kept snapshot is this much older than its read, so that the readings of
// current sources do not invalidate it.
constexpr Duration kSnapshotLag = 2 * kSecond;

// Returns the number of objects if `snapshot` lacks `object`.
std::size_t find_object_position(const Snapshot& snapshot, ObjectIndex object) {
  const auto state = std::ranges::lower_bound(snapshot.objects, object, {},
                                              &ObjectState::object);
  return state != snapshot.objects.end() && state->object == object
             ? state - snapshot.objects.begin()
             : snapshot.objects.size();
}

// Executes whole instants through `end_time`, or until kMaxProjectedEventCount
// or kMaxProjectionDuration is reached. Drops the events for the objects that
// `snapshot` lacks.
void advance_snapshot(const Model& model, const Clock& clock,
                      const ReadingSet& readings, Time end_time,
                      Snapshot& snapshot) {
  if (snapshot.time >= end_time) return;
  struct Object {
    StateBuffer state;
    Time last_time = kMinTime;
    // The number of events sent at last_time.
    std::uint32_t send_count = 0;
  };
  StateArena arena(snapshot.objects);
  std::vector<Object> objects;
  objects.reserve(snapshot.objects.size());
  for (const ObjectState& state : snapshot.objects)
    objects.push_back({arena.add_state(state.bytes)});
  EventQueue<Event> queue;
  const auto push_event = [&](const Event& event) {
    const std::size_t position = find_object_position(snapshot, event.receiver);
    if (position < objects.size()) queue.push_item(event, position);
  };
  auto reading = find_reading_after(readings, snapshot.time);
  const auto push_next_reading = [&] {
    if (reading == readings.end()) return;
    push_event(convert_to_event(*reading,
                                model.get_reading_receiver(reading->sensor)));
    ++reading;
  };
  std::ranges::for_each(snapshot.pending_events, push_event);
  push_next_reading();

  EventContext context(model.get_object_count());
  const Time deadline = clock.get_monotonic_time() + kMaxProjectionDuration;
  std::size_t event_count = 0;
  for (const QueueEntry* first = queue.find_first();
       first != nullptr && first->time <= end_time;
       first = queue.find_first()) {
    if (++event_count == kMaxProjectedEventCount ||
        clock.get_monotonic_time() >= deadline)
      end_time = first->time;
    Object& object = objects[first->object];
    const Event event = queue.pop_first(first);
    invoke_handler(model, event, object.state,
                   object.last_time == event.time ? object.send_count : 0,
                   context);
    object.last_time = event.time;
    object.send_count = context.get_send_count();
    std::ranges::for_each(context.get_outputs(), push_event);
    if (event.is_reading()) push_next_reading();
  }

  snapshot.time = end_time;
  for (std::size_t position = 0; position < objects.size(); ++position)
    snapshot.objects[position].bytes = objects[position].state.get_bytes();
  snapshot.pending_events.clear();
  for (const QueueEntry& entry : queue.list_entries()) {
    const Event& event = queue.get_item(entry);
    if (!event.is_reading()) snapshot.pending_events.push_back(event);
  }
}

}  // namespace

std::optional<std::string> LpProjector::project_state(LpIndex lp,
                                                      const Segment& tail,
                                                      ObjectIndex object,
                                                      Time commit_time,
                                                      Time time) {
  const auto [entry, is_new] = snapshots_.try_emplace(lp);
  Snapshot& kept = entry->second;
  if (is_new || kept.time > time) kept = restore_snapshot(tail, commit_time);
  advance_snapshot(model_, clock_, tail.readings, time - kSnapshotLag, kept);
  if (kept.time < time - kSnapshotLag) return std::nullopt;
  Snapshot current = kept;
  advance_snapshot(model_, clock_, tail.readings, time, current);
  if (current.time == time)
    return current.objects.at(find_object_position(current, object)).bytes;
  kept = std::move(current);
  return std::nullopt;
}

void LpProjector::record_reading(LpIndex lp, Time time) {
  const auto entry = snapshots_.find(lp);
  if (entry != snapshots_.end() && time <= entry->second.time)
    snapshots_.erase(entry);
}

void LpProjector::release_through(Time time) {
  std::erase_if(snapshots_, [time](const auto& entry) {
    return entry.second.time <= time;
  });
}

}  // namespace twinwarp
