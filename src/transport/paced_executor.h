#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <deque>

#include "absl/functional/any_invocable.h"

namespace twinwarp {

// An Asio executor for expensive handlers. Each pass of the event loop runs one
// of them, so that a long backlog delays other handlers by one at most. Use it
// only on the thread that runs the io_context.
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
  // One for each io_context.
  struct Queue : boost::asio::io_context::service {
    explicit Queue(boost::asio::io_context& owner) : service(owner) {}

    void shutdown() override { handlers.clear(); }

    void schedule_next() {
      boost::asio::post(get_io_context(), [this] {
        absl::AnyInvocable<void()> handler = std::move(handlers.front());
        handlers.pop_front();
        if (!handlers.empty()) schedule_next();
        handler();
      });
    }

    static inline boost::asio::execution_context::id id;
    std::deque<absl::AnyInvocable<void()>> handlers;
  };

  Queue* queue_;
};

}  // namespace twinwarp
