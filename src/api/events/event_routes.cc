#include <fmt/format.h>

#include <algorithm>

#include "api/events/backlog_reader.h"
#include "api/events/event_follower.h"
#include "api/events/event_text.h"
#include "api/events/follower_scheduler.h"
#include "api/routes.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

constexpr Duration kDefaultEventInterval = 10 * kMinute;
// The longest silence of a response.
constexpr Duration kProgressInterval = kSecond;
constexpr std::ptrdiff_t kChunkEventCount = 4096;
// Fewer are formatted on the protocol thread.
constexpr std::size_t kMinWorkerEventCount = 512;
constexpr int kMaxWindowAttemptCount = 10;
constexpr Duration kWindowRetryDelay = 200 * kMillisecond;

// A client that takes longer to receive a chunk counts as blocked.
constexpr Duration kBlockedClientDelay = 500 * kMillisecond;

// What the responses of a node share.
struct EventFeed {
  explicit EventFeed(ApiContext& context)
      : follower(context),
        scheduler(context.service.get_messenger().get_tasks(),
                  context.service.get_query_service().get_follower_share()),
        backlog_reader(
            std::make_shared<EventWindowReader>(context, backlog_client)),
        backlog([this, &context](Time time, Callback<SharedEventWindow> done) {
          // A backlog of queries only delays this one.
          *backlog_client = {.is_admitted = true};
          backlog_reader->read_window(
              {time, context.service.get_statistics().commit_point},
              std::move(done));
        }),
        blocked_window_bytes(
            context.service.get_memory_account().get_budget_bytes() / 16) {}

  EventFollower follower;
  FollowerScheduler scheduler;
  const std::shared_ptr<RequestControl> backlog_client =
      std::make_shared<RequestControl>();
  const std::shared_ptr<EventWindowReader> backlog_reader;
  EventBacklogReader backlog;
  // The part of the queries' memory that blocked clients may keep.
  Quota blocked_window_bytes;
};

// One response. It holds one window, and reads the next only when its client
// has received that, so a slow client delays nothing else.
class EventStream : public std::enable_shared_from_this<EventStream> {
 public:
  // Sends the events after `cursor` through `end_time`, which is committed or,
  // to follow the commit point, kMaxTime.
  EventStream(ApiContext& context, EventFeed& feed, EventFormat format,
              EventCursor cursor, Time end_time, const Responder& responder)
      : context_(context),
        feed_(feed),
        client_(responder.get_client()),
        reader_(std::make_shared<EventWindowReader>(context, client_)),
        format_(std::move(format)),
        cursor_(cursor),
        end_time_(end_time) {}

  void start_response(const Responder& responder) {
    read_chunk(responder.on_result<std::string>([self = shared_from_this(),
                                                 responder](std::string text) {
      self->has_started_ = true;
      responder.send_response(
          {.content_type = self->format_.is_event_stream
                               ? kEventStreamType
                               : "application/x-ndjson",
           .body = std::move(text),
           .headers = {{"Cache-Control", "no-store"}},
           .chunk_source = std::bind_front(&EventStream::read_chunk, self)});
    }));
  }

 private:
  // All events through this time have been sent.
  Time get_sent_time() const {
    return cursor_.time - (cursor_.index == EventCursor::kLastIndex ? 0 : 1);
  }

  void read_chunk(const Callback<std::string>& done) {
    ++chunk_count_;
    blocked_reservation_.reset();
    if (get_sent_time() >= end_time_) return done("");
    window_ ? format_chunk(done) : read_window(1, done);
  }

  void read_window(int attempt, const Callback<std::string>& done) {
    const Time time = get_sent_time();
    const auto self = shared_from_this();
    if (end_time_ == kMaxTime && feed_.follower.is_recent(time)) {
      return feed_.follower.await_window(
          time, kProgressInterval, [self, done](SharedEventWindow window) {
            if (!window) return self->report_stall(done);
            self->feed_.scheduler.post_delivery(
                [self, done,
                 window = std::move(window)](const absl::Status& status) {
                  status.ok() ? self->send_recent_events(window, done)
                              : done(status);
                });
          });
    }
    const Time commit_point = context_.service.get_statistics().commit_point;
    if (commit_point <= time)
      return done(absl::UnavailableError("this node has lost its cluster"));
    const auto handle_window = [=](absl::StatusOr<SharedEventWindow> window) {
      if (window.ok()) {
        self->window_ = *std::move(window);
        if (self->end_time_ != kMaxTime) return self->format_chunk(done);
        return self->feed_.scheduler.post_delivery(
            [=](const absl::Status& status) {
              status.ok() ? self->format_chunk(done) : done(status);
            });
      }
      if (!absl::IsUnavailable(window.status()) || !self->has_started_ ||
          attempt == kMaxWindowAttemptCount) {
        return done(window.status());
      }
      self->context_.workers.run_after(
          kWindowRetryDelay, [=] { self->read_window(attempt + 1, done); });
    };
    if (end_time_ == kMaxTime)
      return feed_.backlog.await_window(time, client_, handle_window);
    reader_->read_window({time, std::min(end_time_, commit_point)},
                         handle_window);
  }

  // Ends the response if this node is cut off, so that its client fails over.
  void report_stall(const Callback<std::string>& done) {
    context_.service.get_commit_point(
        [self = shared_from_this(), done](const absl::StatusOr<Time>& time) {
          if (!time.ok()) return done(time.status());
          self->send_text("", done);
        });
  }

  // Advances the cursor over at most `max_count` events, which it returns.
  std::span<const FeedEvent> take_events(const EventWindow& window,
                                         std::ptrdiff_t max_count) {
    const std::vector<FeedEvent>& events = window.events;
    const auto get_position = [](const FeedEvent& event) {
      return EventCursor{event.time, event.index};
    };
    const auto first =
        std::ranges::upper_bound(events, cursor_, {}, get_position);
    const std::span chunk(first, std::min(max_count, events.end() - first));
    cursor_ = first + std::ssize(chunk) == events.end()
                  ? EventCursor{window.interval.to}
                  : get_position(chunk.back());
    return chunk;
  }

  // One chunk also has the later windows, so that a delayed follower takes
  // fewer writes.
  void send_recent_events(SharedEventWindow window,
                          const Callback<std::string>& done) {
    std::string text;
    for (std::ptrdiff_t count = 0; window && count < kChunkEventCount;
         window = feed_.follower.find_window(get_sent_time())) {
      const auto events = take_events(*window, kChunkEventCount - count);
      count += std::ssize(events) + 1;
      text += format_.format_events(window->plant->get_definition(), events,
                                    &feed_.scheduler.get_text_cache());
    }
    feed_.scheduler.charge_chunk(text.size());
    send_text(std::move(text), done);
  }

  void format_chunk(const Callback<std::string>& done) {
    const auto chunk = take_events(*window_, kChunkEventCount);
    const auto self = shared_from_this();
    auto format = [self, window = window_, chunk] {
      return self->format_.format_events(window->plant->get_definition(),
                                         chunk);
    };
    if (cursor_.index == EventCursor::kLastIndex) window_.reset();
    if (chunk.size() < kMinWorkerEventCount) return send_text(format(), done);
    context_.query_worker.run_task(std::move(format),
                                   [self, done](std::string text) {
                                     self->send_text(std::move(text), done);
                                   });
  }

  // Adds a progress marker if one is due. It keeps the cursor of a consumer of
  // rare events from expiring, and shows when a client has left.
  void send_text(std::string text, const Callback<std::string>& done) {
    const Time now = context_.clock.get_monotonic_time();
    const bool has_markers =
        end_time_ == kMaxTime ||
        format_.types[static_cast<std::size_t>(FeedEvent::Type::kProgress)];
    if (has_markers && cursor_.index == EventCursor::kLastIndex &&
        (!text.empty() || now >= progress_time_ || cursor_.time == end_time_)) {
      text += format_.format_progress(cursor_.time);
      progress_time_ = now + kProgressInterval;
    }
    if (text.empty()) return read_chunk(done);
    if (window_) {
      context_.workers.run_after(
          kBlockedClientDelay,
          [weak_self = weak_from_this(), count = chunk_count_] {
            const auto self = weak_self.lock();
            if (self && self->chunk_count_ == count)
              self->limit_blocked_window();
          });
    }
    done(std::move(text));
  }

  // A window that is dropped is read again from the cursor.
  void limit_blocked_window() {
    blocked_reservation_ =
        feed_.blocked_window_bytes.reserve_amount(window_->get_memory_bytes());
    if (!blocked_reservation_) window_.reset();
  }

  ApiContext& context_;
  EventFeed& feed_;
  const std::shared_ptr<RequestControl> client_;
  // Only without `follow`.
  const std::shared_ptr<EventWindowReader> reader_;
  const EventFormat format_;
  EventCursor cursor_;
  const Time end_time_;
  // Null unless it has events after cursor_.
  SharedEventWindow window_;
  // For window_, while the client is blocked.
  Quota::Reservation blocked_reservation_;
  // Of the calls of read_chunk.
  std::uint64_t chunk_count_ = 0;
  // The monotonic time at which a marker is due.
  Time progress_time_ = kMinTime;
  bool has_started_ = false;
};

absl::Status get_events(ApiContext& context, EventFeed& feed,
                        HttpRequest& request, const Responder& responder) {
  EventFormat format = {.cluster_id =
                            context.service.get_genesis().cluster_id()};
  format.is_event_stream = request.find_header("accept").value_or("").find(
                               kEventStreamType) != std::string_view::npos;
  if (const auto types = request.find_query("types")) {
    TWINWARP_ASSIGN_OR_RETURN(format.types, parse_event_types(*types));
  }
  TWINWARP_ASSIGN_OR_RETURN(format.area, parse_area(context, request));
  format.object = request.find_query("object");
  TWINWARP_ASSIGN_OR_RETURN(const bool follows,
                            parse_boolean_parameter(request, "follow"));
  if (follows && request.find_query("to"))
    return absl::InvalidArgumentError("follow=true excludes the parameter to");
  if (request.find_query("cursor") && request.find_query("from"))
    return absl::InvalidArgumentError("cursor excludes the parameter from");
  if (follows) TWINWARP_RETURN_IF_ERROR(feed.scheduler.check_admission());

  std::optional<EventCursor> cursor;
  const auto last_event_id = request.find_header("last-event-id");
  if (const auto text =
          last_event_id ? last_event_id : request.find_query("cursor")) {
    TWINWARP_ASSIGN_OR_RETURN(cursor,
                              parse_event_cursor(format.cluster_id, *text));
    request.query["from"] = format_time(cursor->time);
  }
  return confirm_interval(
      context, request, follows ? 0 : kDefaultEventInterval, responder,
      [=, &context, &feed](Interval interval) {
        if (format.object) {
          // The object of a resumed stream may have been removed or renamed.
          TWINWARP_RETURN_IF_ERROR(
              resolve_object(context, *format.object,
                             {cursor ? kMinTime : interval.from, interval.to})
                  .status());
        }
        std::make_shared<EventStream>(
            context, feed, format,
            cursor && cursor->time > context.service.get_genesis().start_time()
                ? *cursor
                : EventCursor{interval.from},
            follows ? kMaxTime : interval.to, responder)
            ->start_response(responder);
        return absl::OkStatus();
      });
}

}  // namespace

void add_event_routes(ApiContext& context) {
  register_event_function(context);
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/events",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "cursor", "follow", "types", "area",
                            "object"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = [&context, feed = std::make_shared<EventFeed>(context)](
                      HttpRequest& request, const Responder& responder) {
         return get_events(context, *feed, request, responder);
       }});
}

}  // namespace twinwarp
