#include "history/segment.h"

#include <algorithm>
#include <limits>

#include "absl/container/flat_hash_map.h"

namespace twinwarp {
namespace {

bool has_bad_quality(const Reading& reading) {
  return reading.value.get_type() == Value::Type::kBadQuality;
}

std::vector<ObjectState> restore_objects(const Segment& segment, Time time) {
  std::vector<const ObjectState*> newest;
  newest.reserve(segment.checkpoint.snapshot.objects.size());
  for (const ObjectState& state : segment.checkpoint.snapshot.objects) {
    newest.push_back(&state);
  }
  for (const StateChange& change : segment.changes) {
    if (change.time > time) continue;
    const auto position =
        std::lower_bound(newest.begin(), newest.end(), change.state.object,
                         [](const ObjectState* state, ObjectIndex object) {
                           return state->object < object;
                         });
    TWINWARP_CHECK(position != newest.end() &&
                   (*position)->object == change.state.object);
    *position = &change.state;
  }
  std::vector<ObjectState> objects;
  objects.reserve(newest.size());
  for (const ObjectState* state : newest) objects.push_back(*state);
  return objects;
}

std::vector<Event> restore_pending_events(const Segment& segment, Time time) {
  std::vector<Event> pending;
  for (const auto* events :
       {&segment.checkpoint.snapshot.pending_events, &segment.events}) {
    for (const Event& event : *events) {
      if (event.send_time <= time && time < event.time) {
        pending.push_back(event);
      }
    }
  }
  std::sort(pending.begin(), pending.end(),
            [](const Event& left, const Event& right) {
              return std::tie(left.receiver, left.time, left.sender,
                              left.send_time, left.index) <
                     std::tie(right.receiver, right.time, right.sender,
                              right.send_time, right.index);
            });
  return pending;
}

std::uint64_t restore_reading_digest(const Segment& segment, Time time) {
  std::uint64_t digest = segment.checkpoint.snapshot.reading_digest;
  for (const Reading& reading : segment.readings) {
    if (reading.time > time) break;
    digest += hash_reading(reading);
  }
  return digest;
}

std::vector<Reading> restore_last_readings(const Segment& segment, Time time) {
  struct LastReadings {
    const Reading* valid = nullptr;
    const Reading* bad_quality = nullptr;
  };
  absl::flat_hash_map<SensorIndex, LastReadings> sensors;
  sensors.reserve(segment.checkpoint.last_readings.size());
  const auto apply_reading = [&sensors](const Reading& reading) {
    LastReadings& last = sensors[reading.sensor];
    if (has_bad_quality(reading)) {
      last.bad_quality = &reading;
    } else {
      last = {.valid = &reading};
    }
  };
  for (const Reading& reading : segment.checkpoint.last_readings) {
    apply_reading(reading);
  }
  for (const Reading& reading : segment.readings) {
    if (reading.time > time) break;
    apply_reading(reading);
  }
  std::vector<Reading> readings;
  for (const auto& [sensor, last] : sensors) {
    for (const Reading* reading : {last.valid, last.bad_quality}) {
      if (reading != nullptr) readings.push_back(*reading);
    }
  }
  std::sort(readings.begin(), readings.end(),
            [](const Reading& left, const Reading& right) {
              return std::tie(left.sensor, left.time, left.sequence) <
                     std::tie(right.sensor, right.time, right.sequence);
            });
  return readings;
}

}  // namespace

ReadingSet::const_iterator find_reading_after(const ReadingSet& readings,
                                              Time time) {
  constexpr auto kMax = std::numeric_limits<std::uint32_t>::max();
  return readings.upper_bound(
      Reading{.time = time, .sensor = kMax, .sequence = kMax});
}

std::uint64_t hash_readings(ReadingRange readings) {
  std::uint64_t digest = 0;
  for (const Reading& reading : readings) digest += hash_reading(reading);
  return digest;
}

Snapshot restore_snapshot(const Segment& segment, Time time) {
  return {time, restore_objects(segment, time),
          restore_pending_events(segment, time),
          restore_reading_digest(segment, time)};
}

LpState restore_lp(const Segment& segment, Time time) {
  return {restore_snapshot(segment, time),
          restore_last_readings(segment, time)};
}

}  // namespace twinwarp
