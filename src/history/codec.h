#pragma once

#include <vector>

#include "history/history.pb.h"
#include "history/segment.h"
#include "history/segment_codec.h"

// Conversions between history and its stored and wire form. Thread-safe.
namespace twinwarp {

void append_reading(const Reading& reading, pb::Readings& columns);
std::vector<Reading> unpack_readings(const pb::Readings& columns);

// Decodes all states at once; see change_codec.h.
std::vector<StateChange> unpack_changes(const pb::Changes& columns);

void append_event(const Event& event, pb::Events& columns);
std::vector<Event> unpack_events(const pb::Events& columns);

pb::Snapshot pack_snapshot(const Snapshot& snapshot);
Snapshot unpack_snapshot(const pb::Snapshot& packed);
// The same, but moves the states out of `packed`.
Snapshot take_snapshot(pb::Snapshot& packed);

}  // namespace twinwarp
