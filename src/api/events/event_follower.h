#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "api/events/window_reader.h"
#include "api/node_calls.pb.h"

namespace twinwarp {

// Follows the commit point for all of a node's consumers, while it has any, and
// keeps the last windows. The nodes form a tree in which only the root queries
// the history, so the cost of the feed does not grow with their number.
class EventFollower {
 public:
  explicit EventFollower(ApiContext& context);

  // Whether await_window covers `time`, which is committed. If not, the caller
  // is behind, and must read the history.
  bool is_recent(Time time) const;

  // Calls `done` with the window that contains `time` + 1, or with null if that
  // is not committed within `timeout`. Requires: is_recent(time).
  void await_window(Time time, Duration timeout,
                    std::function<void(SharedEventWindow)> done);
  // Returns null unless it has the window that contains `time` + 1.
  SharedEventWindow find_window(Time time) const;

 private:
  struct Waiter {
    Time time = 0;
    // Monotonic.
    Time deadline = 0;
    std::function<void(SharedEventWindow)> done;
  };

  void handle_tick();
  void read_next_window();
  std::optional<NodeIndex> select_parent() const;
  void call_parent(NodeIndex parent, Interval interval);
  void serve_child(const pb::EventWindowRequest& request,
                   const Callback<pb::EventWindowReply>& reply);
  void add_window(absl::StatusOr<SharedEventWindow> window);
  void notify_waiters();

  ApiContext& context_;
  const std::shared_ptr<EventWindowReader> reader_;
  // Consecutive, through end_time_.
  std::deque<SharedEventWindow> windows_;
  // Of windows_; see count_events.
  std::size_t event_count_ = 0;
  // Absent while it has no consumers.
  std::optional<Time> end_time_;
  std::vector<Waiter> waiters_;
  bool is_reading_ = false;
  // The remaining times are monotonic.
  Time use_time_ = 0;
  Time next_read_time_ = 0;
  // Until then it reads the history itself.
  Time parent_retry_time_ = 0;
};

}  // namespace twinwarp
