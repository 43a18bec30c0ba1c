#include "kernel/snapshot.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/cooperative_yield.h"

namespace twinwarp {

std::uint64_t hash_reading(const Reading& reading) {
  static_assert(std::has_unique_object_representations_v<Reading>);
  Reading hashed = reading;
  hashed.value = reading.value.without_original_time();
  return XXH3_64bits(&hashed, sizeof(hashed));
}

std::uint64_t compute_digest(const Snapshot& snapshot) {
  static_assert(std::has_unique_object_representations_v<Event>);
  std::uint64_t digest = snapshot.reading_digest;
  for (const ObjectState& state : snapshot.objects) {
    count_work_steps(2);
    digest += XXH3_64bits_withSeed(state.bytes.data(), state.bytes.size(),
                                   std::uint64_t{state.object} + 1);
  }
  for (const Event& event : snapshot.pending_events) {
    digest += XXH3_64bits(&event, sizeof(event));
  }
  return digest;
}

std::string format_digest(std::uint64_t digest) {
  return fmt::format("{:016x}", digest);
}

Snapshot merge_snapshots(std::vector<Snapshot> parts) {
  Snapshot merged;
  for (Snapshot& part : parts) {
    count_work_steps(part.objects.size());
    merged.time = part.time;
    merged.reading_digest += part.reading_digest;
    std::move(part.objects.begin(), part.objects.end(),
              std::back_inserter(merged.objects));
    merged.pending_events.insert(merged.pending_events.end(),
                                 part.pending_events.begin(),
                                 part.pending_events.end());
  }
  std::sort(merged.objects.begin(), merged.objects.end(),
            [](const ObjectState& left, const ObjectState& right) {
              return left.object < right.object;
            });
  return merged;
}

std::vector<Snapshot> split_snapshot(
    Snapshot snapshot, std::span<const std::uint32_t> part_indexes,
    std::size_t part_count) {
  std::vector<Snapshot> parts(part_count, Snapshot{.time = snapshot.time});
  parts.at(0).reading_digest = snapshot.reading_digest;
  for (ObjectState& state : snapshot.objects) {
    parts.at(part_indexes[state.object]).objects.push_back(std::move(state));
  }
  for (const Event& event : snapshot.pending_events) {
    parts.at(part_indexes[event.receiver]).pending_events.push_back(event);
  }
  return parts;
}

}  // namespace twinwarp
