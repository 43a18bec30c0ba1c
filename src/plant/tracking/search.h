#pragma once

// Depth-first searches along the links, in messages without delay. A pull finds
// the next part upstream and hands it down to the origin. A push finds a free
// slot downstream and moves each part on the way by one object. Every move is a
// hand-off against a credit, so no object exceeds its capacity.
//
// The objects on the current path are locked. A search that meets another's
// lock is inconclusive, and its origin repeats it a few nanoseconds later.

#include "plant/state/step.h"
#include "plant/tracking/tracking_hooks.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {

// Begins like a Message.
struct SearchMessage {
  MessageKind kind = MessageKind::kUpstreamSearch;
  // Whether a pull brings a credit for `link`.
  bool has_credit = false;
  std::uint16_t link = 0;
  ObjectIndex origin = 0;
  ObjectIndex requester = 0;
  std::uint16_t serial_number = 0;
  SearchKind search_kind = SearchKind::kPull;
  SearchLevel level = SearchLevel::kPrediction;
  SearchArgument argument;
};

struct SearchReply {
  MessageKind kind = MessageKind::kSearchReply;
  SearchOutcome outcome = SearchOutcome::kFound;
  std::uint16_t serial_number = 0;
  ObjectIndex origin = 0;
  SearchLevel next_level = SearchLevel::kNone;
  std::uint8_t reserved = 0;
  std::uint16_t crossing_count = 0;
};

static_assert(sizeof(SearchMessage) == sizeof(Payload) &&
              std::has_unique_object_representations_v<SearchMessage> &&
              std::has_unique_object_representations_v<SearchReply>);

struct SearchResult {
  SearchKind kind = SearchKind::kPull;
  SearchOutcome outcome = SearchOutcome::kFound;
  SearchLevel next_level = SearchLevel::kNone;
  // The requests that went from one LP to another.
  std::uint16_t crossing_count = 0;
};

// Starts a search from this object: a pull for one arrival, a push for one
// departure. Returns its result, or else locks the object.
std::optional<SearchResult> start_search(Step& step, SearchKind kind,
                                         SearchLevel level,
                                         std::uint16_t serial_number,
                                         SearchArgument argument);

// Handles kUpstreamSearch, kDownstreamSearch and kSearchReply. Returns the
// result if a search that started here has ended.
std::optional<SearchResult> handle_search_message(Step& step,
                                                  const Event& event);

// Whether one more part fits, besides those that have a credit to come here.
bool has_free_slot(Step& step);

// Event::depth is limited, so a long series of moves continues 1 ns later.
inline Duration get_search_delay(const Step& step) {
  return step.get_depth() > kMaxZeroDelayDepth / 2 ? 1 : 0;
}

}  // namespace twinwarp::plant
