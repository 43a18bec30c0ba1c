#pragma once

#include <algorithm>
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
  using Step = absl::AnyInvocable<void()>;

  // An Asio executor for the steps of a handshake that has begun.
  struct Executor {
    bool operator==(const Executor&) const noexcept = default;
    Executor require(boost::asio::execution::blocking_t::never_t) const {
      return *this;
    }
    void execute(Step step) const {
      pacer->later_steps_.push_back(std::move(step));
      pacer->schedule_steps();
    }

    HandshakePacer* pacer;
  };

  static inline boost::asio::execution_context::id id;

  explicit HandshakePacer(boost::asio::io_context& owner)
      : service(owner), timer_(owner) {}

  // `step` runs once no handshake that has begun can advance, so that those
  // finish however many clients wait.
  void post_first_step(Step step) {
    first_steps_.push_back(std::move(step));
    schedule_steps();
  }

 private:
  using SteadyClock = std::chrono::steady_clock;

  void shutdown() override {
    later_steps_.clear();
    first_steps_.clear();
  }

  bool has_steps() const {
    return !later_steps_.empty() || !first_steps_.empty();
  }

  void schedule_steps() {
    if (!has_steps() || std::exchange(is_scheduled_, true)) return;
    timer_.async_wait(
        [this](const boost::system::error_code& /*error*/) { run_steps(); });
  }

  void run_steps() {
    constexpr int kPauseFactor = 2;
    constexpr SteadyClock::duration kMaxCredit = std::chrono::milliseconds(2);
    // A longer run was suspended.
    constexpr SteadyClock::duration kMaxRunDuration =
        std::chrono::milliseconds(10);
    const auto start_time = SteadyClock::now();
    // A busy thread exceeds the pause, which permits further steps.
    const auto end_time =
        start_time +
        std::min((start_time - timer_.expiry()) / kPauseFactor, kMaxCredit);
    do {
      auto& steps = later_steps_.empty() ? first_steps_ : later_steps_;
      steps.front()();
      steps.pop_front();
    } while (has_steps() && SteadyClock::now() < end_time);
    timer_.expires_after(
        kPauseFactor *
        std::min(SteadyClock::now() - start_time, kMaxRunDuration));
    is_scheduled_ = false;
    schedule_steps();
  }

  // Expires when the next step may run.
  boost::asio::steady_timer timer_;
  bool is_scheduled_ = false;
  std::deque<Step> later_steps_;
  std::deque<Step> first_steps_;
};

}  // namespace twinwarp
