#include "history/codec.h"

#include "base/cooperative_yield.h"
#include "history/change_codec.h"

namespace twinwarp {
namespace {

constexpr std::uint64_t kTypeMask = 3;
constexpr std::uint64_t kSequenceFlag = 4;
constexpr int kSensorShift = 3;
constexpr std::uint64_t kResendFlag = std::uint64_t{1} << 35;
constexpr std::uint64_t kProvenanceFlag = std::uint64_t{1} << 36;

Snapshot build_snapshot(const pb::Snapshot& packed, const auto& get_state) {
  Snapshot snapshot{.time = packed.time(),
                    .pending_events = unpack_events(packed.pending_events()),
                    .reading_digest = packed.reading_digest()};
  const pb::Changes& states = packed.states();
  snapshot.objects.reserve(states.objects_size());
  for (int index = 0; index < states.objects_size(); ++index)
    snapshot.objects.push_back({states.objects(index), get_state(index)});
  return snapshot;
}

}  // namespace

void append_reading(const Reading& reading, pb::Readings& columns) {
  const Value::Type type = reading.value.get_type();
  // Wraps around, because a client may send any times.
  columns.add_time_deltas(static_cast<Time>(
      static_cast<std::uint64_t>(reading.time) - columns.last_time()));
  columns.set_last_time(reading.time);
  const Provenance provenance = reading.value.get_provenance();
  const bool has_provenance = provenance != Provenance();
  if (has_provenance) [[unlikely]] {
    columns.add_source_ids(provenance.source_id);
    columns.add_arrival_times(provenance.arrival_time);
  }
  columns.add_headers(std::uint64_t{reading.sensor} << kSensorShift |
                      (reading.sequence != 0 ? kSequenceFlag : 0) |
                      (reading.value.is_resent() ? kResendFlag : 0) |
                      (has_provenance ? kProvenanceFlag : 0) |
                      static_cast<std::uint64_t>(type));
  if (reading.sequence != 0) columns.add_sequences(reading.sequence);
  if (reading.value.is_resent()) {
    columns.add_original_times(reading.get_original_time());
  }
  if (type == Value::Type::kString) {
    columns.add_strings(std::string(reading.value.get_string()));
  } else if (type != Value::Type::kBadQuality) {
    columns.add_numbers(reading.value.get_number());
  }
}

std::vector<Reading> unpack_readings(const pb::Readings& columns) {
  std::vector<Reading> readings(columns.headers_size());
  std::uint64_t time = 0;
  int sequence_index = 0;
  int number_index = 0;
  int string_index = 0;
  int resend_index = 0;
  int provenance_index = 0;
  for (int index = 0; index < columns.headers_size(); ++index) {
    const std::uint64_t header = columns.headers(index);
    Reading& reading = readings[index];
    reading.time = static_cast<Time>(time += columns.time_deltas(index));
    reading.sensor = static_cast<SensorIndex>(header >> kSensorShift);
    reading.sequence =
        (header & kSequenceFlag) != 0 ? columns.sequences(sequence_index++) : 0;
    switch (static_cast<Value::Type>(header & kTypeMask)) {
      case Value::Type::kNumber:
        // An assignment would wait for the partial stores to a temporary.
        new (&reading.value)
            Value(Value::from_number(columns.numbers(number_index++)));
        break;
      case Value::Type::kBoolean:
        reading.value =
            Value::from_boolean(columns.numbers(number_index++) != 0);
        break;
      case Value::Type::kString:
        reading.value = Value::from_string(columns.strings(string_index++));
        break;
      case Value::Type::kBadQuality:
        reading.value = Value::from_bad_quality();
        break;
    }
    if ((header & kResendFlag) != 0) {
      reading.value = reading.value.with_original_time(
          columns.original_times(resend_index++));
    }
    if ((header & kProvenanceFlag) != 0) {
      reading.value = reading.value.with_provenance(
          {columns.source_ids(provenance_index),
           columns.arrival_times(provenance_index)});
      ++provenance_index;
    }
  }
  return readings;
}

std::vector<StateChange> unpack_changes(const pb::Changes& columns) {
  std::vector<StateChange> changes;
  changes.reserve(columns.objects_size());
  decode_changes(columns,
                 [&](const StateChange& change) { changes.push_back(change); });
  return changes;
}

void append_event(const Event& event, pb::Events& columns) {
  TWINWARP_CHECK(event.time > event.send_time);
  columns.add_send_time_deltas(event.send_time - columns.last_send_time());
  columns.set_last_send_time(event.send_time);
  columns.add_delays(event.time - event.send_time);
  columns.add_receivers(event.receiver);
  columns.add_sender_offsets(std::int64_t{event.sender} - event.receiver);
  columns.add_indexes(event.index);
  columns.mutable_payloads()->append(
      reinterpret_cast<const char*>(&event.payload), sizeof(Payload));
}

std::vector<Event> unpack_events(const pb::Events& columns) {
  std::vector<Event> events(columns.receivers_size());
  TWINWARP_CHECK(columns.payloads().size() == events.size() * sizeof(Payload));
  Time send_time = 0;
  for (int index = 0; index < columns.receivers_size(); ++index) {
    Event& event = events[index];
    send_time += columns.send_time_deltas(index);
    event.send_time = send_time;
    event.time = send_time + static_cast<Duration>(columns.delays(index));
    event.receiver = columns.receivers(index);
    event.sender = static_cast<std::uint32_t>(event.receiver +
                                              columns.sender_offsets(index));
    event.index = columns.indexes(index);
    std::memcpy(event.payload.bytes.data(),
                columns.payloads().data() + index * sizeof(Payload),
                sizeof(Payload));
  }
  return events;
}

pb::Snapshot pack_snapshot(const Snapshot& snapshot) {
  pb::Snapshot packed;
  packed.set_time(snapshot.time);
  packed.set_reading_digest(snapshot.reading_digest);
  pb::Changes& states = *packed.mutable_states();
  for (const ObjectState& state : snapshot.objects) {
    count_work_steps();
    states.add_objects(state.object);
    states.add_states(state.bytes);
  }
  for (const Event& event : snapshot.pending_events) {
    append_event(event, *packed.mutable_pending_events());
  }
  return packed;
}

Snapshot unpack_snapshot(const pb::Snapshot& packed) {
  return build_snapshot(
      packed, [&](int index) { return packed.states().states(index); });
}

Snapshot take_snapshot(pb::Snapshot& packed) {
  return build_snapshot(packed, [&](int index) {
    return std::move(*packed.mutable_states()->mutable_states(index));
  });
}

}  // namespace twinwarp
