#pragma once

#include <memory>
#include <vector>

#include "api/api_context.h"
#include "api/events/feed_event.h"

namespace twinwarp {

// All events of the plant in a committed interval without a version switch.
struct EventWindow {
  std::size_t get_memory_bytes() const {
    return events.capacity() * sizeof(FeedEvent);
  }

  Interval interval;
  std::vector<FeedEvent> events;
  // Names the objects and sensors of `events`.
  SharedPlantVersion plant;
  Quota::Reservation reservation;
};
using SharedEventWindow = std::shared_ptr<const EventWindow>;

void register_event_function(ApiContext& context);

// Calls `done` with `window`, once that has its `plant`.
void complete_event_window(const ApiContext& context, EventWindow window,
                           Callback<SharedEventWindow> done);

// Reads consecutive windows from the history, each with a bounded size.
class EventWindowReader
    : public std::enable_shared_from_this<EventWindowReader> {
 public:
  // A null `client` stands for the node's EventFollower, for which the replicas
  // keep their observers, and which no whole-plant query delays.
  EventWindowReader(ApiContext& context, std::shared_ptr<RequestControl> client)
      : context_(context), client_(std::move(client)) {}

  // Reads a prefix of `interval`, which is committed and not empty.
  void read_window(Interval interval, Callback<SharedEventWindow> done);

 private:
  void query_window(Interval interval, const Callback<SharedEventWindow>& done,
                    absl::StatusOr<Quota::Reservation> reservation);
  void resolve_window(EventWindow window, std::vector<FactChange> changes,
                      Callback<SharedEventWindow> done);

  ApiContext& context_;
  const std::shared_ptr<RequestControl> client_;
  Duration window_length_ = kSecond;
};

}  // namespace twinwarp
