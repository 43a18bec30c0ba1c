#include <fmt/format.h>

#include <algorithm>

#include "api/events/event_follower.h"
#include "api/events/event_text.h"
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

// One response. It holds one window, and reads the next only when its client
// has received that, so a slow client delays nothing else.
class EventStream : public std::enable_shared_from_this<EventStream> {
 public:
  // Sends the events after `cursor` through `end_time`, which is committed or,
  // to follow the commit point, kMaxTime.
  EventStream(ApiContext& context, EventFollower& follower, EventFormat format,
              EventCursor cursor, Time end_time, const Responder& responder)
      : context_(context),
        follower_(follower),
        reader_(std::make_shared<EventWindowReader>(context,
                                                    responder.get_client())),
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
    if (get_sent_time() >= end_time_) return done("");
    window_ ? format_chunk(done) : read_window(1, done);
  }

  void read_window(int attempt, const Callback<std::string>& done) {
    const Time time = get_sent_time();
    const auto self = shared_from_this();
    if (end_time_ == kMaxTime && follower_.is_recent(time)) {
      return follower_.await_window(
          time, kProgressInterval, [self, done](SharedEventWindow window) {
            self->window_ = std::move(window);
            self->window_ ? self->format_chunk(done) : self->report_stall(done);
          });
    }
    const Time commit_point = context_.service.get_statistics().commit_point;
    if (commit_point <= time)
      return done(absl::UnavailableError("this node has lost its cluster"));
    reader_->read_window(
        {time, std::min(end_time_, commit_point)},
        [=](absl::StatusOr<SharedEventWindow> window) {
          if (window.ok()) {
            self->window_ = *std::move(window);
            return self->format_chunk(done);
          }
          if (!absl::IsUnavailable(window.status()) || !self->has_started_ ||
              attempt == kMaxWindowAttemptCount) {
            return done(window.status());
          }
          self->context_.workers.run_after(
              kWindowRetryDelay, [=] { self->read_window(attempt + 1, done); });
        });
  }

  // Ends the response if this node is cut off, so that its client fails over.
  void report_stall(const Callback<std::string>& done) {
    context_.service.get_commit_point(
        [self = shared_from_this(), done](const absl::StatusOr<Time>& time) {
          if (!time.ok()) return done(time.status());
          self->send_text("", done);
        });
  }

  void format_chunk(const Callback<std::string>& done) {
    const std::vector<FeedEvent>& events = window_->events;
    const auto get_position = [](const FeedEvent& event) {
      return EventCursor{event.time, event.index};
    };
    const auto first =
        std::ranges::upper_bound(events, cursor_, {}, get_position);
    const std::span chunk(first,
                          std::min(kChunkEventCount, events.end() - first));
    const auto self = shared_from_this();
    auto format = [self, window = window_, chunk] {
      return self->format_.format_events(window->plant->get_definition(),
                                         chunk);
    };
    if (first + std::ssize(chunk) == events.end()) {
      cursor_ = {window_->interval.to};
      window_.reset();
    } else {
      cursor_ = get_position(chunk.back());
    }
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
    text.empty() ? read_chunk(done) : done(std::move(text));
  }

  ApiContext& context_;
  EventFollower& follower_;
  const std::shared_ptr<EventWindowReader> reader_;
  const EventFormat format_;
  EventCursor cursor_;
  const Time end_time_;
  // Null unless it has events after cursor_.
  SharedEventWindow window_;
  // The monotonic time at which a marker is due.
  Time progress_time_ = kMinTime;
  bool has_started_ = false;
};

absl::Status get_events(ApiContext& context, EventFollower& follower,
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
      [=, &context, &follower](Interval interval) {
        if (format.object) {
          // The object of a resumed stream may have been removed or renamed.
          TWINWARP_RETURN_IF_ERROR(
              resolve_object(context, *format.object,
                             {cursor ? kMinTime : interval.from, interval.to})
                  .status());
        }
        std::make_shared<EventStream>(
            context, follower, format,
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
       .handler = [&context,
                   follower = std::make_shared<EventFollower>(context)](
                      HttpRequest& request, const Responder& responder) {
         return get_events(context, *follower, request, responder);
       }});
}

}  // namespace twinwarp
