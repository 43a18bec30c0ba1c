#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kernel/event.h"
#include "kernel/reading.h"

namespace twinwarp {

// Every object state starts with a kernel header: a 32-bit failure code, 0
// unless the object has failed, and four zero bytes. Model bytes follow.
inline constexpr std::size_t kStateHeaderSize = 8;

struct ObjectState {
  bool operator==(const ObjectState&) const = default;

  ObjectIndex object = 0;
  // Canonical: equal states have equal bytes.
  std::string bytes;
};

// A consistent cut of some or all objects, after every event at or before
// `time`.
struct Snapshot {
  Time time = 0;
  // Sorted by object.
  std::vector<ObjectState> objects;
  // Events to `objects` with send_time <= `time` < Event::time, in any order.
  std::vector<Event> pending_events;
  // The wrapping sum of hash_reading over all readings applied to `objects`.
  std::uint64_t reading_digest = 0;
};

inline std::uint32_t get_failure_code(std::string_view state) {
  std::uint32_t code = 0;
  std::memcpy(&code, state.data(), sizeof(code));
  return code;
}

inline std::string_view get_model_bytes(std::string_view state) {
  return state.substr(kStateHeaderSize);
}

std::uint64_t hash_reading(const Reading& reading);

// Returns the wrapping sum of reading_digest and the hashes of all states and
// pending events. The digests of disjoint snapshots add up to their union's.
std::uint64_t compute_digest(const Snapshot& snapshot);

// Returns 16 hexadecimal digits.
std::string format_digest(std::uint64_t digest);

// Returns the union of disjoint snapshots with the same time.
Snapshot merge_snapshots(std::vector<Snapshot> parts);

// The inverse of merge_snapshots. `part_indexes` gives the part of every object
// of the model. Part 0 takes the whole reading_digest.
std::vector<Snapshot> split_snapshot(
    Snapshot snapshot, std::span<const std::uint32_t> part_indexes,
    std::size_t part_count);

}  // namespace twinwarp
