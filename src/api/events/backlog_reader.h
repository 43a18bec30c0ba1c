#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "api/events/window_reader.h"

namespace twinwarp {

// Reads the history for all of a node's followers that are behind, one window
// at a time. Those with similar cursors share each window, so hundreds can
// resume at once.
class EventBacklogReader {
 public:
  // Reads a window that begins at the time.
  using ReadWindow = std::function<void(Time, Callback<SharedEventWindow>)>;

  explicit EventBacklogReader(ReadWindow read_window)
      : read_window_(std::move(read_window)) {}

  // Calls `done` with a window that contains `time` + 1, which is committed.
  void await_window(Time time, std::shared_ptr<RequestControl> client,
                    Callback<SharedEventWindow> done);

 private:
  struct Waiter {
    Time time = 0;
    std::shared_ptr<RequestControl> client;
    Callback<SharedEventWindow> done;
  };

  void read_next_window();
  void finish_read(Time start_time,
                   const absl::StatusOr<SharedEventWindow>& window);

  const ReadWindow read_window_;
  // In the order of arrival.
  std::deque<Waiter> waiters_;
  // Each lasts while a response uses it.
  std::vector<std::weak_ptr<const EventWindow>> windows_;
  bool is_reading_ = false;
};

}  // namespace twinwarp
