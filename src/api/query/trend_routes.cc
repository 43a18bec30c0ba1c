#include "api/query/reading_windows.h"
#include "api/query/trend.h"
#include "api/routes.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

constexpr Duration kDefaultTrendLength = 8 * kHour;
constexpr Duration kDefaultTrendStep = kMinute;

// Aggregates the windows of an export, so the trend does not depend on how the
// history is stored.
struct TrendReader : std::enable_shared_from_this<TrendReader> {
  TrendReader(ApiContext& api_context, Responder request_responder,
              ExportSelection sensor, Trend empty_trend, Interval interval)
      : context(api_context),
        responder(std::move(request_responder)),
        selection(std::move(sensor)),
        trend(std::move(empty_trend)),
        windows(std::make_shared<ReadingWindows>(context, selection, interval,
                                                 responder.get_client())) {}

  void start_reading(Quota::Reservation granted) {
    reservation = std::move(granted);
    read_next_window();
  }

  void read_next_window() {
    if (windows->is_complete()) {
      return context.query_worker.respond_from_worker(
          responder, [self = shared_from_this()] {
            return HttpResponse{.body = self->trend.format_json()};
          });
    }
    windows->read_window(responder.on_result<std::vector<Reading>>(
        std::bind_front(&TrendReader::add_window, shared_from_this())));
  }

  void add_window(std::vector<Reading> readings) {
    context.query_worker.run_task(
        [this, plant = context.get_plant(), readings = std::move(readings)] {
          for (const Reading& reading : readings) {
            if (selection.matches_names(*plant, reading))
              trend.add_reading(reading);
          }
          return true;
        },
        [self = shared_from_this()](bool /*unused*/) {
          self->read_next_window();
        });
  }

  ApiContext& context;
  const Responder responder;
  const ExportSelection selection;
  Trend trend;
  const std::shared_ptr<ReadingWindows> windows;
  Quota::Reservation reservation;
};

absl::Status get_trend(ApiContext& context, HttpRequest& request,
                       const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const auto requested_step,
                            parse_duration_parameter(request, "step"));
  TWINWARP_ASSIGN_OR_RETURN(const auto from,
                            parse_time_parameter(request, "from"));
  const Duration step = requested_step.value_or(kDefaultTrendStep);
  if (step == 0) return absl::InvalidArgumentError("step must be positive");
  return confirm_interval(
      context, request, kDefaultTrendLength, responder,
      [=, &context, name = request.path_parameter](Interval interval) {
        TWINWARP_ASSIGN_OR_RETURN(
            const ExportSelection selection,
            select_exported_readings(context, name, std::nullopt, interval));
        // The steps stay aligned with a `from` before the start time.
        const Duration offset = (interval.from % step -
                                 from.value_or(interval.from) % step + step) %
                                step;
        TWINWARP_ASSIGN_OR_RETURN(
            Trend trend,
            Trend::create_trend({interval.from - offset, interval.to}, step));
        reserve_query_memory(
            context, ReadingWindows::get_max_bytes(selection),
            responder.on_result<Quota::Reservation>(std::bind_front(
                &TrendReader::start_reading,
                std::make_shared<TrendReader>(context, responder, selection,
                                              std::move(trend), interval))));
        return absl::OkStatus();
      });
}

}  // namespace

void add_trend_routes(ApiContext& context) {
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/sensors/{name}/trend",
                            .role = Role::kRead,
                            .query_parameters = {"from", "to", "step"},
                            .confirmation = Confirmation::kBeforeRefusal,
                            .handler = bind_context(context, get_trend)});
}

}  // namespace twinwarp
