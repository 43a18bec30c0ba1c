#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <deque>
#include <utility>

#include "absl/functional/any_invocable.h"

namespace twinwarp {

// Gives clients' TLS handshakes at most a third of an io_context's time. One
// takes up to 6 ms, and hundreds of clients may connect at once. See
// journal/query-flow-control.md.
class HandshakePacer : public boost::asio::io_context::service {
 public:
  // An Asio executor for the steps of a handshake.
  struct Executor {
    bool operator==(const Executor&) const noexcept = default;
    Executor require(boost::asio::execution::blocking_t::never_t) const {
      return *this;
    }
    void execute(absl::AnyInvocable<void()> step) const {
      pacer->steps_.push_back(std::move(step));
      if (pacer->steps_.size() == 1) pacer->schedule_step();
    }

    HandshakePacer* pacer;
  };

  static inline boost::asio::execution_context::id id;

  explicit HandshakePacer(boost::asio::io_context& owner)
      : service(owner), timer_(owner) {}

 private:
  void shutdown() override { steps_.clear(); }

  void schedule_step() {
    timer_.async_wait([this](const boost::system::error_code& /*error*/) {
      constexpr int kPauseFactor = 2;
      // A longer step was suspended.
      constexpr std::chrono::nanoseconds kMaxStepDuration =
          std::chrono::milliseconds(10);
      const auto start_time = std::chrono::steady_clock::now();
      steps_.front()();
      steps_.pop_front();
      timer_.expires_after(
          kPauseFactor * std::min(std::chrono::steady_clock::now() - start_time,
                                  kMaxStepDuration));
      if (!steps_.empty()) schedule_step();
    });
  }

  // Expires when the next step may run.
  boost::asio::steady_timer timer_;
  std::deque<absl::AnyInvocable<void()>> steps_;
};

}  // namespace twinwarp
