#include "history/segment.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"

namespace twinwarp {
namespace {

bool has_bad_quality(const Reading& reading) {
  return reading.value.get_type() == Value::Type::kBadQuality;
}

}  // namespace

std::vector<ObjectState> restore_objects(const Segment& segment, Time time) {
  std::vector<ObjectState> objects = segment.checkpoint.snapshot.objects;
  absl::flat_hash_set<ObjectIndex> restored;
  const auto is_restored = [&](ObjectIndex object) {
    return restored.contains(object);
  };
  std::vector<StateChange> buffer;
  const auto& chunks = segment.changes.get_chunks();
  for (auto chunk = chunks.rbegin(); chunk != chunks.rend(); ++chunk) {
    if (chunk->is_packed() &&
        std::ranges::all_of(chunk->get_objects(), is_restored)) {
      continue;
    }
    const auto changes = chunk->read_entries_at(time, buffer);
    for (auto change = changes.rbegin(); change != changes.rend(); ++change) {
      const ObjectIndex object = change->state.object;
      if (change->time > time || !restored.insert(object).second) continue;
      const auto position =
          std::ranges::lower_bound(objects, object, {}, &ObjectState::object);
      TWINWARP_CHECK(position != objects.end() && position->object == object);
      *position = change->state;
    }
  }
  return objects;
}

std::vector<Event> restore_pending_events(const Segment& segment, Time time) {
  std::vector<Event> pending;
  const auto add_pending = [&](std::span<const Event> events) {
    for (const Event& event : events) {
      if (event.send_time <= time && time < event.time) {
        pending.push_back(event);
      }
    }
  };
  add_pending(segment.checkpoint.snapshot.pending_events);
  std::vector<Event> buffer;
  for (const auto& chunk : segment.events.get_chunks())
    add_pending(chunk.read_entries_at(time, buffer));
  sort_pending_events(pending);
  return pending;
}

void sort_pending_events(std::vector<Event>& events) {
  std::ranges::sort(events, {}, [](const Event& event) {
    return std::tie(event.receiver, event.time, event.sender, event.send_time,
                    event.index);
  });
}

std::uint64_t hash_readings(ReadingRange readings) {
  return readings.first.compute_totals(readings.last).digest;
}

void update_last_readings(ReadingRange readings,
                          std::vector<Reading>& last_readings) {
  struct Update {
    const Reading* valid = nullptr;
    const Reading* bad_quality = nullptr;
  };
  absl::flat_hash_map<SensorIndex, Update> updates;
  updates.reserve(last_readings.size());
  const auto find_valid_time = [&](SensorIndex sensor) {
    if (const auto update = updates.find(sensor);
        update != updates.end() && update->second.valid != nullptr) {
      return update->second.valid->get_original_time();
    }
    const auto last =
        std::ranges::find(last_readings, sensor, &Reading::sensor);
    return last == last_readings.end() || has_bad_quality(*last)
               ? kMinTime
               : last->get_original_time();
  };
  for (const Reading& reading : readings) {
    if (has_bad_quality(reading) && reading.value.is_resent() &&
        reading.is_outdated_by(find_valid_time(reading.sensor))) {
      continue;
    }
    Update& update = updates[reading.sensor];
    if (has_bad_quality(reading)) {
      update.bad_quality = &reading;
    } else {
      update = {.valid = &reading};
    }
  }
  // Most updates replace a valid reading, which keeps the order.
  std::size_t kept_count = 0;
  for (const Reading& last : last_readings) {
    const auto update = updates.find(last.sensor);
    const Reading* kept = &last;
    if (update != updates.end()) {
      if (has_bad_quality(last)) continue;
      if (update->second.valid != nullptr) {
        kept = std::exchange(update->second.valid, nullptr);
      }
    }
    last_readings[kept_count++] = *kept;
  }
  last_readings.resize(kept_count);
  for (const auto& [sensor, update] : updates) {
    for (const Reading* reading : {update.valid, update.bad_quality}) {
      if (reading != nullptr) last_readings.push_back(*reading);
    }
  }
  if (last_readings.size() == kept_count) return;
  std::ranges::sort(last_readings, {}, [](const Reading& reading) {
    return std::pair(reading.sensor, has_bad_quality(reading));
  });
}

Snapshot restore_snapshot(const Segment& segment, Time time) {
  TWINWARP_CHECK(segment.packed_history.empty());
  return {time, restore_objects(segment, time),
          restore_pending_events(segment, time),
          segment.checkpoint.snapshot.reading_digest +
              hash_readings(get_readings_through(segment.readings, time))};
}

std::vector<Reading> restore_last_readings(const Segment& segment, Time time) {
  std::vector<Reading> readings = segment.checkpoint.last_readings;
  update_last_readings(get_readings_through(segment.readings, time), readings);
  return readings;
}

std::vector<Reading> restore_last_readings(
    const Segment& segment, Time time,
    absl::FunctionRef<bool(SensorIndex)> is_selected) {
  ReadingSet newest;
  absl::flat_hash_set<SensorIndex> valid_sensors;
  // Their earlier readings with bad quality are superseded.
  absl::flat_hash_set<SensorIndex> bad_sensors;
  segment.readings.search_backward(
      time,
      [&](SensorIndex sensor) {
        return is_selected(sensor) && !valid_sensors.contains(sensor);
      },
      [&](const Reading& reading) {
        if (!has_bad_quality(reading)) {
          valid_sensors.insert(reading.sensor);
        } else if (bad_sensors.contains(reading.sensor)) {
          return true;
        } else if (!reading.value.is_resent()) {
          bad_sensors.insert(reading.sensor);
        }
        newest.insert(reading);
        return true;
      });
  std::vector<Reading> readings;
  std::ranges::copy_if(segment.checkpoint.last_readings,
                       std::back_inserter(readings), is_selected,
                       &Reading::sensor);
  update_last_readings({newest.begin(), newest.end()}, readings);
  return readings;
}

LpState restore_lp(const Segment& segment, Time time) {
  return {restore_snapshot(segment, time),
          restore_last_readings(segment, time)};
}

void advance_checkpoint(Segment& segment, Time time) {
  if (time <= segment.checkpoint.snapshot.time) return;
  segment.checkpoint = restore_lp(segment, time);
  segment.changes.erase_through(time);
  segment.events.erase_through(time);
  segment.readings.erase_prefix(find_reading_after(segment.readings, time));
}

}  // namespace twinwarp
