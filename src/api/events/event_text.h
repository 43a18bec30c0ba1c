#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "api/events/feed_event.h"
#include "base/status.h"

namespace twinwarp {

// A position in the feed: after the event `index` at `time`.
struct EventCursor {
  // After all events at `time`.
  static constexpr std::uint32_t kLastIndex = 0xffffffff;

  auto operator<=>(const EventCursor&) const = default;

  Time time = 0;
  std::uint32_t index = kLastIndex;
};

// The text names the cluster, whose ID a restore changes.
std::string format_event_cursor(std::uint64_t cluster_id, EventCursor cursor);
// Fails with kOutOfRange for a cursor of another cluster.
absl::StatusOr<EventCursor> parse_event_cursor(std::uint64_t cluster_id,
                                               std::string_view text);

// The texts of events, by position and EventFormat::is_event_stream.
using EventTextCache =
    absl::flat_hash_map<std::tuple<Time, std::uint32_t, bool>, std::string>;

// What one consumer receives, and in which format.
struct EventFormat {
  using TypeSet = std::bitset<FeedEvent::kTypeNames.size()>;

  // Returns the text of the selected events. `plant` is their revision.
  std::string format_events(const plant::PlantDefinition& plant,
                            std::span<const FeedEvent> events,
                            EventTextCache* cache = nullptr) const;
  // Returns a marker that no event through `time` follows.
  std::string format_progress(Time time) const;

  std::uint64_t cluster_id = 0;
  // Server-Sent Events instead of JSON Lines.
  bool is_event_stream = false;
  TypeSet types = TypeSet().set();
  std::optional<plant::AreaIndex> area;
  std::optional<std::string> object;
};

// Parses a comma-separated list of FeedEvent::kTypeNames.
absl::StatusOr<EventFormat::TypeSet> parse_event_types(std::string_view text);

}  // namespace twinwarp
