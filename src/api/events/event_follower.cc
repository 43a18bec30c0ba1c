#include "api/events/event_follower.h"

#include <algorithm>

#include "base/record_codec.h"
#include "placement/placement.h"

namespace twinwarp {
namespace {

constexpr Duration kFollowerTickInterval = 5 * kMillisecond;
constexpr Duration kMinHistoryReadInterval = 30 * kMillisecond;
// For the start behind the commit point, and for following without a consumer.
constexpr Duration kRecentDuration = 5 * kSecond;
constexpr std::size_t kMaxRecentEventCount = 100'000;
constexpr std::size_t kChildCount = 8;
constexpr Duration kParentTimeout = 250 * kMillisecond;

// A window itself takes as much memory as several events.
std::size_t count_events(const EventWindow& window) {
  constexpr std::size_t kEventsPerWindow = 16;
  return window.events.size() + kEventsPerWindow;
}

}  // namespace

EventFollower::EventFollower(ApiContext& context)
    : context_(context),
      reader_(std::make_shared<EventWindowReader>(context, nullptr)) {
  context.service.get_messenger()
      .register_service<pb::EventWindowRequest, pb::EventWindowReply>(
          [this](Peer, auto& request, auto reply) {
            serve_child(request, reply);
          });
}

bool EventFollower::is_recent(Time time) const {
  if (!end_time_) {
    return time + kRecentDuration >=
           context_.service.get_statistics().commit_point;
  }
  return time >= (windows_.empty() ? *end_time_ : windows_[0]->interval.from);
}

SharedEventWindow EventFollower::find_window(Time time) const {
  const auto found = std::ranges::upper_bound(
      windows_, time, {}, [](auto& window) { return window->interval.to; });
  return found != windows_.end() && (*found)->interval.from <= time ? *found
                                                                    : nullptr;
}

void EventFollower::await_window(Time time, Duration timeout,
                                 std::function<void(SharedEventWindow)> done) {
  use_time_ = context_.clock.get_monotonic_time();
  if (SharedEventWindow window = find_window(time)) return done(window);
  waiters_.push_back({time, use_time_ + timeout, std::move(done)});
  if (end_time_) return;
  end_time_ = time;
  handle_tick();
}

void EventFollower::handle_tick() {
  const Time now = context_.clock.get_monotonic_time();
  if (!is_reading_ && waiters_.empty() && now > use_time_ + kRecentDuration) {
    end_time_.reset();
    windows_.clear();
    event_count_ = 0;
    return;
  }
  context_.workers.run_after(kFollowerTickInterval, [this] { handle_tick(); });
  if (!is_reading_ && now >= next_read_time_) read_next_window();
  notify_waiters();
}

void EventFollower::read_next_window() {
  const Interval interval = {*end_time_,
                             context_.service.get_statistics().commit_point};
  if (interval.to <= interval.from) return;
  is_reading_ = true;
  if (const auto parent = select_parent())
    return call_parent(*parent, interval);
  next_read_time_ =
      context_.clock.get_monotonic_time() + kMinHistoryReadInterval;
  reader_->read_window(interval,
                       std::bind_front(&EventFollower::add_window, this));
}

// A parent has a higher index than its child, so that nodes with different
// configurations form no cycle. The lowest indexes tend to be the voters.
std::optional<NodeIndex> EventFollower::select_parent() const {
  if (context_.clock.get_monotonic_time() < parent_retry_time_)
    return std::nullopt;
  const pb::Configuration& configuration = context_.service.get_configuration();
  std::vector<NodeIndex> higher_nodes;
  for (const pb::Member& member : configuration.members()) {
    if (member.index() > context_.service.get_node_index() &&
        is_participant(configuration, member.index())) {
      higher_nodes.push_back(member.index());
    }
  }
  if (higher_nodes.empty()) return std::nullopt;
  std::ranges::sort(higher_nodes, std::greater());
  return higher_nodes[(higher_nodes.size() - 1) / kChildCount];
}

void EventFollower::call_parent(NodeIndex parent, Interval interval) {
  pb::EventWindowRequest request;
  request.set_from(interval.from);
  request.set_to(interval.to);
  context_.service.get_messenger().call_peer<pb::EventWindowReply>(
      parent, Lane::kBulk, request, 2 * kParentTimeout,
      [this, interval](const absl::StatusOr<pb::EventWindowReply>& reply) {
        if (!reply.ok()) {
          parent_retry_time_ = context_.clock.get_monotonic_time() + kSecond;
          return add_window(reply.status());
        }
        complete_event_window(
            context_,
            {{interval.from, reply->to()},
             decode_array<FeedEvent>(reply->events())},
            std::bind_front(&EventFollower::add_window, this));
      });
}

void EventFollower::serve_child(const pb::EventWindowRequest& request,
                                const Callback<pb::EventWindowReply>& reply) {
  const auto send_window = [request, reply](const SharedEventWindow& window) {
    if (!window) {
      return reply(absl::UnavailableError("the parent lacks these events"));
    }
    pb::EventWindowReply result;
    result.set_to(std::min(request.to(), window->interval.to));
    const auto find_event_after = [&](Time time) {
      return std::ranges::upper_bound(window->events, time, {},
                                      &FeedEvent::time);
    };
    result.set_events(std::string(get_array_bytes(std::span(
        find_event_after(request.from()), find_event_after(result.to())))));
    reply(std::move(result));
  };
  if (!is_recent(request.from())) return send_window(nullptr);
  await_window(request.from(), kParentTimeout, send_window);
}

// A failed read is repeated at a later tick.
void EventFollower::add_window(absl::StatusOr<SharedEventWindow> window) {
  is_reading_ = false;
  if (absl::IsOutOfRange(window.status())) {
    // The waiters then read the history, which tells them of the expiry.
    end_time_ = context_.service.get_statistics().commit_point;
    windows_.clear();
    event_count_ = 0;
  }
  if (!window.ok()) return;
  end_time_ = (*window)->interval.to;
  event_count_ += count_events(**window);
  windows_.push_back(*std::move(window));
  while (windows_.size() > 1 && event_count_ > kMaxRecentEventCount) {
    event_count_ -= count_events(*windows_[0]);
    windows_.pop_front();
  }
  notify_waiters();
  if (!is_reading_ && context_.clock.get_monotonic_time() >= next_read_time_)
    read_next_window();
}

void EventFollower::notify_waiters() {
  const Time now = context_.clock.get_monotonic_time();
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    SharedEventWindow window = find_window(waiter.time);
    if (window || now >= waiter.deadline) {
      waiter.done(std::move(window));
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
}

}  // namespace twinwarp
