#pragma once

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <chrono>
#include <deque>

#include "absl/functional/any_invocable.h"

namespace twinwarp {

// An Asio executor for expensive handlers. Each pass of the event loop runs one
// of them, so that a long backlog does not delay other handlers. A long pass
// runs more, for half of its duration, so that a saturated node still opens
// connections. Use it only on the thread that runs the io_context.
class PacedExecutor {
 public:
  explicit PacedExecutor(boost::asio::io_context& io_context)
      : queue_(&boost::asio::use_service<Queue>(io_context)) {}

  bool operator==(const PacedExecutor&) const noexcept = default;

  void execute(absl::AnyInvocable<void()> handler) const {
    queue_->handlers.push_back(std::move(handler));
    if (queue_->handlers.size() == 1) queue_->schedule_next();
  }

 private:
  using SteadyClock = std::chrono::steady_clock;
  // Below the gap that a TaskQueue takes for a stall.
  static constexpr SteadyClock::duration kMaxDuration =
      std::chrono::milliseconds(20);

  // One for each io_context.
  struct Queue : boost::asio::io_context::service {
    explicit Queue(boost::asio::io_context& owner) : service(owner) {}

    void shutdown() override { handlers.clear(); }

    void schedule_next() {
      boost::asio::post(
          get_io_context(), [this, post_time = SteadyClock::now()] {
            const auto now = SteadyClock::now();
            run_handlers(now + std::min((now - post_time) / 2, kMaxDuration));
          });
    }

    void run_handlers(SteadyClock::time_point end_time) {
      do {
        // It stays in the queue, so that execute schedules no second pass.
        handlers.front()();
        handlers.pop_front();
      } while (!handlers.empty() && SteadyClock::now() < end_time);
      if (!handlers.empty()) schedule_next();
    }

    static inline boost::asio::execution_context::id id;
    std::deque<absl::AnyInvocable<void()>> handlers;
  };

  Queue* queue_;
};

}  // namespace twinwarp
