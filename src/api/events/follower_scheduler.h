#pragma once

#include <deque>

#include "api/events/event_text.h"
#include "base/status.h"
#include "query/query_scheduler.h"

namespace twinwarp {

// Runs the deliveries to a node's current followers in turn, within a share of
// the protocol thread. Beyond that share it refuses new followers, and then
// ends the responses of some, so that the others stay current.
class FollowerScheduler {
 public:
  FollowerScheduler(TaskQueue& tasks, const QueryShareController& share);

  absl::Status check_admission();

  // Calls `deliver` in a later task; with an error if its response must end.
  void post_delivery(StatusCallback deliver);
  // Counts the encryption and transmission of a chunk against the share.
  void charge_chunk(std::size_t size_bytes);

  EventTextCache& get_text_cache() { return text_cache_; }

 private:
  // Fails if many deliveries wait, and the oldest for more than `max_delay`.
  absl::Status check_delay(Duration max_delay);

  TaskQueue& tasks_;
  QueryScheduler scheduler_;
  // The running times at which the waiting deliveries were posted.
  std::deque<Time> post_times_;
  EventTextCache text_cache_;
};

}  // namespace twinwarp
