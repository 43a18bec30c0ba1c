#include "api/events/backlog_reader.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

// A read begins up to this much earlier, to serve other waiters too.
constexpr Duration kMaxReadExtension = 5 * kSecond;

bool has_events_after(const EventWindow& window, Time time) {
  return window.interval.from <= time && time < window.interval.to;
}

}  // namespace

void EventBacklogReader::await_window(Time time,
                                      std::shared_ptr<RequestControl> client,
                                      Callback<SharedEventWindow> done) {
  for (const auto& weak_window : windows_) {
    SharedEventWindow window = weak_window.lock();
    if (window && has_events_after(*window, time))
      return done(std::move(window));
  }
  waiters_.push_back({time, std::move(client), std::move(done)});
  if (!is_reading_) read_next_window();
}

void EventBacklogReader::read_next_window() {
  while (!waiters_.empty() && waiters_.front().client->is_cancelled()) {
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    waiter.done(absl::CancelledError("the client has closed its connection"));
  }
  is_reading_ = !waiters_.empty();
  if (!is_reading_) return;
  const Time min_time = waiters_.front().time - kMaxReadExtension;
  Time start_time = waiters_.front().time;
  for (const Waiter& waiter : waiters_) {
    if (waiter.time >= min_time) start_time = std::min(start_time, waiter.time);
  }
  read_window_(start_time, std::bind_front(&EventBacklogReader::finish_read,
                                           this, start_time));
}

void EventBacklogReader::finish_read(
    Time start_time, const absl::StatusOr<SharedEventWindow>& window) {
  std::erase_if(windows_, [](const auto& other) { return other.expired(); });
  if (window.ok()) windows_.emplace_back(*window);
  const auto is_answered = [&](const Waiter& waiter) {
    if (window.ok()) return has_events_after(**window, waiter.time);
    // Other errors, such as an expiry, may apply only to `start_time`.
    return waiter.time == start_time || absl::IsUnavailable(window.status());
  };
  std::vector<Waiter> answered;
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (is_answered(waiter)) {
      answered.push_back(std::move(waiter));
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
  for (const Waiter& waiter : answered) waiter.done(window);
  read_next_window();
}

}  // namespace twinwarp
